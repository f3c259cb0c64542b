# Bug 1601: the procedure for a new CA failed on a store without releases

**Found.** By the fourth tester of the operator's tools, a model. `store adopt` exited with 6 and asked for `--create`, which the procedure did not
mention.

**Cause.** After the change of the CA, such a store looks like a wrong, empty one, for which the option is a deliberate guard.

**Fix.** The procedure names the option. With it, the adoption and a transfer succeeded on real nodes.

**Cost.** None.

**Test.** `GuardedStoreTest.RefusesEmptyLocationUntilItIsAdopted` covers the guard. The product is unchanged.
