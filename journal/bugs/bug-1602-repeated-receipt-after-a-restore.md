# Bug 1602: a running node repeats a receipt just after a restore

**Found.** By the fourth tester of the clients' history, a model. The bug is open. On real nodes, a restarted satellite got a receipt for a small file
that a restore had just removed. If it started 2.5 s after the restore, the file was unresolved instead.

**Cause.** The receiver answers a query for a finished stream from its cache, which it clears only when the next check of the store, at most about 2 s
later, finds the restore. The stream's ID includes the time of acceptance, so this only repeats a receipt that the node has already issued for that
transfer.

**Failed attempt.** Without the cached receipt, the source asks again with a file query, which reads the store. The case on real nodes and the test
then passed, but the added reports broke `ThinUplinkCarries150ReceiptsASecondAlsoUnderOverload`: 10.4 s, with a limit of 9.5 s. It was dropped. No
change can exclude the result: the first receipt can itself arrive after the restore, and the satellite cannot tell that from an intact store.

**Cost.** None.

**Test.** `RepeatedIdTest.RepeatedReceiptConcernsNoFileThatARestoreHasRemoved` is expected to fail.
