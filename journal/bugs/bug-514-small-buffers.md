# Bug 514: goodput under 50% with small relay buffers

**Found.** Recorded in [the long simulations](../long-simulations.md): 600 satellites with 8 MiB had an efficiency of 0.28.

**Wrong guess:** that rounds lack a capacity for each satellite. It was built, as a second vertex in both solvers. The figures are for `degraded` 45 at scale 0.1,
with a tenth of that buffer.

| Efficiency | Without that capacity | With it |
| --- | --- | --- |
| Before the fix | 0.297 | 0.294 to 0.332, whatever its size |
| After | 0.726 | 0.710 to 0.722 |

On 150 satellites it changed the share ratio from 0.50 to 0.38 or 0.55, and lowered the efficiency, so it was removed.

**Cause.** That constant goodput showed another bottleneck. A ground node gave four relay buffers of credit, however many stations it had. Three
nodes so took 140 MB/s from 40 stations.

**Fix.** A ground node's credit grows to twice what its traffic needs, up to one relay buffer for each station.

In 62 s of that scenario, the efficiency rises from 0.311 to 0.815, and the share ratio from 0.276 to 0.663, together with the other fixes.

**Cost.** When its store becomes slow, a ground node can receive that much more, which is about three round trips of its traffic.

**Open.** Shares stay at 0.5 to 0.66. The satellite with a downlink holds each symbol for about 55 ms of credit and 25 ms of repair. Three quarters of 8 MiB so pass
79 MB/s, or 0.66 of the downlink. The scorer's shares ignore memory, so repair on each link cannot reach 0.8 with such a buffer. The node raises the fault `relay buffer`.

**Further attempts,** on the test's grid with 64 KiB, which is 46 symbols. Its worst share ratio equals its efficiency within 0.005, so the division is fair, and only the throughput is short.

| Change | Share ratio |
| --- | --- |
| None; with 96, 128 and 256 KiB | 0.63; 0.75, 0.90 and 0.95 |
| No queue loop; no reserves of credit | 0.63; 0.61 |
| Rounds limit each link to one buffer in 0.1, 0.15 or 0.25 s | 0.61, 0.47, 0.29 |
| No credit for queued symbols; and a 16th or a 200th of an idle link's credit | 0.67; 0.72 or 0.70 |
| The last, with 0.7, 1.5 or 2.2 times the weight for sending | 0.64, 0.65, 0.56 |

None reaches 0.8, and [fleet 50433](../mesh-fixes-cost.md) gets 0.48 without the credit for queued symbols.

**Test.** `GroundNodeDoesNotLimitManyStationsWithSmallBuffers`. `SmallRelayBuffersLeaveEachTenantItsShare` is expected to fail.
