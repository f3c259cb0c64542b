# Bug 1593: a restart ended the report of an unresolved file

**Found.** By the fourth tester of the operator's tools, a model, in the fix of bug 1296. After a restart of the ground node, lists and `usage` still omitted
an unresolved file, but neither a fault nor `store show` named it until its satellite asked again.

**Cause.** The marker is durable, but the list of unresolved files was only in memory.

**Fix.** The audit passes over the markers at the start of a session and then every five minutes, so every ground node reports the file.

**Cost.** One list every five minutes, and a few reads in each pass for each file that was ever unresolved, for at most 16 files every 2 s.

**Test.** `test_unresolved_file_is_reported_after_a_restart_without_its_satellite`.
