# Lanes that run between the node's steps

## Problem

A real relay carried 6.5 Gbit/s on one core and 11.7 on four, against targets of twice a541ae8, and of 30 and four times a541ae8. [The first lanes](packet-lanes.md) were fork-join steps of a thread pool.
[The study](ciphertext-packets.md#the-study) recommends lanes in which bytes never change cores. **Both targets are still missed: a relay carries 1.8 and 1.9 times as much as a541ae8.**

## The benchmark was the limit

`chain_rates.py` measures a relay between a source, a station, a ground node and three proxies, which bind long before four cores do. `relay_rate` had no such ends, but its relay was no real node, and could not be a541ae8.
`relay_rate.py` now runs any version's executable, with default settings, between two neighbors that take part in the rounds and store nothing. On four cores a541ae8 then relays 14.5 Gbit/s, where the chain had shown 7.9 on another guest. That raises the second target to 58.

## Options

Three alternating runs on four cores of an idle Zen 3 guest, all with the first version of [the new MAC](packet-mac.md). One core relayed 7.4 to 8.0 Gbit/s there, at 1.0 CPU s/GB.

| Design | Gbit/s | CPU s/GB | Busy cores |
| --- | --- | --- | --- |
| Fork-join steps, as before | 23.1, 22.2, 22.8 | 1.21, 1.30, 1.24 | 3.5 |
| The same, with all lanes allowed as soon as the work exceeds one core | 22.4, 21.6, 23.4 | 1.25, 1.26, 1.21 | 3.5 |
| **Lanes that receive and send at any time, and take the next job** | **25.6, 25.3, 25.9** | 1.21, 1.20, 1.21 | 3.9 |
| The same, but a symbol is sent by the lane that received it | 20.2, 19.9, 20.5 | 1.41, 1.43, 1.42 | 3.6 |
| Four shards that share nothing: sockets, keys, sequences, queues and credit | 27.4, 28.5, 27.6 | 1.15, 1.10, 1.14 | 3.9 |

The third and fourth are `experiments/owning-lanes.patch`. The last is `relay_rate 4 4 60000 --ciphertext` of f630b942, with a FIFO in place of the forwarder.

**Keeping bytes on one core lost a fifth.** In that variant, 84% of the send jobs ran on the lane that had received their symbols. The others had no owner, or an owner that slept. I did not profile it, and infer two causes:

- The core's cache no longer has the symbol. The undivided queue and pacer decide once in a step, and in a millisecond a lane moves 1 MB each way through 512 KB of L2. A saturated relay's queue has over 100 MB.
- A job ends wherever the owner changes, so batches are shorter, and one busy owner holds back the ordered release of all later jobs.

**The study's full design cannot gain more than the shards, which is 8%.** It would avoid the second cause with a key and a sequence for each lane, but would still exchange descriptors with one queue, as the shards do not.
It needs a new wire format, several ports through each NAT, and estimators for several sequences, and it does nothing for a peer of a541ae8. I did not build it.

## Decision

The lanes no longer join. They read the sockets, authenticate and send while the node's thread polls, and that thread takes their finished jobs at its next step. It helps to receive for at most 1 ms, so its steps stay short.
One sequence, its exact order, the wire format and the simulator are unchanged. `LaneThreads` remains as what starts, wakes and stops the threads, and the jobs are still in two queues under one lock.

- A lane prefers three receive jobs to one send job. A full socket loses packets, and the sender then keeps a congestion window for seconds. A full queue only withholds credit.
- The keys and the clock are an immutable snapshot that each job holds. A step that starts a key replaces the snapshot at its end. Without that, a test failed under load, because the lanes left a whole further burst to the node. A change of ports waits for the running receive jobs.
- While a lane is awake, the node steps every poll interval, because the lane may have emptied the socket that would wake it.
- Threads are allowed once the work of all lanes has exceeded 90% of a core by 0.4 ms. That gained nothing alone, but the old rule counted any awake lane as saturation.

**Waking less was a gain of its own.** A lane was woken for a single job, and spun for 20 us after it. Each cell has three alternating runs.

| Wake a lane for | CPU s/GB at 9 Gbit/s | Gbit/s when saturated |
| --- | --- | --- |
| 1 job | 1.45, 1.48, 1.44, on another guest | 23.6, 25.4, 25.3 |
| 4 jobs, and yield the core while waiting | 1.11, 1.13, 1.09 | 28.5, 27.6, 25.4 |
| **12 jobs, and yield** | 0.92, 0.88, 0.99 | 28.5, 29.3, 23.9, on another guest |

On a machine with twice as many runnable threads as cores, half of a relay's samples were spinning and task switches. Single runs there cost 1.63 CPU s/GB before, and 0.92 with 4 jobs and the yield.

## Results

`relay_rate.py` in three alternating runs on an idle Zen 3 guest, with 4 jobs for a wake-up. Each cell has Gbit/s, then CPU s/GB.

| | a541ae8 | Now |
| --- | --- | --- |
| One core | 5.9, 6.0, 5.6; 1.35, 1.34, 1.43 | 10.4, 10.0, 10.6; 0.77, 0.80, 0.76 |
| Four cores | 14.7, 14.4, 14.5; 1.96, 2.00, 1.94 | 28.5, 27.6, 25.4; 1.04, 1.09, 1.17 |
| Four cores, links of 10 Gbit/s | 8.7, 8.7, 8.6; 1.72, 1.82, 1.72 | 8.9, 8.9, 9.0; 1.11, 1.13, 1.09 |

Peak memory was 356 to 465 MiB, against 368 to 467.

**Across veth pairs and a router that drops 5%** (`veth_rate.sh`), one idle Zen 3 core relayed 5.7, 5.6 and 4.9 Gbit/s on links of 8, at 1.38, 1.37 and 1.55 CPU s/GB. The kernel then segments and merges the batches in software.
On a loaded Zen 5 guest, a541ae8 relayed 4.1, 2.7 and 4.0 there, and this version 4.2, 3.5 and 4.7.
Four cores on links of 12 Gbit/s relayed only 3.0, 3.2 and 5.9, with about one core busy. The fork-join lanes were no better: 1.8, 1.2 and 2.7 against 2.5, 2.7 and 2.6 on the loaded guest.
The router's one core for each direction was 94% busy at 5.9, so it probably overflows and the source backs off. I did not trace that.

The UDP tests and a relay under load ran with ThreadSanitizer. A run of 35 million packets crossed a key update without a rejected packet.

## What gained nothing

Two relays shared one Zen 5 core, which shows differences of about 2%. Two to four pairs each.

| Change | Cost |
| --- | --- |
| Reuse the batches' vectors instead of freeing them | -3 to 0% |
| Four batches for each receive call; for each send job | 0 to +1%; 0% |
| Steps of 32 batches instead of 512 | +9 to +18% |
| Prefetch only symbols that are not adjacent; only five lines; every second line into L2 | +3 to +7%; +14%; +8% |

I suspected that fragmented blocks and misaligned page fragments slowed the kernel's copies. A batch of 44 packets has only 3 to 7 pieces, and neither 6 pieces nor any alignment changed a copy by more than 5%.

## The roofline that remains

CPU s/GB on one Zen 3 core. The limit is a loop of only `sendmsg`, `recv` and two MACs, for 1.05 packets a symbol.

| Part | Relay | Limit |
| --- | --- | --- |
| The kernel's two copies | 0.23 | 0.22 for both rows |
| Other kernel work | 0.15 | |
| Two MACs | 0.20 | 0.17 |
| Protocol, mixtures, allocation and waiting for symbols | 0.20 | |
| Sum | 0.78 | 0.39 |

One core is at twice the limit. The loop's datagrams stay in one core's cache, whereas a relay's come from another core and go to another. Twice a541ae8 is 0.68, so half of the protocol's cost would have to go, and no function of it has over 2.7%.
Four times a541ae8 on four cores is 0.55, which is less than the kernel and the MACs take today. **That needs a path without the kernel's copies.**

## What remains

1. Measure on a real network card, with `MSG_ZEROCOPY` and then AF_XDP. Loopback copies in any case. Only the study's lanes could spread one link over several receive queues there.
2. Four busy cores cost 1.4 times as much for a byte as one. Shards paid 1.1 times with the slower MAC, so part of that is the machine's. Profile it with hardware counters, which these guests lack.
3. A saturated relay fills its credit with a standing queue. [Less credit](packet-lanes-review.md#less-credit-for-a-saturated-relay) would save two thirds of its memory, and at most a tenth of its time.
4. Find why a source stays so far below the rate of the router of `veth_rate.sh` once it has overloaded it.
5. For lightly loaded satellites, see [the cost of a hop](hop-cost.md).
