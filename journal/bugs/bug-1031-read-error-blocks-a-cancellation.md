# Bug 1031: a read error kept a conflicting transfer in `cancelling`

**Found.** By the tester of the spool's fixes, a model, with a content file of another owner. No release has the bug.

**Cause.** The fix of bug 309 dropped a conflict's receipt while a read was being retried. During a cancellation, no read succeeds and ends that state.

**Fix.** Only an active transfer waits for its read.

**Cost.** None. A cancellation deletes the copy in any case.

**Test.** `ReadErrorConflictTest.CancellationEndsAlthoughTheCopyCannotBeOpened`.
