# Link feedback and framing

## Problem

Framing must fit 64 bytes, and feedback about a 1 Gbit/s downlink (85,000 packets a second) must fit a lossy 256 kbit/s
uplink with room for messages. The simulator moves hundreds of millions of packets, so state for each packet is costly.

## Framing

| Option | Figures |
| --- | --- |
| Forward mixtures undecoded, with a dense vector (design study) | 6.2% header, and 64 bytes of every packet reserved; handoffs shrink to 10 symbols by hop 5; 126 ms for 1 MB over five hops |
| Solve each handoff on arrival (design study) | No vector; handoffs keep 63 symbols; 210 ms without proactive mixtures |
| Vectors once, in a handoff descriptor | Not built: it needs its own reliable delivery and keeps the fragmentation |

Chosen: solve on arrival. The header has 38 bytes of fields, 5 of prefix and 16 of tag. Mixtures ahead of feedback
recover the delay where it matters (`coding-modes.md`).

## Feedback

| Option | Cost at 1 Gbit/s |
| --- | --- |
| One bit a packet, repeated until acknowledged (design study) | 250 kbit/s at 5 ms and 110 at 20 ms; goodput 0.94 at 50 ms; a sender record for each packet |
| Three bytes a handoff (design study) | 2.2 times the bitmap |
| A snapshot with one byte for each incomplete handoff, and runs for the rest (built) | Below |

A snapshot needs no acknowledgement, and a dependent mixture needs no special case: the rank does not rise. The sender
keeps one record for each burst and each handoff.

`link_benchmarks --benchmark_filter=saturated`: 5% loss, 20 ms round trip, fraction of the deliverable packets that were
useful. Feedback is limited to 35% of the uplink and used 86-90 kbit/s in every cell.

| 1 Gbit/s over 256 kbit/s | Handoff of 8 | 16 | 64 |
| --- | --- | --- | --- |
| Ranks (`recode`) | 1.00 | 1.00 | 1.00 |
| Row masks of 8 bytes (`none`, first version) | 0.30 | 0.36 | 0.80 |
| Row masks without their zero bytes (`none`) | 0.81 | 0.94 | 1.00 |

On a full 2.5 Gbit/s crosslink, feedback is 321 kbit/s, or 0.013%.

The study expected coding to gain only delay. It also gains on a narrow uplink, because a count is smaller than a list.

## What a rank does not say

It does not say which rows arrived, so after a link failure the sender would forward delivered rows again. The eight
oldest incomplete handoffs therefore carry their mask as well. With four, a 20 Mbit/s link at 10% loss duplicated up to
142 symbols in a failure; with eight it is under 100, mostly rows whose report was in flight.

## Liveness

Silence is judged by feedback that reports a new packet, not by any received packet, so a one-way link fails at both
ends. At a 10 ms poll interval and a 20 ms round trip, a link that fails by surprise stops taking handoffs after 360 ms,
has received 0.4 s of its rate, and returns its rows after 1.84 s. In 1,000 s at 10% loss in both directions, 20 ms
fades caused no silence; 200 ms fades caused 188 silences, no failure, and an efficiency of 0.98.

What failed: after a 10 s pause, a node took the feedback that had waited in its socket as current, derived a round trip
of seconds from it, and kept a dead session. Progress is now dated by arrival, and processing delay counts up to 100 ms.
