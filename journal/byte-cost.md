# The cost of a byte

**Problem.** One file should move at 2.5 times the rate of one quinn connection, eight files at twice that of four, and the three
nodes should take half the CPU time of 1357db8. **All three targets are missed.** Each has its roofline, its profile and its attempts below.

Figures are from 32 idle Zen 3 vCPUs and a RAM disk, with new nodes in each run: one file of 2 GB, or eight of 0.5 GB. Variants of
889643c ran alternately, and each cell lists its runs. `experiments/byte-path-variants.patch` has the variants and the timers.
The *reference* is 889643c with the first five changes of the [CPU time](#cpu-time) table.

## Result

`benchmarks/node/headline_figures.py --cases one_file eight_files`, alternately, after one run of each that is in parentheses. Both have the kept changes
of the CPU time, and 523b6c8 also grows its symbol pools in huge pages. The figures of bf99c57 are from another machine of the same type, without a first run.

| | bf99c57 | 34c3e73 | 523b6c8 | Target |
| --- | --- | --- | --- | --- |
| One file, Gbit/s | 6.9, 7.9, 7.6 | (6.8) 7.8, 8.4, 7.9 | (7.1) 8.2, 8.9, 8.7 | 12.5 |
| Its CPU s/GB | 12.2, 10.8, 11.2 | (10.6) 9.8, 9.4, 9.3 | (10.0) 9.9, 9.6, 9.2 | 6.1 |
| Eight files, Gbit/s | 7.4, 9.1, 7.7 | (4.4) 8.8, 7.0, 8.9 | (9.7) 10.0, 9.6, 9.4 | 22 |
| Their CPU s/GB | 12.1, 10.7, 10.8 | (10.8) 9.7, 9.5, 9.3 | (9.5) 9.2, 9.2, 9.2 | 6.2 |

Machines differ: on one machine, the reference takes only 7% less CPU time than 889643c.

## Profile

A timer around each stage, for eight files on 889643c. A stage is serial if only one thread can be in it.

| Stage | s/GB | If serial, its limit in Gbit/s |
| --- | --- | --- |
| Source: read the input | 0.17 | 47 for each file |
| Both SHA-256 hashes | 0.65 | **12.3** for each file |
| Write the spool | 0.52 | 15 for each file |
| Read the spool into symbols | 0.43 | |
| The node's thread | 0.41 | 20 |
| `sendmmsg` | 0.47 | 17 |
| Cipher, mixing, spinning and the rest | 1.0 | |
| Station: the node's thread, with its part of the packets | 0.6-0.75 | **11-13** |
| `recvmmsg`; `sendmmsg` | 0.18; 0.39 | 44; 21 |
| Cipher, mixing, spinning and the rest | 1.3 | |
| Ground: the node's thread | 0.55 | 15 |
| `recvmmsg` | 0.17 | 47 |
| Solving and both hashes | 1.23 | |
| CRC-64 | 0.13 | |
| Write the store, of which tmpfs admits one writer a file | 0.66 | **12.1** for each file |
| Read-back | 0.44 | |
| Cipher, spinning and the rest | 0.4 | |

Three serial stages end at 12-13 Gbit/s, so removing one gains nothing. The store's writer moves between six workers, which is why no thread
of the ground looked saturated.

## One file

**Roofline.** A file's SHA-256 cannot be split, and takes 0.624 s/GB in cache, alone or paired with the segments' hash: 12.8 Gbit/s. The last
segment and the receipt then need at least 0.1 s, so 2 GB cannot exceed 11.9 Gbit/s. The target is 12.5.

**Profile.** The source accepts the file after 1.35 s, at 93% of that roofline. Of the 1.9 s until the receipt, the ground receives at 10-15 Gbit/s
for 1.1 s. In the first 0.5 s it receives at 0, 2, 2, 5 and 8 Gbit/s, and the store's backlog and the release take the last 0.25 s.

| Attempt, added to the reference | Gbit/s | CPU s/GB | Kept |
| --- | --- | --- | --- |
| 889643c | 8.4, 8.5, 8.0 | 9.9, 9.7, 10.1 | |
| The reference | 8.3, 8.7, 8.9 | 9.4, 9.3, 8.9 | |
| Send from a ring of the intake's last 64 MiB. Loading symbols takes 0.26 s/GB, but reading the input 0.39 instead of 0.26, and the acceptance waits for the link | 8.9, 8.7, 8.5 | 9.1, 9.3, 9.3 | No |
| Gather each segment into a contiguous, recycled buffer while hashing. The serial write takes 0.56 s/GB, but the copy 0.55 | 8.7, 8.7, 9.0 | 9.9, 9.7, 9.8 | No |
| Huge pages for tmpfs files, by `MADV_COLLAPSE`. The serial writes take 0.18 and 0.29 s/GB. It helps only a RAM disk | 8.8, 8.7, 8.6 | 9.0, 9.1, 9.5 | No |
| The intake reads and writes on one thread. The acceptance takes 1.7 s | 8.6, 8.9, 8.5 | 9.1, 8.9, 9.5 | No |
| Intake chunks of 1 MiB instead of 4 | 8.8, 8.5, 8.0 | 9.5, 9.5, 9.5 | No |

**The slow start** is the growth of the symbol pools. While page faults slow it, the station drains its socket for long steps, and sends one burst after each.
The next series ran on a later commit, which has the kept changes.

| Attempt, alone | Gbit/s | Growing a pool to 300 MB on a busy guest that returns free memory to its host, ms | Kept |
| --- | --- | --- | --- |
| Unchanged: small pages, which `khugepaged` merges later | 7.3, 8.4, 8.0, 8.0 | 155-221 | |
| The upper bound: a second file on the same nodes | 8.8, 9.4, 9.0, 9.0 | | |
| Drain at most 4 MB a step instead of 32 | 7.7, 8.2, 8.4, 8.1 | | No |
| Another thread keeps four huge pages ready, for 0.2 s/GB more | 8.3, 9.3, 8.5, 9.1 | 333-508 | No |
| Huge pages at once | 8.6, 9.0, 9.0, 9.5 | 685-1,253 | No |
| Huge pages at once, until they have lost more time than they have saved | 8.2, 8.9, 8.7, against 7.8, 8.4, 7.9 in its own series | 153-201 | Yes |

## Eight files

**Roofline.** Eight intakes finish in 0.7 s, so the hash is no limit. But all files cross one session on each link, whose packets enter the socket in
order: 17 Gbit/s. The target is 22. quinn's four connections have a socket and a proxy each.

**Profile.** The steady rate is 12-13 Gbit/s. The station's node thread is then 85-97% busy, the ground's 75-82%, and the source has no credit.
In one run the store's backlog also grew to 400 MiB, and stopped the links for 0.15 s. The start and the end lose 0.6 s, as for one file.

| Attempt, added to the reference | Gbit/s | CPU s/GB | Kept |
| --- | --- | --- | --- |
| 889643c | 9.2, 9.8, 8.7 | 10.0, 9.7, 9.9 | |
| The reference | 10.1, 9.9 | 9.1, 9.1 | |
| Send two files of a tenant at once, so that the store has two writers | 10.2, 10.2 | 9.1, 9.3 | No: it delays the first file |
| Huge pages for tmpfs files | 9.6, 9.7 | 9.2, 8.9 | No |
| Four times the read-ahead | 9.9, 10.0 | 9.2, 9.1 | No |
| No optional mixtures: 1.11 bytes on the wire for each of the file, instead of 1.18 | 9.6, 9.2, 10.5, 9.7 | 9.1, 9.1, 9.0, 9.1 | Later, for a node that needs packet threads |

In a separate program, four threads wrote one tmpfs file at 13-16 Gbit/s for 0.5-0.6 s/GB with `pwrite`, and the same after `fallocate`. Through
populated mappings they reached 19-21 Gbit/s, but for 1.4-1.5 s/GB.

## CPU time

**Roofline.** The target is 6.1 s/GB. With every input in the cache, two hash passes take 1.25 s/GB, four cipher passes 1.2, mixing and solving 0.2,
and two CRC passes 0.15. The kernel takes 1.1 for two file writes, at least 0.5 for three reads, and 1.2 for the sockets. That is 5.6, and leaves 0.5
for the protocol, the cache misses and the wake-ups of three nodes. Their node threads alone take 1.5. The profile is above.

| Attempt, alone on 889643c | The stage's s/GB | Kept |
| --- | --- | --- |
| An AVX2 field kernel that overlaps its memory reads ([coding-kernel.md](coding-kernel.md#avx2)) | Three cold mixtures: 0.18 to 0.08. All nodes, on a contended host: 10.6, 10.6, 9.9 to 10.3, 10.2, 9.6 | Yes |
| The ground solves and hashes one generation at a time, and prefetches the next during the hash | The ground, on a contended host: 3.89, 3.94, 3.66 to 3.72, 3.66, 3.78. With the kernel above, solving and hashing: 1.19 to 0.96 | Yes |
| A recycled read-back buffer, without page faults | 0.44, 0.43, 0.46 to 0.33, 0.33, 0.32 | Yes |
| `preadv` and `pwritev` on the symbols, without a bounce buffer | Spool read: 0.43 to 0.40. Store write: 0.66 to 0.65 | No |
| The paired hash also takes the blocks that span two symbols | 1.21, 1.23, 1.29 to 1.18, 1.21, 1.18 | No |
| One hash on the ground instead of two | The ground: 3.89, 3.94, 3.66 to 3.83, 3.81, 3.67. On Zen 3 the second hash is free | No |
| libgcrypt 1.10, whose counter mode uses 256-bit VAES | 443 ns a packet in cache, against 405 for intel-ipsec-mb 1.3 and 568 for OpenSSL 3.0 | No |

**Wrong guess:** copies are the cost. The cost is in each first touch of cold memory, and in the kernel's work
for each page, so removing a copy only moved its cache misses to the next stage.

## The file's SHA-256 on the ground

**Problem.** For a file of several segments, the ground signed the manifest's SHA-256 without computing it. Segments arrive in any
order, and those of a striped file on several nodes, so no node sees the file in order.

| Option | Verdict |
| --- | --- |
| Hash the staged file at the commit | Serial: 140 s for 200 GB at 0.70 s/GB, and a download from S3. Kept as the fallback |
| Replace the segments' hashes with chaining values | One pass at each end. But an older ground node rejects every segment, S3 needs each part's SHA-256, and a file that is submitted again after an upgrade gets another manifest hash and so a conflict |
| Add the chaining value to the stream header, as a hint | Chosen. Manifests do not change, and older nodes ignore the field |

A ground node continues the file's hash from the hint, and records the step: the segment, the input and the output. The commit follows the
steps from SHA-256's initial value, and reads each segment whose step is missing or has another input. So it never trusts a hint. A step is
an empty progress record. On S3 that is one more request for each segment, so files of up to 64 segments keep their steps only in memory.

The ground now needs two hashes of each segment. They have the same blocks, so one SHA-NI loop can share the message schedule.

| Intel Xeon guest, input in cache | CPU s/GB |
| --- | --- |
| One hash, OpenSSL | 0.70 |
| Two hashes in one loop; the same in pieces of 1,408 bytes | 1.03; 1.08 |

I expected the second hash to be free. It costs half of the first. One loop would limit a file's intake to 7.8 Gbit/s instead of 11.4, so a
pipelined intake keeps two threads. ARM has no such loop yet.

## Earlier: the profile of 1357db8

1357db8, eight files of 0.4 GB on tmpfs, as parts of all samples, of which the proxies and the harness have a quarter: the kernel's page
allocation in the nodes 14%, workers that spin on tmpfs's inode lock 12%, SHA-256 12%, AES-GCM 3%.

`benchmarks/node/headline_figures.py`, alternately, on 32 vCPUs that other builds were using (load 15). Only large differences count.

| | Gbit/s | CPU s/GB | Ground, MiB |
| --- | --- | --- | --- |
| One file: 1357db8 | 3.9, 8.2, 8.6 | 16.4, 9.5, 9.5 | 368-419 |
| With the file's hash | 7.8, 6.1, 6.6 | 9.9, 11.6, 9.4 | 256-395 |
| Also the changes below | 6.7, 7.9, 7.5 | 9.3, 9.0, 8.4 | 237-332 |
| quinn, one connection | 5.1 | 3.7; 8.8 for two hops and two hashes | |
| Eight files: 1357db8 | 5.9 | 14.1 | 1,321 |
| With the hash, the changes below and that day's link changes | 6.1 | 9.1 | 372 |
| quinn, four connections | 11.3 | 4.3 | |

The changes were measured only together: a mutex for each tmpfs file, so that writers sleep; no direct I/O on tmpfs; a read-back into an
aligned buffer; and a pipeline only for the first of concurrent uploads.

## The slowdown at the end of an intake

It was not reproduced. Reading found two things that changed at the acceptance, and both are fixed. The file moved to another ground node.
And an upload reported an acceptance time of 1970, so it ranked as its tenant's oldest file until it was accepted.

## Earlier: 9c9ca47 on an idle machine

The figures below are from 32 idle Zen 3 vCPUs and a RAM disk, unless they say otherwise. The tmpfs changes above had lowered the CPU time
of one file from 12.5 to 10.4 s/GB, but it moved at 5.8 Gbit/s, and once at 2.6, against 7.5-7.7 for 1357db8. Without the congestion
controller it reached 7.7-8.0. [congestion-control.md](congestion-control.md#fast-backhauls) has the causes and their fixes.

| CPU s/GB, from a profile of eight files | Source | Station | Ground |
| --- | --- | --- | --- |
| AES-GCM, without VAES | 0.62 | 1.07 | 0.46 |
| SHA-256 | 0.75 | | 0.73 |
| Mixing and solving | 0.39 | 0.36 | 0.51 |
| Copies to and from sockets and files | 0.66 | 0.35 | 0.46 |
| CRC-64 | | | 0.24 |
| Page allocation, wake-ups, protocol and the rest | 1.9 | 1.0 | 1.6 |

**Roofline of the CPU time.** The first five rows sum to 6.6 s/GB. That is above half of 1357db8's 11.8, so the target needs a cipher
with 256-bit VAES and fewer copies, even if everything else were free.

**Roofline of the rate.** A tenant's files leave one at a time, and tmpfs admits one writer to a file. Eight files therefore share one
serial writer, which moves between six workers, so no thread looks saturated. On a Zen 5 guest, six threads wrote one file at 8.6-10.9
Gbit/s. In slow runs of eight files the ground's backlog grew to 1 GB, the links stopped, and it drained at about 9 Gbit/s. The next limit
is the station: at 11 Gbit/s on the wire, its node's thread is 70-90% busy. The targets are 15 and 22 Gbit/s.

| Attempt | Result | Kept |
| --- | --- | --- |
| One loop for both hashes of a pipelined upload | The source of one file: 8.2-9.7 to 7.2-8.4 CPU s, with the same acceptance time. On Intel, the intake is now limited to 7.8 Gbit/s | Yes |
| `packet_threads = 1`, which runs each packet to completion | 4.0 and 4.3 Gbit/s for 9.0 and 8.2 s/GB, against 7.7 and 8.1 for 9.6 and 10.2 | No |
| `packet_threads = 7` | 6.3 and 6.5 Gbit/s for 10.3 and 10.7 s/GB | No |
| 16 queued send jobs instead of 64 | 7.6 and 7.7 Gbit/s for 10.5 s/GB | No |
| No proactive mixtures on a link with spare capacity | 10.4 and 10.5 s/GB against 11.2 and 10.2, which is within the noise | No |
| The tmpfs mutex for each 256 KiB, so that writers gather in parallel | Six threads, 1 GiB, Zen 5: 0.79-1.00 s against 0.80-0.88. Without a mutex, 0.88-0.95 s for three times the CPU time | No |

Three alternating runs of `headline_figures.py`. 9c9ca47 still has the mutex for each 256 KiB. **Every target is missed.**

| Figure | 1357db8 | 9c9ca47 | quinn |
| --- | --- | --- | --- |
| One file, Gbit/s | 8.2, 8.8, 7.9 | 8.7, 7.8, 8.0 | 6.2, 5.6, 6.2 |
| Its CPU s/GB | 12.0, 11.5, 11.8 | 9.8, 10.5, 10.3 | 7.9, 8.3, 7.6 for two hashed hops |
| Eight files, Gbit/s | 8.9, 8.7, 9.1 | 6.1, 8.9, 7.0 | 11.1, 11.0, 11.1 |
| Their CPU s/GB | 11.8, 11.8, 11.7 | 11.1, 10.4, 10.6 | 10.2, 10.1, 10.2 |
| Relay on four cores, Gbit/s | 9.0, 9.0, 8.9 | 9.0, 8.9, 7.9 | |
| Its CPU s/GB; on one core | 2.9, 2.8, 2.7; 1.9, 1.9, 2.0 | 2.8, 2.8, 2.8; 1.9, 2.0, 1.8 | |
| Small files a second | 2,644, 2,340, 2,588 | 2,670, 2,342, 2,540 | |
| Cores of 643 idle nodes, one run | 0.65 | 0.81, on a contended host; 0.80 in an earlier run | |

Eight files were slower than in 1357db8 in two runs, those in which the ground node held 773 and 1,186 MiB. The cause was not isolated.

**Small files.** Directly after another run's deletions, the kernel had 88% of the ground node's samples: 29% spun on locks, and 23% scanned
past recently deleted inodes. [store-speed.md](store-speed.md) has the roofline and the attempts. [small-files.md](small-files.md) adds group commit.

## Idle nodes

The profile is flat. The kernel has 45% of a satellite's samples, mostly for wake-ups, and the thread that checks the state directory once a
second has 21%. So the bound is the number of wake-ups, about 12 a second. Six simultaneous fleets of 195 nodes ran one variant each.

| Variant | Cores | Why it was not kept |
| --- | --- | --- |
| Unchanged, twice | 0.251, 0.252 | |
| The check does not wake the node's thread | 0.239 | An idle node would log its faults late |
| The state binding is checked every 10 s | 0.231 | A replaced state directory would be found later |
| All components are checked every 10 s | 0.208 | The same, and recovery would be slower |
| Telemetry every 10 s instead of 2 | 0.229 | The operations page would lag |

The last two together would save at most a quarter, and the target needs half.
