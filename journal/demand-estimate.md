# The demand estimate, and latency on a lightly loaded mesh

Tools and notation: [control-rounds.md](control-rounds.md). [cut-off-regions.md](cut-off-regions.md) continues this entry, and
replaces the 0.3 s rule and the 1 s horizon.

## Problem

With demand = unsent bytes / 1 s, a file's rate decays with its remainder. The last 0.8 GB of a 3 GB file on an idle path took 3.3 s in
place of 0.7 s. And when a source finishes, its plan disappears while its data is still in the relays.

## Options

| Harness, each change alone | `steady` medium p50 / p99, s | `narrow_mesh` |
| --- | --- | --- |
| Base: relays raise their rates to drain their queue in 0.3 s | 3.3 / 8.4 | 0.979 / 0.933 |
| Without that rule | 4.7 / 12.9 | 0.977 / 0.927 |
| Drain in 0.1 s | 2.8 / 7.9 | 0.981 / 0.934 |
| Hold demand at its peak until 0.25 s remains | 2.4 / 5.1 | 0.976 / 0.920 |

| Simulate at scale 0.02, with the hold; each change alone | `steady` medium p50 / p99, s | Hops |
| --- | --- | --- |
| Base | 2.9 / 5.3 | 10.7 |
| Hold until 0.05 s remains | 2.9 / 5.6 | 10.8 |
| Horizon of 0.5 s | 3.0 / 5.2 | 12.5 |
| Ignore planned rates under 1.2% of capacity, not 0.3% | 2.5 / 5.5 | 10.2 |

The product has the 0.3 s rule, the hold and the 1.2% threshold. The hold cost about 0.01 of the share ratio on `narrow_mesh` on two seeds,
so it fades out at high prices. With the forwarder's later changes, `steady` gave 1.9 / 4.9 s.

## What failed

- **Raising a source's planned rates to what it actually sends.** No change in median latency, and `saturated` fell from 0.954 to 0.926.
- **Dropping a node's branches under 20% of its outflow.** `steady` p99 5.9 s against 4.9.
- **Preferring planned links that lead closer to a station**, and **no pacing**: 5.1 s and 6.0 s.
- **Relay queues as claims in the plan.** On OneWeb orbits the medium p99 fell from 8.1 to 6.8 s, but `steady` did not improve, and a
  stronger setting was unstable: queues raised prices, which lengthened paths, and efficiency fell from 0.78 to 0.67.

## An open miss

On OneWeb orbits with the KSAT stations, one satellite without a path makes a tenant count as backlogged although the mesh is not full.
The score counts data in flight as demand, so that tenant's ratio then measures latency: 0.80 needs a mean byte latency of about 1.25 s.
It is about 3 s: 1.2 s at the source, 1.0 s in relay queues, and the rest on 17 hops of links. A plan needs 2-3 s to spread through
the parts of domains between a source and the distant stations. The ratio is 0.69.

| Attempt, cumulative | Ratio | Hops |
| --- | --- | --- |
| Smaller handoffs and peer queues, and a horizon of 0.5 s at low prices | 0.741 | 19.1 |
| Queues as claims | 0.744 | 19.3 |
| Half the cost per hop | 0.750 | 21.8 |
| Rounds of 100 ms | 0.778 | 21.3 |

None reached 0.80, and the first three together cost 40% more hops on `steady`, so none is in the product. Larger, compact domains are the
most promising remaining change.

Cutting 120 satellites off for 60 s has the same effect on a saturated mesh: efficiency stays at 0.95, but small tenants whose backlog
is in that region score 0.53. Their per-second records show two losses. A constant remainder stays undelivered for up to 20 s and counts as
share in every one of them; it is presumably data in the cut-off relays, waiting for end-to-end repair. And for the first 5 s after the
region returns they get under half of their share.
