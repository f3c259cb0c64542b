# Bug 1201: a stalled rsync released its partial file on a volume without birth times

**Found.** By a developer, a model, while reading. Another reproduced it on ramfs, with rsync's system calls.

**Cause.** If the node had seen no write, the access time stood in for the birth time. A reader of the temporary file advanced it, and the time of the
last write then looked like one that `--times` had set.

**Fix.** The bound is now the node's last read of events before the one that reported the file's creation. Without that event, the file waits.

**Cost.** Only on such a volume, and if the node saw no write: `rsync --times` of an original that is younger than 2 s, instead of 1 s, can wait.
So does a copy in an ignored directory that began before the node's start.

**Test.** `test_stalled_copy_that_was_read_waits_on_a_volume_without_birth_times`.
