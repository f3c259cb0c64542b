# A queued deletion runs after a recovery that made no copy

**Found by** the tester of the leads, a model. A `resend` was refused for space, and the queued `cancel` deleted the only copy.

**Cause.** The queue ordered commands, but ignored their outcomes.

**Fix.** A deletion fails unless the latest copy command of its content has succeeded. The rule does not ask whether that command was still waiting when the
deletion was signed, because in contact it can fail between two `--no-wait` commands. A deletion that follows the refusal runs, so the operator can
still give content up. The satellite reports a success only for a durable, deliverable copy.

**Cost.** Deleting content after a failed recovery takes two commands. The ground does not know a product's files, so a product's cancellation depends on all of
the tenant's recoveries of the last 10 minutes, by the operator's and the ground node's clocks.

**Test.** `tests/system/test_queued_recovery.py` and `OperationsTest.ProductCancellationDependsOnlyOnRecentCopiesOfItsTenant`.
