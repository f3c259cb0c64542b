# An added ground node refused the store of older nodes

**Found by.** The tester of the store's fixes, a model.

**Symptom.** A new node without a link to the others suggested an adoption of the fleet's own store.

**Cause.** Older nodes write no `identity/owner` (bug 205).

**Fix.** Without that record, the signature of a recent release shows the owner. A store without one is still refused until a
node that knows it has been upgraded.

The search skips up to 256 entries without a release at the end of a chain, such as cancellations.

**Tests.** `test_added_ground_node_accepts_the_store_of_an_earlier_version` and `test_added_ground_node_accepts_the_store_after_a_cancellation`.
