# Bug 407: one bad block or a remount stopped every receipt

**Found.** By the tester of the spool, a model. Released files stayed in the spool for good.

**Cause.** An outcome whose entry could not be written joined, and failed, every later transaction. After a remount, the
index stayed open on the old device.

**Fix.** An outcome needs only the index, because the ground repeats it. A client's request still fails if its entry
cannot be written, unless the old status is unreadable too and so cannot return. After an I/O error the index is written
to a new file. Bug 329 covers the remount.

**Cost.** None.

**Test.** `SpoolVolumeTest.UnwritableEntryBlocksNoOutcomeAndConfirmsNoPause` and
`FileWithABadBlockInItsEntryCanBeCancelled`.
