# After a revocation, nodes return to an older plan and forget tenants

**Found by** the tester of the operator's tools, a model.

**Cause.** A node forgets the revoked key's plan, so that its version blocks no successor, and then activated any other plan. A revocation also travelled ahead of the
settings that were signed again with it.

**Fix.** The revocation of the plan's signer states a minimum version, its time, for a plan that replaces a higher one. We could not simply refuse lower versions, because a
stolen key can sign the highest. A replica orders a revocation after the settings of its publication, and asks its neighbor again if the revocation removes any.

**Cost.** A setting whose revoked version lies in the future is still absent for one round trip.

**Test.** `RevocationTest.OnlyALaterPublicationReplacesThePlanOfARevokedKey` and `RevocationTest.NeighborNeverLacksTheSettingsThatWereSignedAgain`.
