# Coding modes and mixtures ahead of feedback

## Problem

Links lose 1-10% of their packets, and a path has four to nine hops. Loss can be repaired from the source or on each
link, with mixtures or retransmissions, and before or after feedback.

The design study, on five hops at 5% loss: goodput 0.79 for end-to-end coding and 1.00 for both link schemes; 1 MB took
125 ms with either reactive scheme and 56 ms with proactive mixtures; sending those always cut goodput to 0.90.

## In the mesh

`simulate --no-payload --scale 0.02` at commit 29a4f4a. `small` is saturated (medians of seeds 1-3). `steady` is lightly
loaded (600 satellites, seed 1, `--duration 25 --drain 10`). Delays are small-file p50 / p99 in seconds. "Packets" are
data packets for each symbol and hop. The last two rows changed a constant in `link_session.cpp`.

| Variant | `small`: efficiency | Delay | Packets | `steady`: delay | Packets |
| --- | --- | --- | --- | --- | --- |
| `recode`, proactive on spare capacity (default) | 0.950 | 0.225 / 2.05 | 1.089 | 0.164 / 0.60 | 1.108 |
| `none` | 0.950 | 0.251 / 1.86 | 1.059 | 0.191 / 0.47 | 1.058 |
| `end-to-end` | 0.830 | 0.301 / 10.6 | 1.000 | 0.552 / 17.0 | 1.000 |
| `recode`, never proactive | 0.950 | 0.257 / 2.14 | 1.059 | 0.183 / 0.47 | 1.058 |
| `recode`, always proactive | 0.924 | 0.215 / 1.76 | 1.098 | not run | |

Repair on the link is what matters: with `end-to-end`, 13-19% of the packets that reach the ground are redundant.
**Retransmission has the same goodput as recoding.** Recoding cuts the median delay by 10-14%, for 3-5% more packets on
links that have room. The study's factor of two did not appear: at this scale, queueing, link time and the 10 ms poll
outweigh repair rounds. The p99 gained nothing, and was worse in the one `steady` run.

## On one link at full rate

`link_benchmarks --benchmark_filter=burst_delay`: 1 MB over an idle 1 Gbit/s link, 5% loss, 20 ms round trip; the
minimum is 19 ms. Cells are p50 / p99 in ms, and packets for each symbol.

| Variant | Independent loss | 20 ms fades |
| --- | --- | --- |
| Retransmission | 66 / 179, 1.05 | 20 / 142, 1.06 |
| Mixtures after feedback | 66 / 154, 1.05 | 20 / 142, 1.06 |
| Ahead of feedback: mean + 1 standard deviation (bulk) | 39 / 137, 1.08 | 20 / 142, 1.06 |
| Mean + 2.5 standard deviations (express) | 21 / 44, 1.13 | 20 / 142, 1.06 |
| The same, sized from mean loss (first version) | 21 / 44, 1.13 | 21 / 165, 1.20 |

Here the gain is a factor of three, but only for independent loss. A fade removes whole handoffs with their mixtures, so
the first version spent 13% more packets for nothing. The margin is now sized from loss events, and a fade counts once.

Links to ground nodes send no proactive mixtures: a backhaul loses packets only when overloaded. Ranks also need less
feedback than lists of rows (`link-feedback.md`).
