# Bug 1029: a failed transfer that resumed by itself escaped the deletion guard

**Found.** By the tester of the spool's fixes, a model. With the store down, a queued `fleet cancel` deleted the only copy, and the earlier `fleet resend` failed. No release has the bug.

**Cause.** The first fix of bug 1022 made `failed` end without an operator. A resend and the guard of a cancellation both apply only to `failed` and `conflict`.
A resumption after a successful resend could also have released the contents under two file IDs.

**Fix.** The resumption is removed. Only the ground's receipt, a submission or a cancellation ends `failed`.

**Cost.** Part of bug 1022 is open again.

**Test.** `ReadErrorTest.FailedTransferStaysFailedUntilItIsSubmittedAgain`, which replaces four tests of the resumption.
