# Congestion control on shared bottlenecks

## Problem

Four backhaul links through one 200 Mbit/s shaper overflowed 40-51% of their packets, and left TCP 5% of a deep queue. A fleet
on 64 machines lost 22% at its hosts' uplinks. Packet pairs give each link the whole bottleneck. `OverflowLimiter`
([capacity-estimation.md](capacity-estimation.md)) tested whether one link's slowdown halves its loss, which fails when others share the queue.

## Options

| Option | Assessment |
| --- | --- |
| Delay as the only signal | Not built. A shallow queue adds almost none, and an emulated link's arrival times omit the real queue |
| All nodes slow down in the same wall-clock slots, and compare their loss | Not built. It is the only direct test for a shared queue, but by estimate costs 3-6% and needs a minute with 20 ms fades |
| Report whether a gap ends within a burst | Not built. It changes the feedback, and fades of a mostly idle link also end between bursts |
| **A confidence bound on the channel's loss, and a cubic window** | Chosen. All senders see the same overflow, so they slow down together without messages |

The bound counts gaps, not packets. With exponential gaps and clear runs, `g` gaps at `r` times the expected odds have the
log-likelihood ratio `g ln((1 + r)^2 / 4r)`. One formula thus covers random loss, fades and packed datagrams.

## Backhaul

TCP CUBIC's share of the kernel shaper, in one run each. Crossflow alone had a utilization of 1.00 and at most 0.1% overflow in
every variant, and at most 3.3% overflow beside TCP.

| Variant | 64 kB queue | 500 kB | 4,000 kB |
| --- | --- | --- | --- |
| Loss only | 0.51 | 0.29 | 0.06 |
| A long queue also shrinks an unused window | 0.42 | 0.31 | 0.095 |
| Instead, a long queue is an overflow for a sender that has over half of the link rate | 0.48 | 0.57 | 0.87 |
| That, and below half the rate no longer falls with the delay (chosen) | 0.46 | 0.54 | 0.57 |

**Wrong guess:** any random loss halves the rate, and so corrects the bound. At 0.1% the window settled just above half of its
first value, with a goodput of 0.25. Ignoring up to 1% of loss while no queue exists gave 0.93.

**Wrong guess:** the window should restart from the delivered rate plus the whole bound. It then never fell below a policer's rate
for long enough to learn a lower bound, and the policer kept dropping over 8%. It adds half of the bound.

**Wrong guess:** a bound that random loss corrects should include its confidence margin. Beside TCP at 64 kB, one later run then
overflowed 8.7%. With 64 gaps and no margin, ten runs had 1.0-1.9%, but TCP took 0.63-0.81. With a margin of a quarter (chosen),
four runs had 1.5-2.0% and 0.62-0.76.

## Laser links behind one uplink

`SharedBottleneckTest` has nine links of 400 Mbit/s with 2-10% loss behind 1 Gbit/s, which drops 39 packets at a time. Goodput
was 0.93-0.95 of the uplink in every variant. The hard part is a link that has halved its rate and still loses packets in bursts: either
its channel is worse than 10%, or other links have taken what it gave up.

The first column has up to three seeds. The others are the time that a single 100 Mbit/s link uses in its first minute.

| Response to such a link | Overflow | 20% loss, 2 ms fades | 30%, 2 ms | 30%, 20 ms |
| --- | --- | --- | --- | --- |
| After 3 s, raise the bound with a margin and restore the window | 0.24: each raise causes the next | not run | not run | not run |
| Raise the bound by a quarter at each overflow, and let it decay | 0.03 | 0.24 | 0.08 | 0.22 |
| After 3 s, raise it to the measured loss | 0.11-0.14 | 0.86 | 0.84 | 0.71 |
| The same below a quarter of the rate | 0.06-0.10 | 0.70 | 0.81 | 0.22 |
| **After 6 s, raise it to the measured loss** | 0.06 | 0.82 | 0.79 | 0.68 |

At 1% and 10% loss, with fades of 0 to 200 ms, a link is never slowed and uses 0.995 of its time.

## Fast backhauls

One file over a backhaul with 5% loss moved at 2.4-5.8 Gbit/s, and at 7.7-8.0 without the controller. A log of each overflow showed three causes.

| Cause | Change | One file, Gbit/s, with the kept changes above it |
| --- | --- | --- |
| Correcting the bound took 15 round trips, mostly below 1 Gbit/s | Go below half of the delivered rate in one step (not kept) | 4.6-5.5: the first delivered rate is tiny |
| The same | The bound starts at 10%, and falls to 0 unless the first 64 gaps are random and unqueued | 3.6-7.3 |
| A node that paused for page faults overflowed its 16 MiB socket buffer | A larger buffer: 128 MiB in these runs, 20 ms by default | 3.5, 7.3, 8.0 |
| One pause of 15-50 ms was a long queue, and had also lowered the rate at which the window restarted | A long queue must last 100 ms, as in CoDel | 7.7, 8.1 |

**Wrong guess:** the 100 ms can also delay the rule that keeps a small sender's rate while the queue grows. Beside TCP in a deep queue,
the goodput then fell below a quarter. With the kernel shaper, the chosen rules left TCP 0.77, 0.57 and 0.66, with at most 0.7% overflow.

## Limits

- Links with over 10% loss in short fades are slower than before, as the table shows.
- The slowest of the nine links gets 0.12-0.26 of an equal share, because a link with little channel loss tolerates more overflow.
- A full socket buffer is an overflow too, and a backhaul that becomes lossy later is slow until its bound is corrected. Before the changes for fast backhauls, on a contended machine, `chain_rates.py --cases relay`
  with 1.6 GB sustained 0.9, 1.7 and 2.9 Gbit/s without the margin, against 1.5, 2.7 and 7.0 for 1357db8 in alternate runs.
  Two runs with the margin had 6.0 and 5.5. In those, correcting the bound took 0.2-0.4 s.
- A policer that drops single packets from a backhaul's first packets on is taken for channel loss, up to 10%.
- The runs of nine links last 25 s. Bounds may rise further under a longer overload. Nothing has run on many machines.

## Channels that lose more than 10%

Random fleets 5, 45, 389 and 811 ran links at 0.3 to 0.7 of their capacity for a minute, with efficiencies of 0.65 to 0.80.
**Wrong guess:** channel loss above the bound always halves the rate, and so corrects the bound. A slow link needs seconds to collect
the gaps that prove an overflow, and its window has grown back by then. On fleet 63, a session outlasted an outage of 4 s, and held
the next contact's 6% loss against the previous one's 1.4%.

| Change | One link's efficiency, without it | With it |
| --- | --- | --- |
| The first 64 gaps set the bound, up to a third, if they are random and unqueued | 0.77, 0.83 and 0.92 at 13%, 16% and 25% loss | Over 0.94 |
| Loss that has not fallen needs only a rate below the first delivered one | 0.79 at 18% in fades of 7 ms | Over 0.94 |
| Up to the loss that started the window, it needs no lower rate at all | 0.96; fleet 947 0.882 | Over 0.97; 0.919 |
| An outage makes the bound provisional again | The estimate falls to 0.47 within 0.2 s | Over 0.8 |

The overflow of the nine links varies between 0.06 and 0.10 with the seed, and exceeded the test's 0.065 on five of seven other seeds before
these changes. Loss that has fallen is overflow, so it can be held to a lower rate. Means of 16 seeds:

| The bound may rise below | Overflow | Slowest link, of an equal share |
| --- | --- | --- |
| Half of the first delivered rate | 0.072 | 0.150 |
| **A quarter** | 0.064 | 0.144 |
| An eighth | 0.046 | 0.095 |
| The smallest window | 0.026 | 0.065 |

Under a mild overload that lasts a minute, the third change raised the overflow from 0.041 to 0.051 in one of three runs, and not in the others.

## Ground nodes behind different bottlenecks

On 144 machines the backhauls lost 20%, and 40 stations carried 16.3 Gbit/s: about 400 Mbit/s each. Six of those machines showed why. A paced UDP
sender gets 360-560 Mbit/s through some pairs and 1,170-1,840 through others, each with its own queue of about 2 MB. So the bottleneck is not the
station's uplink, which the shared window assumes. A log of each feedback had that window at 320-390 Mbit/s, the rate of the slowest pair.

Three stations with downlinks of 1 Gbit/s sent striped files to 12 ground nodes on three machines. The bound is 2.74 Gbit/s. Each figure is one run.

| Variant | Goodput, Gbit/s | Real loss, % of all packets |
| --- | --- | --- |
| A shared window, with the real queue hidden ([packed-datagrams.md](packed-datagrams.md)) | 1.35 | 0.7 |
| The real queue visible, as in all rows below | 1.16 | 0.5 |
| A link leaves the shared window if its packet pairs measure under half of another's | 1.33 | 1.2 |
| A link leaves it if it had no loss and no lasting queue in the 3 s before an overflow | 1.09 | 1.4 |
| That, with rate samples of 20 ms | 1.36 | 1.0 |
| Separate windows | 1.63 | 1.3 |
| Separate windows, with rate samples of 20 ms | 2.00, 1.78 | 1.0, 1.2 |

**Wrong guess:** packet pairs identify a path. With real jitter, the best of three samples ranged from 27 to 10,000 Mbit/s within a second, and the
rule also lowered the utilization of the kernel shaper's 64 kB queue to 0.64-0.75. The longer samples came from that log.

Separate windows lose where the bottleneck is shared: in `SharedBottleneckTest`, with a station's pacing added, they used 0.66 of a 64 kB queue and left TCP
0.08 of a deep one. Neither rule told the two cases apart. Correlating the links' delays (RFC 8382) was not tried.

**None of this is kept.** Commit ba2b2f2 has the longer samples and a setting for separate windows, and [did worse on 144 machines](many-machines.md#with-the-real-queues-visible).
The longer samples also failed `LinkCapacityTest.FollowsARateThatFallsAndRecovers`.

## A stale round time

**Problem.** In the removal trial of fault seed 604551, which normally runs only for every fourth seed, a backhaul stayed at 644 B/s of 253,304 for the 120 s after the last fault.
A hidden bottleneck had built a queue that outlasted the period of the minimum round trip, so that minimum rose to about 20 s. Corruption then started a window.
The controller kept the base round time of a window's start, because links with different round trips share it. A round of growth therefore took over 5 s,
and the window would have expired after over half an hour, although the round trip was 35 ms again.

**Wrong guesses.** `PolicerLimit` never had a limit in that run. Without [the baseline for early packets](early-packets.md), the seed fails with the same estimate.

| Option | Verdict |
| --- | --- |
| Remove the window when the round time falls | Not built. A short link's report would remove each window that a long link has started |
| Use the lower round time only for the growth | Not built. The smallest window and the additive increase would stay too slow |
| **Adopt a round time below a quarter of the window's, and convert the window to the same capacity** | Chosen. A short link could have started that window anyway |

**Result.** The seed passes. After queues of 1, 5 and 20 s with 30% loss, a backhaul had 0.31 to 0.34 of its rate 15 s after the queue had drained, and now has over 0.9 (`BackhaulRegainsItsRateAfterALongQueueDrains`).
After 9 to 90 s of 40 to 90% loss, or of a policer of 20 or 100 kbit/s, each of 360 simulated links of 0.5 to 20 Mbit/s regained 0.7 of its rate within 16 s.

**What remains.** A backhaul takes a queue that grows for over 6 s for a longer route, so its in-flight limit grows with that queue. That is how the queue reached 20 s.

## Behavior in detail

These rules hold in 0.4.0. The manual has only their summary.

**Overflow and the channel's loss.** Arrival gaps do not reveal a policer, or a queue that other traffic shares. Such a bottleneck shows only as loss. Each sender
therefore keeps an upper bound on its channel's own loss, which starts at 10%, or at 0 on a backhaul. If the first 64 losses
are random and occur without a queue, it starts at 33%, or at 10% on a backhaul. A laser link's bound starts again after each outage.

- Loss that significantly exceeds the bound is *overflow*. A fade counts as one observation, however many packets it takes.
- An overflow lowers the rate to 85% of what arrived. The rate then grows along a cubic curve, as in TCP CUBIC.
While a laser link then keeps packets in a queue of over 0.5 ms, its rate falls further, by up to half.
- If lowering the rate does not reduce the loss, the loss is the channel's, and the bound rises. That takes a few round trips
for random loss. With more than 10% loss in fades it takes at least 6 s, because other nodes need time to slow down too.
- A policer below eight packets a round trip shows as over 50% loss. The link then sends 1.15 times what arrives, and twice that every fourth second, unless that lowers the delivery too.
- A station's links to all ground nodes share one limit, except one that loses eight times as much as another, or alone has loss. While they have over half of their bottleneck, a long queue
that they all see for 100 ms is an overflow too, which leaves room for TCP.
- A backhaul stops sending while its feedback lags by 100 ms in the receiver, or in a queue that the other backhauls lack. If that lasts, a window holds the lag near 50 ms.
- The planned rate is an upper bound. A sender measures the real *link rate* from the arrival gaps of packets that it sent
  together, which loss, jitter and low demand do not lower. Padded control packets measure it at the start of a session, and while an idle link is below its plan.
- A sender keeps 3.5 poll intervals of data in a laser terminal's queue. On a host whose polls are late it keeps more, up to 40 ms or 4 MiB ([measurements](late-polls.md)).
- Loss that significantly exceeds the bound is *overflow*. A fade counts as one observation.
- A backhaul stops sending while its receiver lags by 100 ms.
- A node advertises the lower of the two rates as the link's capacity, net of loss and framing. Laser links that share a
  bottleneck divide it unevenly, and those that lose 20-30% in short fades use only 70-80% of their time in the first minute.
