# Bug 512: stranded data preceded every grant, and the ground loop oscillated

**Found.** By the tester of the shares, a model. In a reduced case, a relay exchanges a downlink of 100 Mbit/s for one of 1, and another
tenant gets 0.009 of its share.

**Cause.** Rounds drain a relay's queue before any grant, however long that takes. A station drained its queue in 3 s, even if rounds needed
longer to react.

**Fix.** Data that has waited for 3 s, in a queue that needs 5 s more, leaves only on spare capacity and on 5% of the relay's rate. A
station drains over three reaction times, which its satellites state. That raised the efficiency of fleet 50361 from 0.909 to 0.925, but not
its share. Queues of under 5 s still precede the grants, and lost allocations are still charged; a refund had repaired no fleet.

**Cost.** Stranded data can reach the age limit, and its source then repairs it.

**Test.** `TenantRateTest.DataThatAFastDownlinkLeavesInARelayStarvesNoTenant` and `BackhaulMeterTest`.
`KnownMissTest.LostAllocationsCostNoShare` is expected to fail.
