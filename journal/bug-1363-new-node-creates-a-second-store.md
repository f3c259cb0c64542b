# Bug 1363: a new ground node creates a store in an empty mount point

**Found.** By the tester of the clients' records, a model. A ground node without its state directory started while the second of two stores was unmounted.
It created a store there, and `releases list` exited with 0 after 6 of 10 releases.

**Cause.** Without state, the node cannot tell the empty mount point from a new store, and does not consult the first store.

**Still open.** No fix was built, so there is no cost. One is left to try: create no store beside one that already has releases.

**Test.** `test_listing_refuses_a_second_store_that_a_replaced_ground_node_has_created` is expected to fail.
