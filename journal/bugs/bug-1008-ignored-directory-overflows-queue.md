# Bug 1008: writes in an ignored directory stranded renamed files

**Found.** By a new tester of the fixes of the watches, a model. 22 of 30 renamed files waited for an operator.

**Cause.** The fix of bug 203 watched ignored directories for all events, which overflowed the tree's queue. Their unmount counted as an overflow too.

**Fix.** An ignored directory reports only new and leaving names, to an inotify instance of its own. A mount point is not watched, because no rename leaves it.

**Cost.** One more inotify instance for a watch with an ignored directory. If that queue overflows, or no instance is available, a file that is renamed in from
an ignored directory or from outside the tree waits.

**Tests.** `test_writes_in_an_ignored_directory_do_not_overflow_the_event_queue`, `test_unmount_of_an_ignored_directory_voids_no_rename` and
`test_overflow_in_an_ignored_directory_voids_only_renames_of_unknown_source`.
