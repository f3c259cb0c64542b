# Bug 1204: the rename of a directory finished a file that was created after it

**Found.** By the tester of the clients, a model. After `mv pass.tmp pass`, the producer began `pass/log.csv`, and the default watch released its header.

**Cause.** The directory was listed when the event was read, and each entry counted as renamed. Its inotify watches were replaced, so no event voided that.

**Fix.** A directory of the tree keeps its watches through a rename, so later events have the new names. For an ignored directory, `IN_MOVE_SELF` separates
the earlier creations from the later ones. In any directory, a file that was written after the parent's last change is later too.

**Cost.** One `stat` for each file of a renamed directory.

**Test.** `test_rename_of_a_directory_finishes_no_later_file`.

**Open.** A directory from outside the tree, or one that was created moments before, has no watch. `write d.tmp/x; mv d.tmp d` and `mv d.tmp d; write d/x` then give the same
events. Within one clock tick, they also give the same timestamps, and any later change in the parent erases the time of the rename. The first is the
documented use, so making such a file wait would strand the last files of most directories. The test's last case is expected to fail.
The tester's script, without `--paused`, is this case.

**A failed attempt.** A build made a file wait if its directory had no watch, came from a name in the tree, and was renamed in the file's clock tick. The tester's script passed.
But of 50 directories that a correct producer created, filled and renamed at once, only 15 were sent, instead of 50. The test's third case failed too, and its last one still did.
