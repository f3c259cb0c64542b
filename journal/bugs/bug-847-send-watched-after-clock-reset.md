# `send-watched` refused an unchanged file after a backward clock step

**Found by** the tester of the command fixes, a model. Every attempt failed until the clock had caught up.

**Cause.** The fix of bug 202 compared a change time from before the step with a time from after it.

**Fix.** The watch remembers when it first saw each version of a waiting file, by the monotonic clock. We did not accept every future change time, because the
file may have changed between the signature and the step.

**Cost.** One more `lstat` for each check of a waiting file. At first only the commands observed versions, so the first attempt still failed.

**Test.** `test_declaration_covers_an_unchanged_file_after_a_clock_reset`.
