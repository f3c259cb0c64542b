# Bug 1213: an append directly after a directory's rename did not void it

**Found.** By a tester of the watches, a model. While the node was paused, a producer renamed `pass.tmp` and appended to a file in it. The file was sent
if it was then read or touched, or if it had been renamed itself before the append.

**Cause.** No event reports a write until the node lists the directory, and the fixes of bugs 1209 and 1210 accept these timestamps.

**Fix.** A write and a `touch`, or a read in the same tick, leave the timestamps of a `touch` alone, so only events can tell. A third inotify instance
watches the ignored directories for `IN_MODIFY`, and a write behind `IN_MOVE_SELF` voids the rename. The second instance cannot do that, because its overflow strands renamed files (bug 1008).

**Cost.** That instance, and a second watch and listing of each ignored directory. The kernel queues an event for each write there, but wakes nobody.

**Test.** `test_append_after_the_rename_of_a_directory_voids_it`.

**Open** if the directory had no watch, or if that queue has overflowed. A `touch`, and an append with a `touch`, then leave the same events and timestamps, and the node
has never seen the earlier size. Making both wait was built as the fix of bug 1204, and stranded a correct producer's files (bug 1209). The test's last two cases are expected to fail.
