# Bug 1026: a failed copy blocks its replacement on a small volume

**Found.** By the second tester of the history, a model. The original of a damaged 40 MiB file was refused on a volume of 100 MiB.

**Cause.** The damaged copy stays until its replacement is durable. Deleting it first would lose its readable bytes if the upload
then ends early or has other contents.

**Failed attempt.** Commit 3bfb148 repaired the copy in place, from an upload with the right SHA-256. A tester broke it three ways, so it is undone:

- It wrote onto the sector that had failed, so `send --move` deleted the only intact copy.
- It wrote equal chunks again, which allocates them in a reflinked or sparse copy. A refused repair kept 48 to 80 of 100 free MiB.
- A concurrent upload of the damaged bytes could write the damage back after the original had got 200.

**Still open.** The refusal is explicit and loses nothing, which is better than each of those.

**Cost.** None.

**Test.** `SpoolVolumeTest.FailedCopyIsReplacedOnAVolumeWithoutSpaceForBoth` is expected to fail.
