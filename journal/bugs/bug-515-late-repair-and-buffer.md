# Bug 515: a late repair, a relay above its buffer, and a store outage

**Found.** Recorded in this journal. Fault seed 526720 showed the buffer, and fleet 70026 a late repair.

**The late repair.** Data that returned from a cut-off relay raised the timeout to 30 s. An outage also erased the evidence that later symbols had
overtaken a missing one. Such a sample now delays only tenants with a backlog, and the evidence outlasts an outage. A true queue of 25 s still gives the longest timeout.

**The buffer.** A pool gave an idle peer's withdrawn credit to other accounts. When the peer resumed, the pool counted that credit as the peer's again, and
offered it a second time. It is now forgotten when it is given away. A peer that resumes before it learns of a withdrawal can still overfill the
buffer. Waiting for its confirmation would leave a dead link its credit for 30 s, so that was not built.

**The store outage.** With one of three stores down for 40 s, tenants with 200 small files got 0.66. A satellite learns a file's store only from
the reply to that file, so a third of the files were sent in vain. For 10 s after a deferral, it now queries each file first, up to 32 at once for a tenant. That gives 0.90.
A tenant whose files are all in the failed store still gets nothing, because none can be stored.

**Laser links** still share a bottleneck unevenly; [congestion control](../congestion-control.md) has the earlier attempts.

**Cost.** During a store outage, a file starts a query later. The other changes cost nothing measurable on 494 fleets, or on 80 seeds of `grid_duty30`.

**Test.** Two cases of `RepairTimeoutTest`, `BatchFromACutOffRelayDelaysNoRepairOfALaterFile`, and `PeerThatResumesRegainsNoCreditThatIsInUse`. `OutageOfOneStoreCostsNoShare`.
[Bug 1387](bug-1387-missed-withdrawal-of-credit.md) continues with the buffer.
`LossIsRepairedOnceMuchLaterDataHasArrived` relied on the defect to get a long timeout. It now gets one from a real queue, with the same assertions.
