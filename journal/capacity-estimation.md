# Capacity estimation and pacing

## Problem

A link may run at 4% of its planned rate, behind a queue of 128 KiB: 8.7 s at 0.12 Mbit/s. A normal link loses up to
10% of its packets in fades and must stay full. The design had no measurement for this.

## Options

| Option | Assessment |
| --- | --- |
| Send at the planned rate and advertise it net of loss | Measured below: slow, and it fills the queue |
| Delivery rate with a maximum filter and periodic probing, like BBR | Not built. Most links are limited by demand, so most samples are unusable; random loss and overflow look alike; probing costs queueing or idle time |
| Arrival gaps of packets that were sent together | Chosen |

Every sender here sends bursts, and the terminal serializes them. The gap between two consecutive packets of a burst is
one packet's link time, whatever the loss, demand or credit. It shows a recovered link as quickly as a degraded one, so
no probing is needed. The known weakness is timestamp noise. Three guards cover it: the plan is an upper bound, the
estimate is the highest of three samples, and it falls only while one-way delay also exceeds the sender's queue model.

## What each part gains

One link, 5% loss, 20 ms round trip, 10 ms polls, 60 s of backlog, with `tests/link/link_pair.hpp`. Each cell is
efficiency, the mean delay of a control message, and packets dropped by the queue.

| Actual of planned Mbit/s | 0.12 of 3 | 1 of 25 | 100 of 2,500 |
| --- | --- | --- | --- |
| Planned rate, no estimate | 0.12, 8,698 ms, 121,931 | 0.35, 1,089 ms, 242,093 | 0.99, 84 ms, 13.9 million |
| Without the initial window | 0.67, 1,287 ms, 48 (two sessions failed) | 1.00, 62 ms, 109 | 1.00, 65 ms, 10,998 |
| Without slowing down to drain | 0.98, 939 ms, 0 | 1.00, 83 ms, 0 | 1.00, 67 ms, 0 |
| All parts | 0.98, 211 ms, 0 | 1.00, 75 ms, 0 | 1.00, 66 ms, 0 |
| Time until the capacity is within 10%; with loss alone | 470 ms; 15 s | 90 ms; 4.5 s | 50 ms; 4.2 s |

## Queue target

A node on a loaded machine misses polls, and its terminal then runs empty. Efficiency of a 20 Mbit/s link when each poll
is skipped with the given probability:

| Queue target in poll intervals | 0 | 0.1 | 0.3 | 0.5 |
| --- | --- | --- | --- | --- |
| 1.5 | 1.00 | 0.948 | 0.806 | 0.607 |
| 2.5 (first guess, and used in the table above) | 1.00 | 0.995 | 0.941 | 0.807 |
| 3.5 (chosen) | 1.00 | 1.000 | 0.982 | 0.903 |

Each step delays express data and messages by one more poll interval, on full links only.

## Limits

A link that has carried no data advertises its planned rate. A bottleneck that drops without queueing shows as loss,
which corrects the advertised capacity but not the sending rate. The estimator has run on the link model and on
loopback, not on a real terminal.

## Bottlenecks without a queue

The limit above was real: a 25 Mbit/s link that was planned at 100, with a 1 ms queue, dropped 71-75% of the packets for good.
Accepting a lower pair rate without excess delay would not cover a policer, which does not spread packets either. The sender
now tests whether sending less removes the loss (`OverflowLimiter`). In `ShallowQueueTest`, the first version still dropped
15% and reached 0.85 of the bottleneck, because the pacer waited to make its bursts large. Without that wait it drops under 8%
and reaches over 0.95. At 35% random loss, the failed trials cost under 3%.

That limiter failed on shared bottlenecks, and [congestion control](congestion-control.md) has replaced it.

## Behavior in detail

These rules hold in 0.4.0. The manual has only their summary.

**Probes of the rate.** A satellite or a station begins a session with eight control packets that hold only padding,
so no round counts on the planned rate of a degraded terminal. While its estimate is below the plan and its data gives no measurement, a sender
repeats that with three packets: every 2 s, within a tenth of the link, and not in standby.
