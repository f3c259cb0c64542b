# Disk I/O of the delivery store

**Problem.** 6 Gbit/s into a synced release with little CPU, and 2,000 small releases a second. `syncfs` is not an option, because
hundreds of nodes share a volume in an emulation. The machine is that of `spool.md`; the on/off pairs below ran alternately at a
load average of 20 to 40, so trust their CPU times more than their rates.

## Large files: direct I/O

Symbols are 1,408 bytes and unaligned, so they are gathered into an aligned 1 MiB buffer. Transfers of 512 KiB or more use
`O_DIRECT`, with partial blocks at the ends through the page cache. The threshold is a guess that was not tuned.

| `release_large_file`, one thread | CPU s/GB | MiB/s |
| --- | --- | --- |
| Direct | 0.46, 0.54, 0.48 | 454, 612, 875 |
| Buffered | 0.63, 0.64, 0.64 | 780, 754, 678 |
| Direct, at a load average of 2 to 6 | 0.35, 0.38 | 1,109, 1,080 |

**Wrong guess.** The design study measured 0.15 against 1.84 s/GB, a factor of 12. Here the factor is 1.3, and on a busy machine
buffered writes are as fast or faster. Direct I/O stays because it costs less CPU and keeps bulk data out of a 256 MiB flight
computer's page cache.

## Small files: batches

A release needs three syncs of its own (content, its directory, the ledger record) and five that a batch shares.

| `release_small_files`, files a second | 1 thread | 4 threads |
| --- | --- | --- |
| One file a call | 387-388 | 688-711 |
| 64 files a call | 958-1,608 | 1,697-2,523 |
| 64 files a call, without starting all writeback before the first sync | | 787, 1,559, 1,540 |

Through the API and three real nodes, one run at a load average of 16 reached 2,203 files a second. Two runs on the same machine at a load
average of 28 to 80 reached 298 and 290, and three at 22 to 50 reached 417 to 462.
The margin is small. Not built: one
record file for a whole batch, linked under each file ID, would save one of the three syncs, but the ledger record would no longer
be a manifest that a tenant can read by itself.

## Progress listing was quadratic

Each segment write listed all markers, to learn whether the file was complete: 3.6 ms of CPU a segment at 1,000 segments, and
10,000 did not finish in three minutes. A write now lists only if the last segment has a claim, which costs one lookup: 1.8 ms a
segment at 1,000 and 1.5 ms at 10,000, syncs included. A status query still lists everything.
