# Bug 1685: a slow backhaul is offered below its rate, which distorts minimum rates

**Found.** By the fixer of the mesh, a model, who traced fleet 110127. A standing backlog gets 0.75 on static links.

**Cause.** Rounds plan a queue at the satellite with the downlink. The forwarder treats that queue as excess between two quotas, and passes it to the station, which lowers its offer to drain it.
The two loops settle at an offer of 673 kB/s, while 750 are delivered. Shares follow the offer, and the surplus is divided in proportion to them, so a tenant with a large minimum rate gets most of it.

**Failed attempts.** Each cures that fleet, but worsens unseen ones: the 139 scored fleets with a slow backhaul among seeds 130001 to 131000, run twice.

| Change | Fleet 110127 | Unseen: mean share ratio | Runs under 0.85 | Efficiency |
| --- | --- | --- | --- | --- |
| None | 0.75 | 0.929 | 6 | 0.957 |
| The station tolerates 0.3 s of queue | 0.95 | 0.929 | 11 | 0.958 |
| It tolerates 0.45 s | 0.97 | 0.927 | 16 | 0.958 |
| The satellite keeps its planned queue | 0.94 | 0.926 | 7 | 0.953 |

**Still open.** None was kept.

**Cost.** None.

**Test.** `SlowBackhaulLeavesAnotherTenantItsShareBesideAMinimumRate` gets 0.68, and is expected to fail. It got 0.83 with the last attempt.
