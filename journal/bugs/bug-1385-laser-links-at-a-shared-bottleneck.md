# Bug 1385: laser links overflow a shared bottleneck, and divide it unevenly

**Found.** Recorded in [congestion control](../congestion-control.md). The test of nine links held only on its seed.

**Cause.** Each link takes a different part of the overflow for its channel's loss.

**Fix, for the overflow.** All links see the same queue. A laser link with a window lowers it by 3% a round while it keeps over eight packets in a queue of over 0.5 ms.

| Means of 6 to 10 seeds | Goodput | Overflow; its maximum | Slowest link, of an equal share |
| --- | --- | --- | --- |
| Before | 0.937 | 0.068; 0.099 | 0.14 |
| The same loss bound for all links | 0.939 | 0.063; 0.086 | 0.12 |
| The round trip's queue, and no growth meanwhile | 0.927 | 0.018; 0.027 | 0.25 |
| TCP Vegas, in both directions | 0.938 | 0.050; 0.072 | 0.32 |
| **The one-way queue, down to half of the window** | 0.934 | 0.040; 0.046 | 0.16 |

The stronger rules have no lower limit, so a host's jitter or a queue on the return path could hold a fast link at a fraction of its rate. They were not kept.

**Open.** No variant came near the 0.8 of an equal share. In the traced runs, one link took three times its share under each rule, probably because it detects no overflow and has no window.

**Cost.** After an overflow, jitter of over 0.5 ms can halve a laser link's window until it has grown again. That was not measured on real hosts.

**Test.** `LaserLinksLimitTheirOverflowWithAnySeed`. One assertion of `LaserLinksOfSeveralNodesShareAnUplinkThatDropsPackedDatagrams` is expected to fail.
