# Bug 419: all stores shared one deferral queue

**Found.** By the independent check of the promises, a model. With 10,000 files deferred for one store, a short outage
of another delayed its files by 99 s.

**Cause.** A source did not know a file's store.

**Fix.** A deferral names its store, and each store has its own rotation.

**Cost.** One optional field in a reply, and up to 100 queries a second for each failed store and priority. The
deferrals of an earlier ground node share one rotation.

**Test.** `StoreIsolationTest.DeferredFilesOfOneStoreDoNotDelayTheRecoveryOfAnother`.
