# The ground's rates with the catalog

"Idle" is a machine of 32 cores that ran nothing else. "Shared" is one with a load of 25 to 90, whose wall times say little.

## Small files

20,000 files of 1 kB, from `send --wait` to the receipt. The target is 6,000 a second. The disk has ext4 without a journal. Each variant ran once, idle, in this order.

| Variant | Files a second | Ground CPU, s |
| --- | --- | --- |
| Disk | 4,272 | 17 |
| Tombstones are never removed | 3,714 | 19 |
| Batches of 256; 4 jobs of 512 | 3,048; 3,548 | 28; 18 |
| No `syncfs`; and with one round of syncs after serial writes | 2,115; 2,036 | 65; 57 |
| tmpfs | 6,121 | 8 |
| Disk again | 3,370 | 26 |

No variant gained anything, and the runs on the disk get slower as earlier ones delete files. `perf` shows why. Of the ground's time, `renameat2` takes 36% and `mkdir` 23%.
A third of all time spins on the lock of the tenant's staging directory, and on the volume's lock for renames between directories. Their holder allocates an inode, for a directory or a whiteout, and
without a journal ext4 then looks at every recently deleted inode of the group (a sixth of all time). SQLite and the signatures take 4% each, and the station 0.6 s.

On tmpfs, the intake alone reached 7,600 (shared). The client checked each file against the protected paths with 28 `stat` calls, all under one mutex. Without the mutex there, three idle runs gave 6,956 to 7,827.
That commit also has the changes below, and another machine ran it. On the disk it gave 2,668 to 3,632, so it gained nothing. One run with 128 connections instead of 64 gave 4,469: each commit of the spool
takes three syncs, and holds at most one file of each connection.

## 1,000 mixed files a second

`sustained_load.py`. With syncs of 25 ms, a batch takes about half a second: three transactions, a journal entry, the content and the renames. Twelve jobs of 8 MiB then carry 200 of the 375 MB a second.

| Directory store, idle | p99, s | By fifth of the run |
| --- | --- | --- |
| Jobs of 8 MiB, 12 s | 7.7 | 5.3, 7.3, 8.4, 8.0, 6.1 |
| Jobs of 32 MiB, and 256 MiB more backlog before credit is withheld, 12 s | 2.6 | 2.7, 1.4, 0.56, 0.55, 0.53 |
| And the three syncs of each tenant's first file run concurrently; another seed, 40 s | 0.77 | 0.94, 0.69, 0.66, 0.74, 0.71 |

The larger backlog limit is not kept: it failed the tests of backpressure, and credit also depends on the waiting bytes, which stay far below it. Without it, a third seed gave 1.0 s for 25 s (shared, with `syncfs` forced).
The price is up to 384 MiB in a store's running jobs instead of 96. My first run showed 0.13 s, because the library that delays the syncs was not loaded; the script now requires it.

Two cases failed, both while the host withheld much CPU time, and were not repeated on a quiet one. Without `syncfs`, the p99 was 17 s (15 s with all changes, shared), or 8.9 s with one round of syncs, and the ground used three times the CPU time.
With MinIO and also a catalog whose syncs take 25 ms, it was 18 s. With a catalog in memory, MinIO gave 0.27 s.

The scripts for the old design's cliffs pass (shared): 352 deliveries a second from S3, 967 files of 270 kB a second, 1,653 beside 1.7 GB of dirty pages, and 0.4 s for a small file behind a large one.
After a store's return no file is left to drain, because the other store has taken them.

## Thirty million releases

`measure_large_catalog.py` fills 17 GB, which a ground node indexes at 39,000 releases a second. In place of a limit on memory, it drops the file from the page cache ten times a second.

| Shared | Empty, files a second | Full | One satellite, s | Tenant, satellite and band, s |
| --- | --- | --- | --- | --- |
| The claim reads each ID's index page under the write lock | 1,740 | 661 | 0.77 | 1.9 |
| Each batch first reads those pages on its own connection | 3,100; 2,246; 2,607 | 1,152; 1,741; 1,213 | 0.20 to 0.27 | 0.61 to 0.84 |

The ratio was 0.38, and is now 0.37 to 0.78, so the noise exceeds the gain, and the target of a half is not shown. The queries did not change; the disk was less busy. Pages by time or product take under 0.1 s.

A later run put all rows into one session, whose archive read them at once, until the kernel killed the node at 82 GB. Real sessions end at 50,000 proposals, so that was the benchmark's fault.

## The repetition on 2e875362

Idle, with one run of 20 s each. The two cases that had failed pass, without a change for them, which fits the overloaded host as their cause.

| 1,000 mixed files a second | p50; p99, s | Ground CPU, s |
| --- | --- | --- |
| Syncs of 25 ms, with `syncfs` allowed; ruled out | 0.61; 1.05. 0.64; 1.06 | 45; 49 |
| Ruled out, with 64 threads for the syncs instead of 32 (not kept) | 0.58; 1.06 | 55 |
| MinIO at 30 ms; also with the catalog's syncs at 25 ms | 0.12; 0.56. 0.29; 0.81 | 29; 28 |

Delivery from S3 to a bucket moved 1,259 files a second, with eight requests each.

`small_files` gave 3,371 and 1,624 a second on the disk, 2,377 and 1,762 with 128 connections and 64 threads, in alternation, and 5,632 on tmpfs. The ground took 39 to 78 CPU s on the disk, and 15 on tmpfs.
Those are the costs without `syncfs` above. The runs followed a build without a `sync`, and such machines keep dirty pages for ten minutes, so the limit of 256 MiB probably ruled `syncfs` out, also in the table's first run.
They do not replace the figure of 4,558, but show what other programs' dirty pages can cost.

## The repetition on 9ee00ea5

Idle Zen 3, with `sync` before each run on the disk. The commits alternate, the older one first.

| | 0cbdb5b5 | 9ee00ea5 |
| --- | --- | --- |
| `small_files` on the disk, a second; ground CPU, s | 4,599, 3,915, 4,330; 15, 20, 19 | 3,345, 3,604, 3,474; 27, 26, 26 |
| On tmpfs | 8,071, 6,968, 7,685; 6.7, 7.0, 6.7 | 7,395, 8,158, 7,687; 6.7, 6.4, 6.8 |
| One file, huge pages, Gbit/s | 10.3, 10.4, 10.4 | 10.4, 10.5, 9.9 |
| Eight files of 500 MB | 12.5, 13.4, 13.5 | 13.5, 13.0, 14.3 |

The default `source_rate_mbps` does not apply here, because 32 cores allow more than the link carries.

**The file system binds small files, at both ends.** The intake alone (`small_intake`, one run each) accepts 4,121 a second on the disk and 8,415 on tmpfs, so the spool's disk alone rules out 6,000.
The ground takes four times as much CPU time on the disk. In a profiled run (3,966 a second, 20 s), its workers' top functions spin on kernel locks (`osq_lock`, `rwsem_spin_on_owner`) or search for an inode (`find_get_block_common`, `recently_deleted`).

With the newer commit first, on another idle guest, it gave 3,928, 2,901 and 3,131, and the older one 3,373, 3,700 and 3,340. The medians of six are 3,410 and 3,808, and the first run on each guest was its fastest.
The ranges overlap, so a loss of a tenth is neither shown nor excluded. For 3,000 files, 0cbdb5b5 and 8f3945e8 make about as many `mkdir`, `renameat2` and `openat` calls, but 8,465 and 12,199 of `unlinkat`. Beside the filling of a large catalog, a fourth consecutive run of 8f3945e8 gave 2,720, with 31 s.

**Ten million releases** on 8f3945e8, idle, with the same eviction in place of a memory limit. Filling and indexing took 342 s, so 30 million did not fit the time.
The empty catalog gave 5,952, 5,404 and 5,206 files a second, and the full one 3,192, 3,063 and 2,982: 0.54, 0.57 and 0.57. The ground's CPU time was equal, at 16 to 19 s.
A page of one satellite took 0.23 to 0.25 s, one of tenant, satellite and band 0.58 to 0.73 s, and the others under 0.07 s. The target remains unproven at 30 million.

## What remains

1. **Small files on a disk.** Measure ext4 with a journal and XFS on an idle machine first. Then try several staging directories for each tenant, which removes one of the two locks, and 128 connections.
   A request for several files would free the intake from the number of connections, and from 0.3 ms of the client's and 0.4 ms of the satellite's CPU time for each.
2. **Separate syncs.** Each batch starts 32 threads three times. A pool, or `sync_file_range` before the syncs, should help where `syncfs` is unusable: on NFS and Btrfs, or beside 256 MiB of dirty pages.
   Dirty pages that do not grow could allow `syncfs` too, since its first call would remove them. Run `sync` before each measurement.
3. **A large catalog.** A checkpoint writes one random page for each file while it blocks all transactions. A page reads its rows one after another. PostgreSQL was not measured at this size.
4. **Deliveries.** A removal accepts a current backup of a store.
   A kill between the start of an upload and its record leaves an empty upload. The backlog has no route.
5. **The exported log** has neither cancellations nor later losses, and one damaged page needs the head's removal.
6. **Commands.** They still use `documents`, with the limits of the old log, and a new log needs an SQL statement.
