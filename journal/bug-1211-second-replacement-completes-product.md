# Bug 1211: a second replacement completed a product early

**Found.** By the tester of the watch's fixes, a model. A was delivered, its replacement B was cancelled, and C replaced B. `product.completed` counted A and C.

**Cause.** Only B's metadata links C to A, and B was never released.

**Fix.** A replacement whose chain leaves the members counts as one with any member of the same name. That needs no change on a satellite.

**Cost.** A product in which a lost member shares its name with another member is reported as incomplete.

**Test.** `test_replacement_of_an_undelivered_replacement_completes_no_product`.

**Open.** If C has another name than A, the store has the same records as if B had been a lost member, which C must count for. The test's last case is expected to fail.
