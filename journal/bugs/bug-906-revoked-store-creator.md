# Bug 906: an added ground node refuses a store whose creator is revoked

**Found.** By the tester of the store's fixes, a model. The new node shared no station with the running one.

**Cause.** Since the fix of bug 205, an unknown store needs a trusted signature. It is renewed only when a node opens a session.

**Fix.** A recent release with a trusted signature also identifies the store, if it belongs to the store's present identity. The new node then
signs the store. Until another node has released a file or restarted, the store has no trusted signature and is still refused.

**Test.** `test_added_ground_node_accepts_the_store_of_a_revoked_creator`.
