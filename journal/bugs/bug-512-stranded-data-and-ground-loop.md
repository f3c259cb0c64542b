# Bug 512: stranded data preceded every grant, and the ground loop oscillated

**Found.** By the tester of the shares, a model. In a reduced case, a relay exchanges a downlink of 100 Mbit/s for one of 1, and another
tenant gets 0.009 of its share.

**Cause.** Rounds drain a relay's queue before any grant, however long that takes. A station drained its queue in 3 s, even if rounds needed
longer to react.

**Fix.** Data that has waited for 3 s, in a queue that needs 5 s more, leaves only on spare capacity and on 5% of the relay's rate. A
station drains over three reaction times, which its satellites state. That raised the efficiency of fleet 50361 from 0.909 to 0.925, but not
its share. A satellite reports the rounds that it has missed, and its coordinator refunds their grants. That raised 30 failing fleets by only 0.004.

**Two regressions.** On fleet 70026, a failed downlink returned 8 s of granted data, which then left at 5% while its
tenant had nothing else to send: 0.61, and 0.82 with a limit of 10 s. For relayed data, that limit starved a tenant of fleet 80057 for 20 s
instead of 6, so it applies only to own data. Dropping a satellite's own stranded data gave 0.77, and a limit of 2.5 s gave 0.59.

**Open.** Shorter queues precede all grants (fleet 70155, 0.65). The limit of 2.5 s did not change that; the queue is spread over several relays.

**Wrong guess:** that lost allocations explain fleet 50217. In its worst window, the file's last 230 kB wait for 5 s in relays.

**Cost.** Stranded data can reach the age limit, and its source then repairs it.

**Test.** `TenantRateTest.DataThatAFastDownlinkLeavesInARelayStarvesNoTenant` and `BackhaulMeterTest`.
`LateMessageTest.LostAllocationsCostNoShare`, `EightSecondsOfAnotherSatellitesDataYieldToTheGrants`. [Bug 1388](bug-1388-returned-data-starves-tenants.md) has replaced the rule for own data.
`QueuesBehindASlowerDownlinkCostNoShare` is expected to fail.
