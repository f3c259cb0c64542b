# Bug 1103: a repetition with another segment size is acknowledged although the file was never published

**Found.** By the tester of the spool's fixes, a model, before the fix of 309 was released. `send --move --wait` deleted the only copy.

**Cause.** The fix of 309 let the receipt of a conflict identify the released file. But the ledger answers for another manifest without
regard to the publication, which can be lost or unresolved.

**Fix.** The ledger marks such an answer, and its receipt is a plain conflict, so the satellite keeps its copy.

**Cost.** Such a file needs `fleet resend` under a new ID.

**Test.** `RepeatedIdTest.OtherSegmentSizeGetsNoReceiptForAFileThatWasNeverPublished` failed before the fix.
