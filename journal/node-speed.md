# What limits one node

## Problem

`benchmarks/node/node_targets.py` missed four targets: one spooled file at 6 Gbit/s and 4.1 CPU s/GB, a relay at 10
Gbit/s a core (3.5 on the portable path), and 2,000 small files a second. Figures are from a shared 8-vCPU Zen 5 guest
unless they say otherwise. [node-memory-layout.md](node-memory-layout.md) continues this entry.

**Wrong guess:** a window, a credit limit or read-ahead limits the single file. On an otherwise idle 32-vCPU guest it
reached 3.1, 3.3 and 4.1 Gbit/s, and the station's one thread was busy for 90-92% of each run. The station is a relay, so
the file's rate is the relay's rate per core. A timeline of 4 GB in 6.6 s showed only two other losses: a slow first 0.9 s,
while the three nodes first touch 480 MiB of memory, and 0.25 s from the release to the acknowledgement.

## Roofline and profile

10 Gbit/s allows 1,126 ns for a symbol of 1,408 bytes.

| A relay's work for one symbol | Lower bound, ns |
| --- | --- |
| Decrypt and encrypt, with 5% repairs | 350 |
| Socket calls in cache, at 0.13 s/GB | 180 |
| Four passes over memory outside the cache: the socket buffer, the symbol's first write, solving and recoding | 300 |
| Two more for the emulated link, which holds each buffer for 10 ms | 150 |
| Total, without any protocol logic | 980, or 11.5 Gbit/s |

A pass is counted at 75 ns, the measured rate of the mixing kernel on cold symbols, and as not overlapping the cipher.
The relay takes 1,750-2,250 ns: kernel 32%, AES-GCM 30%, mixing 7%, and 8% in the three functions that prefetch. No other
function has 2%. The first touch of the symbol pool adds 0 to 0.5 s a run, depending on whether the host has backed the
pages. A ground node spends 33-39% in SHA-256.

## Attempts

CPU time varies by 30% between runs. The most precise comparison was one chain of five or six relays with a different
binary in each, counting profile samples without page faults: two equal binaries differed by 1-3%.

| Change | Result | Kept |
| --- | --- | --- |
| GFNI kernel reads four whole inputs at a time, instead of 256 bytes of all 64 | For three mixtures, 110 to 76 ns a cold input and 39 to 25 in cache. A relay takes 5% less | Yes |
| The same with two inputs, or one | 87 and 107 ns, against 79 for four | No |
| GFNI kernel prefetches all inputs first | 192 ns against 105 | No |
| ISA-L one input at a time (`ec_encode_data_update`) | 173 ns against 182 | No |
| Prefetch while symbols are gathered for a disk write | Ground node's copy: 591-626 to 367-370 samples, 0.08 s/GB | Yes |
| A huge page as the direct I/O buffer | Source's workers in the kernel: 642-828 to 492-539 samples, 0.07 s/GB. No gain on the ground node. Costs 2 MiB a busy thread | Yes |
| Six concurrent batches of small files instead of three | 538-548 to 866-926 files/s, in two alternating pairs at a load average of 14-19 | Yes |
| `send --jobs 48` instead of 16 | 1,699-1,775 to 1,922-2,042 files/s. As a default, six clients would exceed the API's 256 connections | No |
| Handoffs of 16 rows instead of 64 | Total samples per cipher sample 3.64 against 3.43; non-innovative packets 7% against 2.7% | No |
| Huge pages for all of `malloc` | 3.35 against 3.43, which is within the noise | No |
| One `recvmmsg` a step instead of up to 32 | 4.4 against 6.1 Gbit/s a core, with 35 times as many repair packets | No |
| Sort free symbols by address | Saves 5.6% and costs 2.3%. It gives up reuse of cached blocks, whose cost to slow nodes was not measured | No |
| Prefetch 256-384 bytes instead of a whole symbol, at each of three call sites | 4-7% slower | No |
| An 80 KiB send buffer instead of 192 KiB | No change | No |
| OpenSSL parameters instead of `EVP_CIPHER_CTX_ctrl` | 1,180 against 1,220 ns a packet; the bare cipher took 820 | No |

## Result on 32 vCPUs

Three alternating runs of fa2b981 and 31d6938, which also differ in other changes. This processor (AMD EPYC, family 25)
has no GFNI, so the new kernel did not run. Only the small files gained measurably, and only their target is met.

| Figure | Before | After |
| --- | --- | --- |
| One 2 GB file, Gbit/s | 4.01, 3.69, 3.33 | 3.67, 3.55, 3.40 |
| Its CPU s/GB | 5.79, 6.62, 7.14 | 6.28, 6.77, 6.64 |
| Relay, Gbit/s a core | 4.02, 3.33, 3.56 | 3.69, 4.07, 3.28 |
| Portable relay | 3.68, 2.81, 2.67 | 3.48, 3.36, 2.85 |
| Small files a second | 2,132, 1,885, 1,899 | 2,493, 2,050, 2,249 |

## Small files on ext4 without a journal

Such a file system avoids recently deleted inodes, and scans past them at each creation. Directly after an earlier run had
deleted its files, `__ext4_new_inode` was 43% of the ground node's CPU time and waiting for the directory's lock 17%: 2.0 ms
a file, against 0.6-0.9 ms in other runs. Leave a few minutes between runs of this case.

## After the memory layout

A relay still missed 10 Gbit/s a core, and a file on new nodes missed 6 Gbit/s. A new station took 1.34 s/GB: socket calls
29%, the cipher 26%, huge page faults 14%, mixing 10%. The target allows 0.8 s/GB, and the socket calls, the cipher and
mixing alone took 0.87. The kernel's largest parts are the copy to the reader (8%) and zeroing new socket pages (3.5%).

**Method for small gains.** A temporary build chose each variant at random in every step of the event loop, and logged
the thread's CPU time for each packet. A regression over 6,000-8,000 steps of a relay and a station has a standard error
of 0.5-1%. A packet takes about 700 ns to receive and 750 to send; an input takes 50 ns to solve and 90 to recode.

| Change | Time of the named phase, alone | Kept |
| --- | --- | --- |
| One, two or four batches for each `recvmmsg` instead of 16 | Receive -3% and -7% in two series | Yes, as 128 KiB a call, so slow links keep 16 |
| Prefetch the next handoff's array of row addresses | Send -2% | Yes |
| Also prefetch its first rows | No further gain | No |
| Reuse the mixtures' buffers | Recode -11% | Yes |
| Tiles of five or six rows; prefetch each input's first line | Recode -2% to -4%; 0% to -2%. Under 0.5% of a relay | No |
| Prefetch two tiles ahead; in address order | No change; recode +10% | No |
| Prefetch symbols into L2 only | Receive +6%, send +14%, recode +8% | No |
| No software prefetch, now that symbols are adjacent | Receive +15%, send +23% | No |
| `prefetchw`, `prefetchnta`, or distances of 1, 3 and 5 | No gain | No |
| Prefetch the socket buffers, or the handoffs that feedback names | No gain | No |
| Align the cipher's output; send buffers of 68, 132 and 390 KiB | Send -1%; 0%, -1% and +3% | No |
| Prepare the nonce and associated data one packet ahead | No gain, although the profile shows store-forwarding stalls there | No |

**Wrong guess:** all new memory is slow on this guest. Populating 128 MiB took 3.7 s/GB in huge pages and 0.45 in small
ones, probably because the guest returns only large free blocks to its host. One step of a station was 175 ms late. The
pool now populates a slab before it asks for huge pages, and `khugepaged` merges 128 MiB in 80 s. That removes the stall,
but only defers the CPU time of the huge pages to that kernel thread, which the benchmark does not count.

| Mean s/GB of nine chains, with three binaries in rotated positions | New nodes | After 0.7 GB |
| --- | --- | --- |
| Before | 1.27 | 1.19 |
| The three changes above | 1.21 | 1.16 |
| Also small pages first, before they are merged | 1.15 | 1.19 |

| Other attempt | Result | Kept |
| --- | --- | --- |
| A station's `sendmmsg` on a second thread, with 192 KiB buffers | 4.4, 5.2, 3.8 and 4.5 to 3.9, 5.6, 5.9 and 4.9 Gbit/s, for 7-17% more of its CPU time | No |
| The same with 512 KiB | 3.9, 5.9, 4.1 and 5.0 Gbit/s | No |
| `SCHED_BATCH` for workers | 5.1, 5.2 and 5.0 to 5.4, 4.9 and 5.5 Gbit/s, within the noise | No |
| Multi-buffer SHA-256 of intel-ipsec-mb 1.3 | Returned no digest for 8 MiB, and a job needs contiguous input | No |
| Prefetch the direct I/O buffer in `scatter_bytes` | The source's copy takes 0.18 instead of 0.24 s/GB | Yes |
| Also non-temporal stores | 0.14 s/GB, but only for x86-64, and the cost to the reader was not measured | No |
| Prefetch the output of `gather_bytes`, or five symbols ahead | 0.21 to 0.20-0.21 s/GB | No |

Three alternating runs of `node_targets.py` on new nodes, at a load average of 2-4. All three targets are still missed.

| Figure | Before | After |
| --- | --- | --- |
| Relay, Gbit/s a core | 6.76, 6.41, 6.14 | 7.01, 6.95, 7.22 |
| One 4 GB file, Gbit/s | 4.82, 3.67, 4.74 | 5.08, 5.65, 5.97 |
| Its CPU s/GB | 5.03, 4.61, 4.90 | 4.44, 4.78, 4.42 |

Two earlier pairs, at a load average of 5-7, gave 3.11 and 4.79 Gbit/s before, and 5.12 and 3.45 after.

## Behavior in detail

- `relay_buffer_bytes`: 150 ms of the fastest port, from 128 to 512 MiB: Memory for traffic in transit. The default fills that port at 5% loss and a 20 ms round trip.
- `poll_interval_ms`: 1: A busy node wakes once per interval, and a satellite or ground node with under 1 Gbit/s of traffic [every 3 ms](step-coalescing.md). A longer one saves CPU and adds delay at each hop. A value above 20 acts as 20.
- `worker_threads`: 4; on a ground node, 200 for each store: Limit on the threads for disk, store and hash work. They start on demand. With fewer, a store that hangs can delay the others.
- `socket_buffer_bytes`: 20 ms of the ports that share a socket, from 16 to 64 MiB: Kernel buffer of each UDP socket, per direction. Without `CAP_NET_ADMIN`, two sysctls cap it.
