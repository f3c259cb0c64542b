# Bug 508: a tenant's weight counted once for each partition

**Found.** By the tester of the network, a model. Another tenant got 0.61 of its share over narrow uplinks, and 0.64 while one backhaul was
down.

**Cause.** A station dropped every usage reply above a fifth of its uplink. Stations that reached different ground nodes used different
aggregators.

**Fix.** A narrow link carries fewer replies, and extends their validity. A ground node relays requests to the owner, as it does data.

**Cost.** Weights follow a change more slowly behind a narrow uplink.

**Test.** `TenantRateTest.WeightCountsOnceOverNarrowUplinks` and `WeightCountsOnceWhileEitherBackhaulOfAStationIsDown`.
