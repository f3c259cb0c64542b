# An added ground node refused the store of older nodes

**Found by.** The tester of the store's fixes, a model.

**Symptom.** A new node without a link to the others suggested an adoption of the fleet's own store.

**Cause.** Older nodes write no `identity/owner` (bug 205).

**Fix.** Without that record, the signature of a recent release shows the owner. A store without one is still refused until a
node that knows it has been upgraded.

**Tests.** `test_added_ground_node_accepts_the_store_of_an_earlier_version`.

**Open.** Only the last entry of each chain is searched, and it can be a cancellation. `test_unsigned_store.py` is expected to fail.
