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

## Not built

A thread for socket calls could take at most the kernel's 32% off a station's loop. That would raise the single file's
rate, but not the rate per core, and every buffer would move between two cores' caches.
