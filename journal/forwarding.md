# Forwarding

All figures are from `simulate --no-payload --scale 0.02`, one run each, on seed 1 and the first 45-64 s unless stated.
Share ratios move by about 0.02 between builds, so smaller differences mean little. Commit c0b35fb has every variant
below behind environment switches. These runs precede tenant compensation (tenant-compensation.md).

## Starting point

The design model: links paced at 1.3x their plan plus 2% of capacity, windows from the pacing rate, deadline queues, and
an express bucket of 0.5 s of a flow's share. In the model, removing deadlines gave a worst share of 0.30, and removing
pacing raised the medium p99 from 6 to 28 s. Ported to packets:

| Scenario | Efficiency | Share | Latency |
| --- | --- | --- | --- |
| `steady` | | | medium p50 2.6 s, p99 6.0 s |
| `nominal` | 0.945 | 0.951 | small p99 1.5 s |
| `narrow_mesh` | 0.920 | 0.852 | small p99 52 s |
| `saturated` | 0.950 | 0.873 | small p99 over 64 s |

## Changes

| Change | Compared with | Result | Kept |
| --- | --- | --- | --- |
| A downlink is filled first, without pacing or window | start | `steady` p50 2.6 to 2.2 s, p99 6.0 to 5.3 s; `saturated` share 0.873 to 0.831 | Yes |
| Due data at 3x the plan plus 20% of capacity | the above | `steady` p50 1.9 s but p99 7.5 s; `nominal` p50 5.1 to 14.3 s, 3 more hops | No |
| A limit on the neighbour's queue | that variant | `nominal` p50 14.3 to 6.7 s, small p99 3.3 to 0.6 s; `saturated` share 0.817 to 0.874 | Yes |
| Due data not paced at all | the queue limit | `steady` p99 8.4 s, 13.9 hops; `nominal` p50 11.2 s | No |
| Due data at 2x, with a floor only on links toward the ground | the queue limit | `steady` p50 2.1 to 1.8 s with 9.7 hops, not 11.5; `narrow_mesh` 0.919 to 0.913 | Yes, with a floor of 15%, not 50% |
| Squared split weights, small branches pruned | linear weights | 1.3 fewer hops, but 0.006-0.008 less efficiency on `nominal` and `narrow_mesh` | No |
| Later deadlines do not count against a window | without | `small_flood` share 0.840 to 0.915; `saturated` 0.891 to 0.865 | Yes |
| A source stops at 3 s of lead | the closest run without | `saturated` share 0.825 to 0.865, `small_flood` 0.817 to 0.915; other constants differed too | Yes |
| 2 s or 5 s of lead | 3 s | `saturated` share 0.873 and 0.867 against 0.891 | No |
| A lead that decays over 30 s | 12 s | `saturated` 0.825 to 0.768; `small_flood` 0.817 to 0.887 | No |
| Express bucket of 1.5 files, refilled at 0.3 of the share | 0.5 s, 0.1 | small p99 from over 50 s to 4 s on `saturated` and `narrow_mesh`; `small_flood` efficiency about 0.005 lower | Yes |
| Saturated links first | without | No effect that I could separate (`narrow_mesh` 0.917 both ways) | Yes |

**A wrong guess:** that a lightly loaded mesh is slow because of pacing. Without pacing, data reaches the nearest
downlinks at once, queues there and then wanders; a file is as late as its last batch.

**Why admission helps.** The tenant with the most flows got 1.4-1.9x its share. Each of its small flows could always
keep a minimum window in each link, and all of them sat at the cap of the lead, where deadlines no longer order them.

**Path length against fairness.** The variants that added two or more hops were no fairer (a floor of 8% for all relayed
data: 10.3 hops and a share of 0.70 on `small_flood`), and those that pruned hops cost efficiency. Fewest-hops routing
halves the hops and gives up fairness entirely (routing.md).

## The relay buffer

A fixed 45% for unconfirmed handoffs looked harmless, because peak memory was far below the limit. A run with a 20 ms
poll interval showed otherwise: a source that fills four crosslinks was bound by that part while the credit part was
idle. The split now follows recent traffic. `huge_files`, seed 2, as efficiency / share:

| | Fixed split | Dynamic |
| --- | --- | --- |
| Scale 0.02 | 0.927 / 0.864 | 0.944 / 0.883 |
| Scale 0.02, 20 ms polls | 0.774 / 0.697 | 0.930 / 0.860 |
| Scale 0.1, 62 s | 0.873 / 0.813 | 0.923 / 0.873 |

## Behavior in detail

- **Admission.** A source paces each flow at its grant, so a backlog waits in the spool. It sends more only where capacity would be idle.
- **Order.** Express batches go first. The others are ordered by the time at which their file should have left its source, so the end of one
  file overtakes the middle of another. A new file and a tenant with a credit get earlier times.
- **Memory.** A node divides `relay_buffer_bytes` into credit for its links, by their rates and delays. Some credit is only for express
  data, so a neighbor's full queue cannot block a small file. A ground node gives four times as much credit, or up to that much for each station.
- A station assigns each batch to a ground node by rendezvous hashing, so that all stations choose alike. It also compares their delays and write latencies, and
  gives the sources a weight for each. A source rehashes the address of a new stream until a weight accepts it, so a slow node gets little data.
- Ground nodes pass a batch on once to its owner, if its station lacks a link to that node or the link is slow. A station bypasses a node whose data waits for seconds. Satellites use a station that reaches no store only as a last resort.
