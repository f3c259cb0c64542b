# Rounds: domain size, round period and control delay

## Problem

The design model applied each plan 0.1 s after it sampled the demand, and exchanged border values without delay. A real
domain is two rings of 30 satellites: its center is 14 hops from its edge, and the lowest ID 14-27. With 6,000 satellites the
parts are chains of up to 51 hops. A hop takes about 15 ms with the poll interval, so a plan is about 0.55 s old when it arrives.

Three tools gave the figures here and in [border-coupling.md](border-coupling.md), [demand-estimate.md](demand-estimate.md) and
[tenant-compensation.md](tenant-compensation.md): the design *model* (chunks, no headers); a *harness*, which was that model's
data plane under real controllers with delayed messages; and `crossflow simulate --no-payload`. The first two were scratch
tools and are not in the repository. Pairs are efficiency / worst share ratio. Each figure is one run, on seed 1 unless stated,
so differences under about 0.01 in a ratio or 0.5 s in a p99 are noise.

## Control delay

| `narrow_mesh` | Result |
| --- | --- |
| Model, 2 MB chunks, ideal delays | 0.965 / 0.882 |
| The same with real delays (plan 0.55 s, border 0.5 s, sums 0.8 s) | 0.947 / 0.863 |
| Harness, 0.7 MB chunks: real messages, with the local correction | 0.979 / 0.933 |

The chunk sizes differ, so the last row is not the local correction's gain alone; that was not measured. The correction exists
because it removes a code path: a plan is a set of boundary prices, every satellite always solves its one-node problem, and
"no plan" only means that the prices come from the neighbors.

Flooding was not built. It would send each report over all 90 links of a domain, where the tree uses 7 on average, and only the
coordinator reads it. Reports carry prices, so a successor needs no database to start warm.

## Domain size (harness)

| Satellites in a domain | `narrow_mesh` | `steady` medium p50, s | Hops on `steady` | Busiest node on `narrow_mesh`, control kB/s |
| --- | --- | --- | --- | --- |
| 1 | 0.969 / 0.912 | 5.4 | 10.8 | 1.3 |
| 10 | 0.970 / 0.903 | 3.9 | 10.9 | 3.1 |
| 60 | 0.979 / 0.933 | 3.3 | 9.3 | 7.9 |
| 600 | 0.984 / 0.953 | 2.6 | 6.7 | 65 |

Wrong guess: that satellites bargaining alone would win, because they have no round trip to a coordinator. Larger domains are
better on everything except the coordinator's load. The whole fleet is only 17 hops across, so one domain has no more delay than
ten. Compact domains would be better than pairs of rings.

## Round period

| Simulate at scale 0.02 | `narrow_mesh` | `steady` medium p50 / p99, s | CPU s for `steady` |
| --- | --- | --- | --- |
| 100 ms | 0.930 / 0.874 | 1.7 / 4.7 | 174 |
| 200 ms | 0.928 / 0.876 | 1.9 / 5.0 | 150 |
| 500 ms | 0.917 / 0.859 | 2.3 / 6.1 | 128 |

200 ms stays the default. Shorten it where latency on a lightly loaded mesh matters more than CPU.

## Solver

The model's link law was smooth, with an extra unknown at the middle of each border link. A piecewise linear law in series with the
ADMM penalty is again piecewise linear, so that unknown disappears, a 60-satellite problem has 60 unknowns, not 115, and a
one-node problem is scalar. The feared slow convergence at the corners did not occur: a round takes 4 Newton steps in a run, and 8
in the benchmark, which redraws every demand each round (0.28 ms, p99 0.44 ms, parsing included).

## Counting to infinity

A fixed hold-down failed its test. On a torus a stale route circled a ring ahead of its retraction, and had reached 56 hops after
1.5 s. Doubling a repeated hold-down ends that, because the hold-down soon outlasts a lap. Sequence numbers from the root would also
work, but need periodic messages on an idle mesh.
