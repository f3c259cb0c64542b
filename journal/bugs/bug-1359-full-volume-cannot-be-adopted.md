# Bug 1359: a full volume could not be adopted

**Found.** By the tester of the commands' fixes, a model. It was a regression of the fix of bug 1033, and is in no release.

**Cause.** The request had contents, so it needed a free block.

**Fix.** If that write fails, the request is empty, as before. **Cost.** Such a request does not expire.

**Test.** `test_full_volume_can_be_adopted`.
