# Generation size, handoff size and MTU

## Problem

Large units cost less CPU, feedback and framing. Small units pass a slow link sooner, because a relay forwards a handoff
only when it is complete. The design study found equal goodput for generations of 16 to 256 symbols, with a proactive
cost of 20, 14, 10, 6 and 5%. It chose 64, which is also the width of the row mask.

## Measurements

`simulate small --no-payload --scale 0.02` at commit 29a4f4a, medians of seeds 1-3. The fixed handoff sizes replaced the
constants in `link_scheduler.cpp`, from which its credit window is also derived. "Packets" are all packets that
satellites send, for each symbol and hop.

| Variant | Efficiency | `min_share_ratio` (worst seed) | Small-file p50 / p99 s | Mean hops | Packets |
| --- | --- | --- | --- | --- | --- |
| Default: generation 64, handoff 40 ms of the pacing rate (8 to 64) | 0.950 | 0.93 (0.89) | 0.225 / 2.05 | 4.3 | 1.18 |
| Handoff 4 | 0.941 | 0.92 (0.91) | 0.220 / 1.74 | 4.1 | 1.22 |
| Handoff 16 | 0.941 | 0.90 (0.86) | 0.226 / 2.21 | 4.3 | 1.17 |
| Handoff 64 | 0.944 | 0.85 (0.85) | 0.248 / 2.04 | 4.8 | 1.14 |
| Generation 16 | 0.950 | 0.92 (0.90) | 0.230 / 1.83 | 4.3 | 1.19 |
| Generation 32 | 0.951 | 0.92 (0.90) | 0.228 / 1.71 | 4.4 | 1.18 |
| MTU 9000 | 0.985 | 0.95 (0.89) | 0.227 / 2.07 | 4.8 | 1.50 |

`link_benchmarks --benchmark_filter=relay`, three runs on a heavily loaded machine:

| Relay at 10 Gbit/s, without sockets | Gbit/s per CPU second | Goodput Gbit/s | Peak MiB |
| --- | --- | --- | --- |
| Handoff 64 | 7.7-10.3 | 8.92 | 106 |
| Handoff 16 | 8.6-10.7 | 9.06 | 76 |
| Handoff 64, MTU 9000 | 12.7-15.6 | 9.05 | 106 |
| Handoff 64, `--coding none` | 8.9-10.5 | 7.20 | 117 |

## Decision

A handoff sized by time beats each fixed size in efficiency. Generation size makes no difference in the mesh, so it stays
at 64, which gives the source and the ground the fewest generations to track. The guess that small handoffs would cost
relay CPU was wrong: fewer of them have a loss, so fewer symbols are read again and they are held for less time.

MTU 9000 gains the 3.6% of framing that it saves, and half as much relay speed again. It needs jumbo frames on every
link of the fleet, so the default is 1500.
