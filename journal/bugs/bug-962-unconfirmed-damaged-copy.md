# A damaged copy that was never confirmed blocks its file ID until a restart

**Found by** 20 of 60,000 fault seeds at 1dd5a0e, such as 101634 and 113910. No release has the bug.

**Cause.** After a failed sync, the spool keeps the file and answers 503. The sender learned of it only in the spool's check, which did not run. If the copy was then damaged, each retry was refused, and nothing marked the copy as failed.

**Fix.** The check runs while a record is unreported (bug-314-spool-faults-and-usage.md). The sender then finds the damage, and the next retry replaces the copy.

**Cost.** None.

**Test.** `UnconfirmedFileTest.RetryReplacesADamagedCopyWithoutARestart`.
