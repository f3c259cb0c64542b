# Bug 1363: a new ground node created a store in an empty mount point

**Found.** By the tester of the clients' records, a model. A ground node without its state directory started while the second of two stores was unmounted.
It created a store there, and `releases list` exited with 0 after 6 of 10 releases. The fourth tester of the history, a model, then showed that
`fleet cancel` was confirmed in such a store, and that the files were released later.

**Cause.** Without state, the node could not tell the empty mount point from a new store, and did not consult the first store.

**Fix.** A node creates no store unless it knows the first history chain of each other location. A first version accepted any known chain, which a tester bypassed
with the own releases of a replaced site. Its first link tells it which stores the fleet has, so
a new fleet whose second store appears late needs no operator. A process that has used a store creates no other in its location, and a node without
state records no cancellation before its first link.

**Cost.** Before a creation, one list in each other store, and a wait if that list hangs. A replaced ground node confirms a cancellation only after its first link.
Nodes forget old chains, so a store that first appears after three restarts of a ground node that has released files needs `store adopt --create`.

**Still open.** A node that can read no used store, as with a single location, still creates one. Before its first link, it has the same state as the first
node of a new fleet.

**Failed attempts.** Refusing every creation beside a used store left the files of a new fleet's late second store waiting for an operator. Creating no store before
the first link made the expected failure pass. But a new ground node without a station then has no store, which `tenant grant` and an ordered `policy set` need, and
`store adopt --create` needs a link too. So that prototype was dropped.

**Tests.** `tests/system/test_unmounted_second_store.py`. Its `test_listing_refuses_the_only_store_that_a_replaced_ground_node_has_created` is expected to fail.
