# `keys revoke` and `policy set` fail through a node that lacks an earlier revocation

**Found by** the tester of the operator's tools, a model, by reading.

**Cause.** The client verified all of the node's settings with its own `ca.crt`, and stopped at one that a revoked operator had signed.

**Fix.** It skips those settings, as `plan publish` already did.

**Cost.** None.

**Test.** `test_revocation_passes_a_node_that_lacks_an_earlier_one`.
