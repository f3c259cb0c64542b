# The largest and fastest fleets

Single runs of seed 45, with `simulate --no-payload` on 8-core virtual machines. The commit is 1a1a3d0, or for a row marked *, a draft of 4fac55f.

| Scenario | Options | Efficiency | Share ratio | CPU minutes |
| --- | --- | --- | --- | --- |
| `saturated` | `--scale 0.1` | 0.948 | 0.899 | 11 |
| `giant` | `--scale 0.01 --drain 0` | **0.910** | **0.529** | 98 |
| `tenfold_steady` * | `--duration 62 --drain 10` | 0.932, at 159 Gbit/s | No backlog | 87 |
| The same with buffers of 128 MiB | | **0.553**, at 158 Gbit/s | No backlog | 91 |
| `tenfold_saturated` * | `--duration 61 --drain 0` | 0.941, at 350 Gbit/s | 0.925 | 146 |
| The same with buffers of 128 MiB | `--duration 62 --drain 0` | **0.489**, at 181 Gbit/s | **0.468** | 81 |
| `degraded_small_buffers` | `--drain 0` | **0.254** | **0.156** | 38 |
| The same * | `--duration 62 --drain 0` | **0.281** | **0.229** | 23 |

The tenfold scenarios have buffers of 469 MB, which is a node's default for their ports.

## 6,000 satellites

The busiest satellite spends 0.75 of a core on control, and the mean one 0.015. A solution takes 0.34 s in the median and 0.91 s at the 99th percentile.
The simulator charges no time for it, so real rounds would be longer. A satellite sends 342 kB/s of control messages, and at most 405, on all of its links together.
That is 0.13% of one real crosslink, but 13% at this scale.

In the worst window, each of the tenant's files is worth 1.5 to 3 s of its share, and its first bytes arrive after 1 to 3 s.

## Small buffers

The cause below was a wrong guess too. [The ground nodes' credit](bugs/bug-514-small-buffers.md) limited these runs.

**Wrong guess:** a limit for each link models a relay's memory. The rounds offer each of a relay's four links what its whole buffer can keep in flight.
With 8 MiB on 150 satellites they grant 1.3 GB/s, of which 0.95 arrive. The missing constraint is a capacity for each satellite; it was not built.
The bound ignores memory too, and how much of the gap is physical was not computed.

| 25 s of `quarter_degraded` at scale 1, with 8 MiB | Efficiency |
| --- | --- |
| Unchanged | 0.617 |
| A link may fill 45%, 30% or 20% of the buffer, not 75% | 0.646, 0.626, 0.604 |
| An idle port has the weight of 15% of the traffic | 0.649 |
| **Withdrawn credit is free after four hold times, not 1 s** | 0.666 |
| After two | 0.674 |
| Two, 45% and 10% together | 0.712 |

The other two were not taken, because they take memory from a relay with one fast path.
