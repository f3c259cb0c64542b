# Hung maintenance was never repeated

**Found by.** The project's own journal.

**Symptom.** By reading: a collection or a check that hangs is not started again, and maintenance threads outlive the static
destructors.

**Cause.** These calls had no timeout handler, and the threads are detached.

**Fix.** A collection is repeated after the call timeout. A process whose maintenance still runs exits without static destructors;
that crash was never reproduced, and has no test. Open: checks must not overlap, the `releases` commands have no deadline in a
directory, and the files of one priority share a deferral queue for all stores.

**Cost.** A collection of over five minutes can overlap the next one.

**Tests.** `StoreHealthTest.CollectionThatHangsIsRepeated`. Expected to fail: `StoreSupervisorTest.CheckThatHangsIsRepeated`,
`test_command_reports_a_store_that_hangs` and `StoreIsolationTest.DeferredFilesOfOneStoreDoNotDelayTheRecoveryOfAnother`.
