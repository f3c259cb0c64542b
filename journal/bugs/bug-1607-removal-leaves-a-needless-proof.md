# Bug 1607: each removal from a restored bucket left a permanent object

**Found.** By the fourth tester of the store's fixes, a model. In a bucket that had ever been restored or adopted, `--remove-after` wrote a `.copy` record also for later releases.

**Cause.** The fix of bug 1300 lacked the test by which ground nodes recognize a record that was committed in this copy.

**Fix.** The removal applies the same test, and writes a proof only if that fails.

**Cost.** Three more GETs per removal in such a bucket, and for a later release no HEAD or PUT.

**Test.** `test_removal_of_a_release_after_the_restore_of_a_bucket_adds_no_record`.
