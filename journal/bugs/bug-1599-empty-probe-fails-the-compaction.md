# Bug 1599: an empty `temporary/legacy-probe` failed every compaction

**Found.** By the fourth tester of the clients' history, a model. The node logged `compaction_failed` at each try.

**Cause.** No collector removes that record, and its text was no time. `compaction/start` had the same fault.

**Fix.** A record without a valid time gets the current time, which restarts its delay.

**Cost.** None.

**Test.** `test_empty_time_records_restart_their_delays`.
