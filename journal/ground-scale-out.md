# Scaling the ground out

## The question, written before the runs

Do 4 and 16 ground machines, each with its own store and fed directly by stations, reach 85% of 4 and 16 times the goodput of one, and do
the others keep 85% while one machine is down? One machine cannot answer it, because its ground nodes share cores, a disk and a loopback device.

I expect two limits. Stations choose a ground node by a hash and not by load, so some nodes get twice the mean. And a file's store follows from
its ID, so all but one in N bytes cross the network a second time.

## Method

`benchmarks/store/ground_scaling.py` runs on 2N virtual machines with 8 cores. N hold a ground node and a MinIO on a RAM disk. Each of the others has two
stations and two backlogged satellites. From second 20 to 45, one ground node is killed and its MinIO is suspended. A single machine has no outage.

The machines' tunnels are slower than a ground node. Paced UDP datagrams of 59,000 bytes reached 0.5, 0.9, 1.2 and 1.5 Gbit/s on four pairs. Offered 2 Gbit/s,
one ground machine decoded 0.56, 0.69 and 1.37 on the last three, with at most 3 cores busy. Four decoded 2.61 together, and 2.25 in the outage, while 15% of the backhaul's packets were lost.
So the runs below offer 0.4 Gbit/s for each machine, which the slowest pair carries.

## Result

Commit 0859a0f, in Gbit/s. Every file was acknowledged, and promises 1, 2, 3 and 5 held.

| Machines | Runs | Decoded, seconds 5 to 20 | Of N times 0.38 | Decoded in the outage | Of N times 0.38 | Released in seconds 20 to 45 | Last receipt, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 4 | 0.35 to 0.38 | | | | 0.18 to 0.25 | 53 to 55 |
| 4 | 3 | 1.51 | 99% | 1.47 to 1.48 | 97% | 0.56, 0.74, 0.83 | 59 to 69 |
| 16 | 1 | 6.06 | 100% | 5.91 | 97% | 2.23 | 58 |

- **Decoding meets the target at this rate,** and the worst 5 s had 88%. It includes the segments that wait in memory for the stopped store.
- **Releases miss it at 16 machines.** In the outage they reach 71% of what 15 single machines release, against 89 to 132% with four machines. A release counts a whole
  file, and one satellite in two spends half its link on a file that ends after the outage, so the figure is noisy. The cause was not traced.
- **No machine was saturated,** so the hash's imbalance is untested, and the manual's sizing is an extrapolation. The simulator cannot replace that run: with
  `store_rate_mbps = 4000`, a ground node still decoded the 4.7 Gbit/s of its links.
- **A byte costs more with more machines.** A ground machine used about 1.0 cores alone, 1.6 as one of 4 and 2.1 as one of 16, including its tunnels, which carry the
  second crossing. The ground nodes took 4.0, 6.4, 8.8 CPU s/GB, and one took 3.7 at 1.37 Gbit/s.

A run of 16 machines at 2 Gbit/s each gave no result, because four hosts were still ending the previous run.

At a real rate, a silent store stalls the others once. A node holds 512 MiB of decoded segments, which one store in five fills in 4 s at 5 Gbit/s, and the monitor needs
about 16 s to declare it failed. That is derived, and the manual states it.

**Two defects of the harness.** `run_host.sh` kept an earlier run's addresses in `/etc/hosts`. And my script ended MinIO at a fixed time, during the checker's download of
a late file. The checker reported a violation of promise 1, two seconds later, when the next run's empty store had replaced it. The script now waits for MinIO's clients, and no report recurred.

## Why a loaded store was declared down

In 1357db8, a node probed a store when no job had finished for 1 s, and counted a probe that took over 2 s as failed. On a network with 22% loss, two lost SYN
packets take 3 s. Successful uploads did not count against that verdict, and each suspicion probed all other stores, which added load.
Since 963499b, any successful write shows that a store is alive, probes overlap, and only 12 s or more without any success is a failure on S3.
`SlowStoreThatBlocksNoOtherIsNotDown` tests it. The runs in the table logged one `store_down`, in a run with an outage.

## Why a decoded striped file waited 49 s

A node drops the decoded segments of a store that it considers failed, and defers that store's files. Only one probe ran at a time, and only its success ended the state. So a probe on
one stuck connection, with 20 s for each try, kept a working store failed. A striped file needs the segments of every ground node, so one such node in 64
held up the whole file, and the dropped segments had to be sent again. `OneHungProbeDelaysNoFile` reproduces the mechanism, which the same commit removed. That it caused
this particular wait is an inference from the run's `store_down` and `deferred_segments` events.

## S3 against 1357db8

`store_targets.py`, alternately. At 1a1a3d0, on 8 cores, it showed two regressions of [the file's hash](byte-cost.md):

| Files | 1357db8 | 1a1a3d0 | Cause |
| --- | --- | --- | --- |
| 80 of 50 MB | 4.9 to 5.2 Gbit/s, 19 requests a file | 3.2 to 3.7, 59 | Hash steps were keyed by segment alone. Files with an equal segment overwrote each other's, and were read back |
| 12 of 500 MB | 3.9 to 4.2, 80 | 2.9 to 3.0, 165 | The same |
| One of 4 GB | 1.1 requests for 8 MiB | 2.2 | A record for each step. A node that gets nearly all segments now writes one for 16 |

After the fixes, at 507deaf, on 32 cores:

| Files | 1357db8 | Now | Requests a file: before, now |
| --- | --- | --- | --- |
| One of 1 kB, s | 0.30, 0.30, 0.30 | 0.29, 0.30, 0.30 | 9, 9 |
| 20,000 of 1 kB, a second | 2,825, 2,797, 2,786 | 2,776, 2,768, 2,760 | 3.02, 3.02 |
| 2,000 of 1 MB, a second | 714, 766, 718 | 720, 724, 714 | 3.07, 3.08 |
| 80 of 50 MB, Gbit/s | 10.0, 10.0, 10.2 | **8.9, 8.9,** 10.2 | 18.8, 19.1 |
| 12 of 500 MB, Gbit/s | 11.6, 11.9, 11.6 | 11.8, **9.3, 10.4** | 76, 76 |
| One of 4 GB, Gbit/s | 10.3, 10.4, 10.4 | 10.1, 10.3, **9.3** | 521, **572** |

**Five of the nine runs with large files are still 10 to 20% slower.** In the four with several files, the extra time passed before the last byte arrived, and the ground node used less memory and
no more CPU time than before. That points to the links and not the store, perhaps to the congestion controller. It was not traced.
