# Bug 1598: two simultaneous adoptions left the store refused

**Found.** By the fourth tester of the operator's tools, a model. In about one of three rounds, `store adopt` printed "Adopted", and both nodes kept
their fault.

**Cause.** Each node wrote its own identity with the same generation, and the fleet could prefer the one that was overwritten.

**Fix.** The nodes elect one identity through the exclusive record `temporary/adoption-GENERATION`, and write it only if `identity/current` is still
the one that they inspected. An older ground node does not take part, so the manual still says to adopt on one node.

**Cost.** One temporary record and one read for each adoption.

**Test.** `GuardedStoreTest.ConcurrentAdoptionsLeaveAUsableStore` runs the second adoption before each operation of the first.
