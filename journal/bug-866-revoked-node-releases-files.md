# A revoked ground node released files that no tenant could fetch

**Found by.** The tester of the operator's tools, a model.

**Symptom.** A node that was revoked during a store outage signed its decoded files afterwards, and another node acknowledged them.

**Cause.** The node ignored its own revocation. Its neighbors also closed their sessions before they had sent it the revocation.

**Fix.** A revoked node signs no release. That alone left the case failing, so a neighbor now transmits once before it closes the
session. Open: a node that misses this transmission signs until it reads the revocation from the store's policy log.

**Tests.** `StoreHealthTest.RevokedNodeReleasesNothing` and `test_ground_node_without_its_store_learns_of_its_revocation`, whose
disconnected case is expected to fail.
