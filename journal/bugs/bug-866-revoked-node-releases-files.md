# A revoked ground node released files that no tenant could fetch

**Found by.** The tester of the operator's tools, a model.

**Symptom.** A node that was revoked during a store outage signed its decoded files afterwards, and another node acknowledged them.

**Cause.** The node ignored its own revocation. Its neighbors also closed their sessions before they had sent it the revocation.

**Fix.** A revoked node signs no release. That alone left the case failing, so a neighbor now transmits once before it closes the
session. A node can miss that transmission, but it then has no session, so a node that hears no neighbor starts no job that could sign.

**Cost.** Decoded files wait while all backhauls of their ground node are down.

**What cannot be fixed.** The revocation's date is set on the operator's workstation. Until a message arrives, a ground node and its
neighbors have the same state with and without a revocation elsewhere, and they must release files during a partition. Reading the store's policy log
before each signature does not help, since a revocation during a store outage is not in it. Such files are intact; their tenant can fetch them with the
earlier `ca.crt`. Stopping the node before its revocation avoids this.

**Second reading.** The argument holds. A lease on the right to sign would bound the exposure, but would stop a working partition when it expires.
Accepting or signing such releases again would trust the revoked key.

**Tests.** `StoreHealthTest.RevokedNodeReleasesNothing`, `test_ground_node_without_its_store_learns_of_its_revocation` and
`test_ground_node_that_is_revoked_while_it_has_no_link_signs_nothing`. `test_ground_node_that_is_revoked_in_another_partition_signs_nothing` is expected to fail.
