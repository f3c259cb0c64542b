# An interrupted removal leaves a file beyond its retention

**Found by** fault seeds 104133 and 328056 at 1dd5a0e.

**Cause.** The directory store removes a release by a rename to the staging area, a sync and a deletion. After a kill or an error behind the rename, the retry took ENOENT for success.
It left the content in the staging area, and a later power loss could return it to the tenant's directory after its records had expired.

**Fix.** The sync and the deletion also run after ENOENT.

**Cost.** One sync of the tenant's directory for each removal that finds nothing, as the purge of each release does.

**Test.** `ReleaseRemovalTest.RetryAfterAFailedSyncDeletesTheContentDurably`.
