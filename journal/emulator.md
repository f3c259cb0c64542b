# The emulator and its checker

Unless stated, the figures come from an 8-core machine that other builds kept at a load of 15 to 40, so CPU times are
more reliable than rates.

## Problem

One command must run 643 real processes, play their clients and tenants, and judge five promises from outside. The
design study estimated 5-7 cores and 9-34 GB of disk for the nodes at scale 0.02, so the launcher must cost little, and
it must notice when a run measures the machine instead of the protocol.

## Seeing a release before its acknowledgement

| Option | Result |
| --- | --- |
| Scan the store periodically | Not built. It adds up to one period to every latency, and cannot order a release and its receipt |
| Take the ground nodes' own events | Not built. The checker would trust the code that it judges |
| inotify on each tenant's directory | Chosen. The kernel queues the event inside the rename. The launcher drains the queue before it reads the clock for an acknowledgement, so the check needs no tolerance |

S3 has no such event. There the object is read after the acknowledgement and the time comes from the ledger record, which
is a weaker check of promise 1.

A status query proves only that a satellite lists a file. So each run ends with SIGKILL, and the launcher compares every
unacknowledged file in the spools with the generator's output.

## Launcher cost

One thread owns all state; blocking API calls and hashing run on workers. Contents are SplitMix64 outputs, which can be
generated at any offset: 29 GB/s with AVX-512, under 1% of the launcher's profile.

| Workload | Launcher CPU | Where it goes |
| --- | --- | --- |
| 40 files of 50 MB | 2.2 s/GB | 61% SHA-256, once as the client and once as the tenant. 10 Gbit/s would need about 2.7 cores |
| 10,000 files of 1 kB, ext4, recursive removal | 0.86 and 1.10 ms a file | 52% in `unlink`. The removal first tried the release's directory, which locks the tenant's directory |
| The same, `unlink` of the file and one `rmdir` | 0.52 and 0.59 ms a file | Alternated with the previous row |
| The same on tmpfs | 0.25 ms a file | |

Wrong guesses:

- Page-aligned read buffers saved nothing, because the file layer copies through its own. They were removed.
- A report from each node every second was 30% of the CPU samples of an idle 71-node run. The interval is now 5 s there.
- With equal priorities on a saturated machine, the launcher fell up to 20 s behind its schedule and had 2,025 of 6,093
  files accepted. With satellites and stations at nice +10 it had 4,164 by the end of the schedule. That is one run each,
  under different outside load.

## Ports and paths

A range of ports can collide between concurrent runs, and a killed node's port can be taken before it restarts. So each
node has its own address in 127/8, all use one port, and the launcher holds that port on 127.0.0.1. API sockets are
reached through `/proc/self/cwd` and `/proc/self/fd`. A short temporary directory would also avoid the 107-byte limit,
but would remain after a crash.

## Detecting CPU starvation

Machine utilization misses cgroup quotas and a single overloaded node. Late timers are the symptom itself.

| Run | Timers more than one poll interval late | Efficiency |
| --- | --- | --- |
| 71 processes, scale 0.01, 15 s | 0.5% | 0.943; the simulator gives 0.945 for the whole scenario |
| 643 processes, scale 0.01, 20 s, on 3.3 cores | 57% | 0.598 |

The threshold of 10% lies between these two. The region between them has not been measured.

## Switches

`--keep-files` allows inspection, but the store then grows with the run, and a second release of a file that is still
there cannot appear. `--keep-running` has no end to score. Both are off by default.

## Several hosts

Launchers share a CA, a start time and a deterministic placement, and nothing else. Fraction of link time that crosses
hosts, with 600 satellites:

| Hosts | Greedy graph growing | Slices of `nodes.csv` in orbit order | Random (expected) |
| --- | --- | --- | --- |
| 2 | 0.071 | 0.066 | 0.50 |
| 4 | 0.138 | 0.126 | 0.75 |
| 8 | 0.217 | 0.230 | 0.88 |
| 16 | 0.292 | 0.404 | 0.94 |

Slices are slightly better for few hosts, but only if the file lists satellites plane by plane, which catalogue numbers do
not. Graph growing does not depend on the order. METIS was not tried, because it would become a dependency of the flight
binary. No option balances traffic: the host with the imaging region does more work.

The first S3 observer opened the store at start-up, and failed whenever another host's ground node had not created it yet.
It now opens the store on first use.

## Scoring

Seconds are independent once the demands are known, so they are scored in parallel. With nothing decoded, so that every
flow stays backlogged, scoring takes 1.3 CPU s for 600 satellites and 150 s, and 25 CPU s for 6,000 satellites and 70 s.

## Behavior in detail

These rules hold in 0.4.0. The manual has only their summary.

**Your own files in the checker.** The checker's account includes your files. It does not check submissions while your changed
quotas apply, or refusals during your upload of undeclared size.

**Refusals in the checker.** A refusal violates promise 5 if, by the checker's own account, there was space and no file of higher priority waited.
So does an acceptance beyond the [limits](../docs/durability.md#admission), counting only files that the spool has certainly held.
