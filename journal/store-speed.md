# The speed of the delivery stores

**Targets.** One ground node into S3, with 30 ms a request and 90 MB/s a connection: 8 Gbit/s, 2,000 small files a second, 3
requests a small file and 1.2 for 8 MiB. Into a directory: 5,000 small files a second, and one file at 8 Gbit/s.

Figures are single runs of `benchmarks/store/store_targets.py` on an idle 32-vCPU EPYC guest, with an optimized build, MTU 9000, no
loss, files spooled in advance, and four satellites (one for a single file). They measure the store, not the intake or the mesh. The S3 store is MinIO in
memory behind `s3_latency_proxy`, without TLS. The directory is on ext4 without a journal.

## S3

**Roofline.** A part takes 30 + 93 ms, so 8 Gbit/s needs 15 in flight. The start of an upload holds its segments for five round
trips and its commit for nine, so files of 50 MB need about 40 jobs and 320 MB. 2,000 small files a second need 180 requests in
flight. A batch of 256 takes about 18 round trips at 64 requests each, so eight batches allow 3,800 files a second.

| Change, by itself | Workload | Without | With |
| --- | --- | --- | --- |
| 64 jobs instead of 6, and 256 MiB more backlog | 500 MB files | 2.58 Gbit/s | 10.2, 10.8 |
| The same | 50 MB files | Not run | 8.2, 10.2 |
| 8 batches of 256 instead of 6 of 64 | 1 kB files | 1,138 a second | 2,785, 2,796 |
| Batches for every file of one segment | 1 MB files | 196 a second, 4.34 requests | 675, 3.08 |

A batch runs on one multi handle of libcurl, because a thread for each request would need 512 threads.

| Requests, with the audit | Before | Now | Target |
| --- | --- | --- | --- |
| A small file in a backlog | 2.5 | 3.02 | 3 |
| A lone small file | 6 | 8 (7 measured, before the release log) | 3 |
| Fixed cost of a multipart file | About 35 | 15, or 13 when commits share entries | |
| 8 MiB of a 500 MB file | | 1.28, 1.30 | 1.2 |
| 8 MiB of a 50 MB file | | 3.26, 3.16 | 1.2 |

Small files got dearer by choice: [a mark](publication-evidence.md) and [the log](tenant-delivery.md) each add a request. Three changes cut
the multipart cost. The node commits its own upload from remembered entity tags and the remembered manifest. The reply to the
completion has the checksum, which replaces a HEAD and a list. One `DeleteObjects` replaces the cleanup's six requests. Of the rest, nine
make the upload resumable on another node, and six are the ledger and its guards. So 1.2 needs files of about 750 MB. Parts of several
segments would reach it for smaller files, but a segment would then wait in memory for its neighbor. A larger `min_segment_bytes` has the same effect.

## One large file into a directory

**Roofline.** `dd` wrote at 2.0 GB/s and read at 2.6 GB/s. If the device cannot do both at once, writing and reading every byte allows 9.0 Gbit/s.

| Attempt | File | Gbit/s | Seconds from the last segment to the receipt |
| --- | --- | --- | --- |
| Final read-back on 8 threads | 3 GB | 6.0 | 0.90 |
| 32 threads, and 16 write jobs | 3 GB | 5.5 | 1.08 |
| Through the page cache | 3 GB | 4.8, for twice the CPU time | 1.45 |
| Final read-back, in a later build | 2 GB | 4.8, 7.4 | 1.04, 0.71 |
| Each segment after its sync, under a fanotify watch (chosen) | 2 GB | 7.5, 7.1 | 0.19, 0.32 |
| The same with 12 write jobs | 2 GB | 7.4 | 0.19 |

The target is missed. I expected the overlap to remove the whole read-back, but the reads now slow the writes, and the backlog fills:
the device is the limit. At that rate the gain is within the noise. It stays for the shorter tail, which should be a net gain whenever the
mesh is slower than the device. The change time cannot guard an early read-back, because the node's own writes alter it, and a lease
would block a second ground node. Only fanotify tells the node's accesses from those of others.

## Small files into a directory

**Roofline.** On tmpfs even a development build released 8,187 files a second, so the limit is in the file system. A file of this
workload takes four syncs and five new inodes, and one rename under a lock of the whole volume.

| Attempt | Files a second | Ground CPU a file |
| --- | --- | --- |
| 6 jobs of 64, with one inode for a batch's proofs | 2,754, 2,487 | 0.95 ms |
| 16 jobs | 3,022 | 1.55 ms |
| 3 jobs of 256 | 1,828 | 0.87 ms |
| The proof by a link instead of a second rename (kept) | 3,087 | 0.83 ms |
| The same with 12 jobs | 3,458 | 1.00 ms |
| The same with 6 jobs, and `syncfs` before the single syncs | 2,593 | 0.96 ms |

The target is missed. With 12 jobs, 27% of the workers' samples spin on kernel locks (`osq_lock`, `rwsem_spin_on_owner`,
`mutex_spin_on_owner` and their helpers), and 7% encode JSON and hexadecimal. More jobs gain little more than the
difference between two runs, so six remain. Several staging directories for each tenant are the next thing to try.

**Wrong guess.** The first runs, on a shared machine with a development build, gave about 1,540 for 6, 16 and 32 jobs alike. The
benchmark had just deleted its inputs, and a profile showed this file system scanning past recently deleted inodes. It now keeps
them, and the runs above used a `TMPDIR` with `chattr +T`, which gives each run fresh block groups. Each tombstone also frees an inode.
