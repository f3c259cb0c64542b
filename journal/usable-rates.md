# Sources and links that cannot use their allocation

## Problem

On real machines, [one tenant got .75 and .68](full-size-runs.md#three-further-seeds) while its files lay on hosts that had lost half of their CPU time. The rounds knew only the links' rates.
Two small simulations show what that costs when another path or another satellite exists. Both are in `allocation_test.cpp`.

1. **A slow disk.** A tenant's shortest file gets its whole share, whether or not its satellite can read it. The grants expired without a refund, because "a flow that its own disk limits is owed nothing".
   The tenant's other satellite sent nothing for the whole minute, and the downlink was up to 41% idle. The scenario fault `slow` does not show this, because it limits writes, and a run without payload reads nothing.
2. **A relay that reads its socket slowly.** The incoming link learns its rate from loss, after seconds. The outgoing link never does: its feedback waits in the same socket, so its window limits it, and its packet pairs still show the full rate.
   The relay's queue then grows, and the rounds reserve the downlink for data that does not arrive.

## Design

Both have one symptom: allocated bytes expire although data is waiting. `UsableRate` compares the last second's expired and sent bytes, for each flow and each port. While over a fifth expires, the satellite reports a limit,
which converges to 1.8 times the sent rate. Bytes then keep expiring while the cause lasts, and the limit ends a second after it. A link's limit lowers its reported capacity. A flow's limit is a new field of the report,
and its coordinator cuts the demand to it, so the solver and the summaries are unchanged. A coordinator of 0.3.0 ignores it. Expired grants are now refunded whatever the cause.

| Efficiency / worst share; reads take up to | 1 s | 3 s | 100 s |
| --- | --- | --- | --- |
| Before | .780 / .421 | .638 / .113 | .588 / .001 |
| A limit of 1.25 times the sent rate, without the refund | .943 / .872 | .934 / .843 | .949 / .923 |
| With the refund | .945 / .939 | .935 / .926 | .950 / .947 |
| A limit of 2; of 3 | .930 / .914; .805 / .741 | .938 / .930; .938 / .931 | .945 / .942; .941 / .934 |
| **The product** | .945 / .935 | .949 / .939 | .952 / .949 |

The factor is a trade-off, because a disk with irregular delays needs a surplus to catch up. In the first column, the slow satellite sent 32 MB before, 17 with a factor of 1.25, and 25 with the product's.

| Efficiency over 14 s; the relay of a 1 Gbit/s path reads, in Mbit/s | 300 | 200 | 100 | 50 |
| --- | --- | --- | --- | --- |
| Before | .823 | .758 | .761 | .509 |
| With the links' limits | .927 | .899 | .831 | .870 |

On 216 untraced random fleets (from seed 940001, up to 20 satellites), an earlier form of the limits changed the worst share by +.0001 ± .0005. Nothing is slow in those fleets.

## What remains

1. A relay with seconds of data in its socket also gets its allocations late, so no quota expires there, and its queue still reserves the downlink: .48 in the known issue's test.
   `InFlightLimit` bounds that delay to 0.1 s on backhauls. Crosslinks need it too, without its stop during a fade.
2. A limit takes a second to form, so it does not help files that last a second. `max_source_rate` covers a source whose limit is known.
3. The runs on real machines were not repeated. Their tenant had no other backlog, so no allocation could have kept its share. The score would have to use the hosts' rates.
