# What a hop costs a lightly loaded satellite

## Problem

Satellites of the full-size run spend 3.6 CPU s/GB for each hop, against a target of 1.5, although a saturated relay spends 0.9. `hop_cost.py` reproduces that with 80 satellites. **The target is missed.**

## Where the time goes

I logged the thread's CPU time for each step of every satellite, on a shared Zen 5 guest, in a run that cost 3.3 s/GB.

| Step | Of the steps | Of the CPU time | Microseconds |
| --- | --- | --- | --- |
| Receives and sends data: 64 packets in, and 70 out in 2.7 batches | 36% | 59% | 200 |
| Only sends data | 7% | 10% | 170 |
| Receives a control packet, and sends one | 9% | 10% | 134 |
| Only receives one | 14% | 8% | 70 |
| Only sends one | 7% | 5% | 88 |
| Polls nothing, mostly because an emulated datagram arrived before its time | 23% | 6% | 32 |

A linear fit gives a poll **71 us, plus 29 us for each batch that it sends, plus 0.8 us for each relayed packet.** So the bytes cost only 0.55 s/GB, and the rest is the price of waking with cold caches, in a virtual machine.
A satellite without any data wakes 150 to 310 times a second for the rounds, and takes 1 to 2% of a core.

| Part | Percent of the samples |
| --- | --- |
| The kernel, of which 13 switch tasks or wake the receiver | 34 |
| The sources' reading and encryption, and the rounds | 14 |
| MACs | 10 |
| Allocation and ordered maps | 6 |
| The emulated network's own code | 4 |
| The link layer, in ten classes | 11 |
| All other code; no class has 1% | 21 |

**With no protocol at all, the first three rows would cost 1.7 s/GB** of that guest's usual 2.9.

## Options

| Option | Gain | Verdict |
| --- | --- | --- |
| [A faster MAC without AVX-512](packet-mac.md) | 3.16, 3.52 and 3.89 s/GB before, and 3.02, 3.23 and 3.25 after, alternating on an idle Zen 3 guest | Kept |
| An emulated node ignores its socket if it wakes within the shortest link's delay anyway | About 2%, estimated from the log | Not built. It improves only the measurement, and can deliver a datagram late |
| Send a delayed acknowledgement in an earlier step | About 2%, likewise | Not built |
| Poll the fleet agent only after its own events | At most 2%, from the profile | Not built. A missed event would delay a command |
| Steps of 6 ms instead of 3 for data | About 19%, from the fit | Not built. It doubles the bursts and the terminal's queue, and [polls of 5 ms](late-polls.md) cost shares |

I expected the fleet agent and the forwarder, which run at every poll, to be a large part. Together they have under 4%.

## What remains

1. The target needs about a quarter of the steps and batches. Control messages would then need their own packet type and socket, so that only they wake a node at once. Small files would still wait longer at each hop.
2. A flight computer runs one node on its own cores, so its caches stay warm. Measure a step there before trading latency for this figure.
