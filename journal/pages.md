# The report and the operations page

## Who serves the operations page

Commands need the operator's key, which a ground node must not hold.

| Option | Result |
| --- | --- |
| A listener in the ground node that also signs | Puts the key on a host that parses the whole fleet's traffic |
| A listener in the ground node, and signing in the browser with WebCrypto | The ground node serves the script that reads the key, so it could still steal it. It also needs a second encoder of commands |
| A separate client of the node's socket (chosen) | Runs read-only on the ground node, or with the key on a workstation. The daemon gains no listener and no setting |

Only the last was built. The token is a header from `sessionStorage`, not a cookie: a cookie for 127.0.0.1 goes to every port
there, and needs a second defense against cross-site requests. The `Host` check also protects the live report, which has no
token and now shows users' file names.

## 6,000 satellites

`/v1/fleet/nodes?details=true` has the links, but is 27.6 MB at this size, so `/v1/fleet/links` gives four
numbers for each link. Tables create elements only for their visible rows. Telemetry has no positions, and names need not
follow the topology, so the mesh is a forest of shortest paths with a row for each distance.

With synthetic telemetry (4 links, 30 tenants and 40 listed transfers on each satellite; g++ -O2, CPU time):

| Response | Size | Encoding |
| --- | --- | --- |
| `nodes?details=true`, not used | 27.6 MB | 84 ms |
| `nodes` | 2.2 MB | 10 ms |
| `links` | 0.86 MB | 7 ms |
| `tenants` | 7 kB | 37 ms |
| `transfers?limit=200` | 61 kB | 9 ms |

On the responses of `tests/system/synthetic_fleet.py`, one refresh takes 0.19 CPU seconds of the main thread of a Chromium
without a GPU, and 0.06 with 600 satellites. No real fleet of either size has served the page.

## Wrong guesses in the report

- **A station's backhaul use can be inferred from its downlinks.** In an ECMP run with a 5 Mbit/s backhaul, all four stations
  showed "Idle" at 100 s while the fleet delivered 18 Mbit/s from their queues. The record now has `backhaul.csv`.
- **Any record's windows can be scored again.** A record of 0.1.0, whose rule differs, showed 109.8% as the lowest share above
  a tenant with 85.7%. A record without `reachable_demand_bytes` now shows only the window that its summary names.
- **A link's rate and capacity in telemetry are comparable.** The page showed "16 of 14.6 Mbit/s", because only the capacity is
  net of loss and framing. The rate is now net of loss and limited to the capacity; below that limit it still includes about 4% of framing.
- **A CSS grid prints.** Chromium left the first page nearly empty and separated charts from their headings, so printing uses block layout.

## Smaller decisions

- Users' files could have become further scenario rows, which would reuse the scorer. But a paused file would then violate
  promise 4, so they have their own tables and are only counted.
- The live server holds each refresh for 2 s, so that a request is nearly always waiting when the run ends. With a page open,
  `emulate` exited 0.3 s after Ctrl-C and the page had the verdict. A page closed just before the end delays the exit by up to 5 s.
- A growing run merges its frames in pairs. The page keeps the data of a selected frame, because no index into the new frames shows the same interval.

## A user's files in a scored run

A user's file took downlink capacity that the oracle still gave to the scenario's tenants, so promise 4 failed falsely.

| Option | Result |
| --- | --- |
| Do not check promise 4 once a user has sent a file | Hides a real starvation |
| Count the file's backlog as demand | A paused file violates the promise |
| Count its decoded bytes as a demand that was met (chosen) | The other tenants' shares fall to the bargained ones, and no further |

The bytes count only in seconds in which a scenario's file has demand, because their own efficiency is 1 by construction.
Promise 5 has no such repair: an upload holds spool space before the satellite lists it, and an aborted one is never listed. So
`--keep-running` leaves refusals for lack of space unchecked, and says so.

## Causes and warnings

- **A dead satellite seemed to send,** because the sample that spanned its outage was spread evenly over it. Rows are now cut at outages.
- **A slow store** cannot be recognized by the withheld credit alone: a small run never reaches the 256 MiB limit. The delay of its
  queue alone misses a fast store that limits a large fleet. The rule uses both.
- **A full quota** cannot be recognized by a percentage alone: files of half the spool are refused at 50%. A timeout after a refusal
  would clear the warning while nothing fits. The spool keeps each tenant's last refused size until it would fit.
- **Conflicts** had only a counter, which is 0 after a restart and never falls. The page needs a gauge, and telemetry lists those files first.
- **A name that telemetry omits** is searched on the satellites, in the files that occupy the spool. An answer is limited to 2 kB,
  because every satellite may match. With 50,000 spooled files, one search took 27 ms of CPU time on the node's thread (mean of 5, on a
  loaded machine), and an open page repeats it every 5 s. A satellite makes about 1,700 files a day, so there is no index.

## Delivered bytes and latency

The page showed sent bytes, and the latency of the files that telemetry listed. Histograms in telemetry would cover every file, but would miss a
satellite that is cut off, and differ from the bill. The page now reads the totals of `usage` through its ground node, and the sampled latency is removed.
