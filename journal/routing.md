# Bargaining against fewest-hops routing

The design model predicted 1.2-2.4x the goodput of ECMP, and 5.6-7.6x for a few huge files, for twice the hops.

The baselines use the same links, credits, end-to-end repair and file order. `ecmp` sends each handoff to the least loaded
neighbour that is closer to a station, which adapts better than hashing flows would. `shortest-path` uses one such
neighbour. Both have FIFO relays, windows sized from link capacity, and no express class.

The figures are in docs/performance.md, and match the model: 1.4-2.2x, and 5.7x.

- **Why ECMP loses.** 80% of the files start in one region. Fewest-hops routing fills the stations nearest to it and
  leaves half of the downlink capacity idle.
- **Why `policies` gains least.** At 60 Gbit/s of arrivals, even the quiet regions nearly fill their own stations. ECMP
  reaches 0.68 of the bound there, so no routing can be more than 1.4x better.
- **What it costs.** 6.7-9.9 hops against 3.2-4.5, and so twice the relay work per byte. A satellite sends 2.6 kB/s of
  control messages against about 1 B/s.

Both baselines stay behind `--routing`.
