# Bug 329: a remount marked an intact file as failed

**Found.** By the tester of the leads, a model, with a device that failed directly after an acceptance.

**Cause.** The rename of the content file was not synced, and the spool resumed on the new mount without a recovery.

**Fix.** The rename is synced (bug 112). The spool is unavailable unless its lock's path still names the file that it
has locked, and the node loads its state again when that file changes.

**Cost.** A remount restarts the node within its process, which interrupts its links.

**Test.** `test_receipts_reach_the_index_of_a_volume_that_was_mounted_again`.
