# Bug 503: a backhaul was divided without regard to demand or weights

**Found.** By the tester of the network, a model. Beside two idle satellites, a tenant got 0.32 of its share.

**Cause.** A station offered each downlink the same part of its capacity.

**Fix.** A station vertex in the solver would not help satellites that no crosslinks connect. Each round instead gives a downlink a claim:
the weight, minimum rate and demand of its cut, including the cuts upstream. The station bargains between the claims. The downlinks of one
cut count as one claim, so a connected fleet keeps its proportional split, whatever the order in which its claims arrive.

**Cost.** About 12 bytes in an allocation for each downlink, and a message when a claim changes by 4%. The backhaul is overbooked for about
a round when an idle satellite starts. A satellite of an earlier release keeps its proportional part.

**Test.** `TenantRateTest.IdleSatellitesReserveNoBackhaul`, `BackhaulIsDividedByMinimumRateAndWeight` and
`RelayClaimsBackhaulWithTheWeightOfItsSource`.

**A second defect.** The tester of this fix, a model, found that a claim stated only the minimum rate that its offer could carry, so the
offer never grew. It now includes the unmet part (`BackhaulMeetsAMinimumRateAboveTheFirstOffer`).
