# `fleet withdraw` calls a confirmed command unknown

**Found by** the tester of the clients' record, a model, once, and repeated by the fourth tester of the history with a slow store. A ground node that had been paused for 5.5 s exited with 5 for a command that another one had just confirmed.

**Cause.** The request read the log and looked the command up in two steps. After the pause, the first step timed out, because an earlier exchange was overdue.
That exchange then succeeded, so the second step took the old table for the current one. `fleet result` had the same two steps.

**Fix.** The lookup of an unknown command is part of its own read of the log, so it reports that read's failure.

**Cost.** A second read of the log for the withdrawal of an unknown command.

**Test.** `CommandOfAnotherGroundNodeIsUnknownOnlyAfterAReadOfTheLog`, in virtual time. The tester's script races on real processes.
