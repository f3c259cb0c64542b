# Bug 906: an added ground node refuses a store whose creator is revoked

**Found.** By the tester of the store's fixes, a model. The new node shared no station with the running one.

**Cause.** Since the fix of bug 205, an unknown store needs a trusted signature. It is renewed only when a node opens a session.

**Open.** No fix was tried. Nothing is lost, and by reading, a restart of the remaining node signs the store again.
`test_unsigned_store.py` has the expected failure.
