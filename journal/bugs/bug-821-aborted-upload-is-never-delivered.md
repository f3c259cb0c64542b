# Bug 821: a failed commit that took effect was never delivered

**Found.** By fault seeds 127, 205, 352, 424 and 520, once the fix of bug 112 had made such commits common.

**Cause.** The source aborted the upload ID after any error, and the ground then dropped every segment of the record
that had this ID.

**Fix.** An upload whose commit may take effect is not aborted.

**Cost.** The staged segments of a commit that has really failed stay until the ground collects them.

**Test.** `StreamingIntakeTest.FailedCommitThatTakesEffectIsDelivered`.
