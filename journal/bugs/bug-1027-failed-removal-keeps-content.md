# Bug 1027: content stayed after a failed removal

**Found.** By the tester of the spool, a model, once, after injected errors. The content later became an "unidentified" fault.

**Cause.** Only a start repeated the removal, and only while the index still had the file's record.

**Fix.** The periodic check repeats it, and so does a compaction of the index.

**Cost.** None.

**Test.** `SpoolVolumeTest.FailedRemovalOfContentIsRepeatedWithoutARestart`.
