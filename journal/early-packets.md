# Rare early packets on a lossy backhaul

## Problem

A backhaul with 5% random loss stayed at its minimum window if a few of its packets arrived over 2 ms before the rest. [A review](packet-lanes-review.md#found) met that behind a proxy that reordered batches.
The controller accepts loss as the channel's only without a standing queue, and measured the queue above the lowest delay of the last 3 to 6 s. One early packet in that time made the usual delay look like a queue.

## Options

| Option | Verdict |
| --- | --- |
| Ignore the queue at the minimum window | Not built. A slow flow's losses in a queue that TCP fills are independent too, so the station would take them for the channel's |
| A robust baseline for every use of the delay | Not built. The pacer and the capacity estimate of every laser link depend on the minimum |
| **A second baseline, the lowest median of 15 consecutive reports, only for a backhaul's decisions about its loss** | Chosen |

A queue now stands only if the delay also exceeds that baseline by 1 ms. The session's first packet counts as a median, so a queue that the link fills at its start is not taken for the usual delay.

## Results

Simulated efficiency at 5% loss, with bursts that arrive 4 ms early. One seed.

| Early bursts | 0% | 1% | 3% | 10% | 30% |
| --- | --- | --- | --- | --- | --- |
| Before | 0.951 | 0.017 | 0.017 | 0.018 | 0.951 |
| After | 0.951 | 0.950 | 0.951 | 0.949 | 0.951 |

Four simulated backhauls beside TCP Reno, in queues of 32 kB to 4 MB at 200 Mbit/s and with either starting first, gave the same shares and overflow before and after, to three digits.
Real nodes beside CUBIC, behind a kernel shaper on a loaded machine, left TCP 0.78, 0.51 and 0.63 of queues of 64, 500 and 4,000 kB before, and 0.74, 0.43 and 0.51 after. Those are single runs, and the overflow stayed under 0.014.

## What remains

- With a queue of 32 kB, Reno gets only 0.05, before and after.
- In the queue of 64 kB the real station has only a quarter of the rate beside CUBIC. A window's pacer holds 1.5 ms, so I suspect that late polls cost it that share.
