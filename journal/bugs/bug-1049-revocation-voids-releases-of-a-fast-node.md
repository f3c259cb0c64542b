# Revoking a ground node whose clock was ahead voids its releases

**Found by** the second tester of the operator's tools, a model. `releases fetch` refused an acknowledged file as signed after the revocation.

**Cause.** The revocation's date came from two clocks, neither of which had dated the release.

**Fix.** `keys revoke` also asks for the latest time in the revoked node's release logs. That gives a stolen key nothing, because it can already forge an earlier date.

**Cost.** A few reads for each tenant and session of that node. Without the store, the date in `ca.crt` can still need a correction.

**Test.** `test_revocation_of_a_fast_ground_node_keeps_its_releases_valid`.
