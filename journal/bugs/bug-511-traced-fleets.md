# Bug 511: five defects of credit, repair, dead links and congestion control

**Found.** By the tester of the shares, a model, who traced the random fleets 50433, 50149, 50389, 50131 and 50323 and proposed the fixes.

**Cause.** Credit ignored the time in a relay's queue. The repair of one stream deferred those of the tenant's others. A dead downlink took
all send memory. An outage of 125 ms made later random loss look like overflow. The stall timer started only after the fade allowance.

**Fix.** Queued symbols weigh in credit. Only an earlier backlog defers a repair. A fading link stops at half of the send memory, which does
not count against the others. A report of 100 ms of lost link time is no loss sample while there is no window. The stall timer starts when
feedback is overdue. The proposed rule for outages, a mean gap of 16 packets, failed: behind a queue that drops packed datagrams, overflow
rose from 6% to 29%.

**Cost.** See [the comparison](../mesh-fixes-cost.md).

**Test.** Two cases each of `CreditPoolTest` and `LongFadeTest`, `RepairTimeoutTest` and
`SharedBottleneckTest.ShortOutageOfALossyLinkIsNotOverflow`.
