# Bug 1030: an export of bad blocks delayed the shutdown

**Found.** By the tester of the spool's fixes, a model. With 16 MiB of bad blocks, the node had not stopped 200 s after SIGTERM. No release has the bug.

**Cause.** Since the fix of bug 1023, each bad block takes about 64 synced probes, and nothing interrupted the export.

**Fix.** An export or a resend checks for a shutdown before each read of the spool. The command runs again after the restart.

**Cost.** None. Such an export still takes minutes.

**Test.** `test_node_stops_during_the_export_of_bad_blocks`.
