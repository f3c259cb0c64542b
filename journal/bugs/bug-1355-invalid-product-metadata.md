# Bug 1355: invalid product metadata was accepted

**Found.** By the third tester of the clients, a model. A file with the count `abc` was accepted, and its product never completed.

**Cause.** The delivery ignores such metadata, but the API did not check it.

**Fix.** The API refuses it, and names the cause. Files that a spool already holds are sent as before.

**Cost.** A client that set only one of the two keys must set both.

**Test.** `test_invalid_membership_is_refused`.
