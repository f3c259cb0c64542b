# A slow workstation backdates a revocation

**Found by** the second tester of the operator's tools, a model. A ground node's earlier releases then failed `verify`.

**Cause.** `ca.crt` got the workstation's time.

**Fix.** It gets the later of that and the time of the node through which the revocation is published.

**Cost.** None.

**Test.** `test_revocation_from_a_slow_workstation_keeps_earlier_releases_valid`.
