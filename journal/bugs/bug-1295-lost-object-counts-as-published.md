# An object that was resolved as lost counted as published

**Found by.** The tester of the store's fixes, a model.

**Symptom.** After `store resolve --as lost` on S3, the ground's `status` said `acknowledged`. After `fleet resend`, `usage` billed both IDs, and
`releases deliver` failed on every run.

**Cause.** The fix of bug 1293 added the answer, but only receipts read it. Other readers trusted the ledger record or the release log.

**Fix.** The marker of bug 1296 precedes the answer. `is_published()` reads it, and so do the readers of the log. A delivery skips the file and ends its retries.
The checksum of the usage index covers the unpublished IDs, so the index is rebuilt when they change.

**Cost.** On S3, one GET for each record that a reader checks or lists, and up to three more for a retry. One list for each tenant and store in `usage`.

**Tests.** `test_unresolved_or_lost_file_is_not_published`, `test_delivery_skips_a_lost_object`.
