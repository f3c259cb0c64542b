# Bug 1522: a read between the two events of a directory's rename released a partial file

**Found.** By the tester of the last fixes, a model. On ramfs, 2 to 4 of 900 files that were begun just after the rename of a watched staging directory were released.

**Cause.** The kernel queues `IN_MOVED_FROM` and `IN_MOVED_TO` separately. After a read with only the first, the node took the directory as gone and dropped its watch, and with it the order of the rename and the next file.
A log of the reads confirmed it: 5 of 5,400 renames were split, and both files released in those runs belonged to them.

**Fix.** After such a read, the node lists the source's parent, which waits for the lock that the rename holds, and reads on. None of 10,800 such files was then released.

**Cost.** One directory read and one read of events for a directory that leaves the tree.

**Open.** The node reads on at most 16 times, because a producer that keeps moving directories out of the tree could otherwise hold it there and fill its memory. If the 17th read splits a rename too, timestamps decide, as for an unwatched directory. Only the test's preloaded library has produced that.

**Test.** `test_read_between_the_events_of_a_rename_finishes_no_later_file`, which splits the reads with a preloaded library. Its case with 17 renames is an expected failure.
