# Bug 1414: `fleet export` did not say that it had replaced bytes

**Found.** By the developer of the fix of bug 1023, a model. The result was the same for a whole copy and for one that was mostly zeros, so the operator
could not tell what the following deletion would give up.

**Cause.** Only the local export printed the reader's count.

**Fix.** The command's result states the bytes that are zeros, and those that are missing at the end.

**Cost.** None.

**Tests.** `CountsTheBytesThatItReplacesByZeros` and `test_damaged_copy_is_exported_and_replaced_without_a_shell`.
