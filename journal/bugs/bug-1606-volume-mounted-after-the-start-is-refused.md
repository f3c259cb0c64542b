# Bug 1606: a volume that was mounted after a new ground node's start stayed refused

**Found.** By the fourth tester of the store's fixes, a model. The node had created a store in the mount point before its first link. It refused the empty volume
that then covered that store, also after the link, and no file moved.

**Cause.** The fix of bug 1363 refused every creation in a location where the process had closed a store.

**Fix.** The refusal ends with the first link, unless the process has found or written records there.

**Cost.** None.

**Test.** `test_first_link_allows_a_creation_unless_the_unmounted_store_was_used`.
