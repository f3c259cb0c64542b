# Bug 1413: a delivered file made the migration keep `spool.db` as damaged

**Found.** By a developer of the spool, a model, by reading. A unit test reproduced it. No release has the bug, and nothing was lost.

**Cause.** On a full volume, the receipt of a file of 0.1.0 deletes its content, but may not reach the index. After a restart, the file is `failed` until the ground
repeats the receipt. The migration kept the database for every import that had failed since, and reported it as unidentified content.

**Fix.** It keeps the database only if that has something which the spool may lack: a small file's content, or a manifest that the spool cannot read.

**Cost.** One read of the manifest for each failed import.

**Tests.** `FileWhoseReceiptWasNotIndexedIsNoDamageOfTheDatabase` and `KeepsTheDatabaseIfItHasWhatAFailedImportLacks`.
