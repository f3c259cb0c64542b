# `send-watched` refused an unchanged file after a backward clock step

**Found by** the tester of the command fixes, a model. Every attempt failed until the clock had caught up.

**Cause.** The fix of bug 202 compared a change time from before the step with a time from after it.

**Fix.** `list-watched` and `send-watched` remember when they first saw each version, by the monotonic clock. We did not accept every future change time, because the
file may have changed between the signature and the step.

**Cost.** If no command has seen the version since the node started, the first attempt still fails.

**Test.** `test_declaration_covers_an_unchanged_file_after_a_clock_reset`.
