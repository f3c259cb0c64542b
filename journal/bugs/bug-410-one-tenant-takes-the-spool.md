# Bug 410: one tenant took the whole spool or volume

**Found.** By the tester of the guards, a model. Another tenant's first small file was refused.

**Cause.** A tenant's first file was exempt from the limit of 90%, and that limit ignored the size of the volume.

**Fix.** The exemption is gone, also from the testbed's model of justified refusals. A tenant without a quota must leave
a ninth of its usage free on the volume, unless the file is moved from that volume.

That made the testbed's checker looser, because it only looked at refusals. It now applies the same integer limits in both directions: to
the most that a spool can have held for a refusal, and to the least for an acceptance.

**Cost.** A file above 90% of `spool_bytes` needs a quota, and so does a lone tenant that should fill the volume.

**Test.** `SpoolVolumeTest.OneTenantLeavesATenthOfTheCapacityAndOfTheVolume`, and
`PromiseCheckerTest.LimitOfAnEmptySpoolIsExactInBothDirections` with the three tests after it.
