# Bug 1211: a second replacement completed a product early

**Found.** By the tester of the watch's fixes, a model. A was delivered, its replacement B was cancelled, and C replaced B. `product.completed` counted A and C.

**Cause.** Only B's metadata links C to A, and B was never released.

**Fix.** A replacement whose chain leaves the members counts as one with any member of the same name. That needs no change on a satellite.

That failed if C had another name than A. The satellite therefore refuses a replacement whose name differs from that of the member that it replaces, unless that is acknowledged.

**Cost.** A product in which a lost member shares its name with another member is reported as incomplete. A replacement needs `--name` if its file was renamed.

**Tests.** `test_replacement_of_an_undelivered_replacement_completes_no_product` and `test_replacement_needs_the_name_of_its_undelivered_member`.

**A failed attempt.** The refusal first applied to acknowledged members too. That ended the replacement of a delivered file under a new name, on which two existing tests rely.

**Open** if B already had the other name, or was acknowledged and then lost. A final record keeps no metadata, so only that attempt could refuse it. `test_replacement_of_a_renamed_cancelled_replacement_completes_no_product` is expected to fail.

**Also open** if the satellite has no record of the replaced file, as after the loss of its spool. Take a product with the delivered A, and a new C with another name that replaces an unknown B.
If B was a lost member, C must complete the product. If B was a lost replacement of A, it must not. The satellite and the store have the same records in both cases, so a refusal would
also prevent the recovery of each lost member. The first test's last case is expected to fail.
