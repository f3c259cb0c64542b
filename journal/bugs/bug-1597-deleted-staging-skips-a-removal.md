# Bug 1597: a deletion of `staging/` made `--remove-after` skip a file

**Found.** By the fourth tester of the clients' history, a model. 3 of 400 delivered files stayed in the store, without an error or a retry.

**Cause.** The removal renames the release into `staging/`, and took `ENOENT` for an absent release, although the target's parent can be what is
absent.

**Fix.** After `ENOENT` the removal fails if the release's directory still exists. The delivery reports that, and retries it.

**Cost.** An `lstat` for a release that is already gone.

**Test.** `ReleaseRemovalTest.FailsIfTheStagingAreaIsDeletedBeforeTheRename`.
