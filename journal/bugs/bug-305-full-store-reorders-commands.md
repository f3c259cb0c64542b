# With a full store, an older command overrides a newer one

**Found by** the testers of the history and the operator's tools, both models.

**Cause.** The refusal depended on a read of the log, which works on a full store. The node kept and sent the command after its append had failed, so another
ground node reused its sequence number.

**Fix.** A command whose effect depends on its order is sent only from the log. If its append fails, the node forgets it and reports an unknown outcome.

**Cost.** None.

**Test.** `OperationsTest.OrderedCommandThatTheLogCannotTakeNeverRuns`.
