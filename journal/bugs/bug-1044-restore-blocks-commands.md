# A harmless restore blocks commands for an hour

**Found by** the tester of the command fixes by reading, and reproduced by the second tester of the operator's tools, both models. After a restore that lacked only a `fleet logs`, a running
ground node refused `fleet set` for an hour, without a fault.

**Cause.** The node waited whenever the command log was shorter than before.

**Fix.** It waits only if the log lacks a confirmed command that has an effect, or a withdrawal, and then reports the fault `command_log`. It logs lost results again.

**Cost.** None.

**Test.** `RestoreThatLacksOnlyResultsAndLogRequestsBlocksNoCommand` and `test_wait_for_a_lost_command_log_is_a_fault`.
