# Bug 1024: moves never drained a volume without a free inode

**Found.** By the second tester of the history, a model. A watch's producer took the last inode while the spool was empty.

**Cause.** An acceptance needs an inode for its pack, and often one for its content. The reserve held only blocks.

**Fix.** Two empty reserve files are removed together with the reserved blocks.

**Cost.** Two inodes. A producer that retries at once can take them first, as it can the blocks.

**Test.** `SpoolVolumeTest.VolumeWithoutAFreeInodeAcceptsAFileFromTheReserve`.
