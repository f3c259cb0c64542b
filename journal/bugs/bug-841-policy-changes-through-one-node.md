# Two policy changes through one node do not conflict

**Found by** the second tester of the operator's tools, a model. A revocation reverted another operator's confirmed weight.

**Cause.** The version vector has one entry for each node, which the signer sets from its clock, so the later signature succeeded a change that it had not seen.

**Fix.** A setting states the highest version that its signer saw, and its publication fails if a higher one exists.

**Cost.** Up to 10 bytes in each setting.

**Test.** `FleetPolicyTest.LaterSignatureThroughOneNodeDoesNotReplaceAChangeThatItMissed`.
