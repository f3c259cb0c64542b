# Small files into a directory store

**Problem.** `headline_figures.py --cases small_files` sends 20,000 files of 1 kB with `send --wait`. It reached 2,216 a second, and the target is 5,000.
The client, the spool and the store share one virtual disk with a write cache, on ext4 without a journal.

## Profile and roofline

`strace -c` and `perf`, at 1a1a3d0:

| For each file | Client | Satellite | Ground node |
| --- | --- | --- | --- |
| System calls | 35, of which 18 `stat` for the protected files | 29, of which 11 `futex` | 46, of which 8 `openat`, 4 `link`, 3 `unlink`, 2 `mkdir` and a rename |
| Syncs | | 0.4, because packs and the index already commit in groups | 4.9: the content, its two directories, the ledger record, and a share of the batch's |
| CPU time | | 0.5 ms | 1.0 ms, of which the workers spend 78% in the kernel and 21% in syncs |

The device saw about 15 writes and 2.8 cache flushes a file. Three bounds follow, on 32 idle cores unless stated:

- **The intake** alone accepts 6,700 files a second over 16 connections, and 8,300 over 64.
- **Six store jobs** at 1.0 ms of CPU time allow 6,000 a second if they never wait.
- **Without a device,** on tmpfs, the whole chain reached 4,400 and 5,000 on two machines with 8 cores.

So the target needs syncs that cost almost nothing, at both ends.

## Attempts

Three runs each, in rotation, on a 32-vCPU EPYC guest. The host was busy in the first and third rounds, so compare within a column.

| Change | Relative to | Files a second | Ground CPU s | Kept |
| --- | --- | --- | --- | --- |
| A: none | | 2,362, 2,235, 1,904 | 20, 20, 25 | |
| B: two `syncfs` for a batch | A | 2,831, 3,664, 2,074 | 17, 20, 22 | Yes |
| C: 3 jobs of 256 files instead of 6 of 64 | B | 2,374, 3,418, 2,313 | 15, 13, 15 | No |
| D: 64 connections instead of 16 | B | 4,029, 4,639, 2,988 | 16, 15, 19 | Yes |
| E: 6 jobs of 256 | D | 4,095, 4,656, 3,588 | 18, 17, 20 | No |
| F: 3 jobs of 256 | D | 3,055, 3,308, 3,154 | 14, 14, 14 | No |
| G: no intent, tombstone or proof | F | 4,131, 3,943, 3,022 | 10, 11, 11 | No: unsafe |
| H: no mark or history | F | 3,404, 3,387, 2,275 | 14, 13, 14 | No: unsafe |

[An earlier try](store-speed.md) of `syncfs` gained nothing, because it kept the separate syncs,
and each flushes the device's cache even if its file is clean. On a slower machine with 8 cores, B alone raised 1,182 to 1,957.

D follows from B. The store's flushes lengthen each commit of the spool, and 16 connections put at most 16 files into one.

F showed that the jobs' CPU time had become the limit. A second series, on another such guest, alternated with 1357db8 and deleted nothing between runs:

| Version | Files a second | Ground CPU s |
| --- | --- | --- |
| 1357db8 | 2,354, 2,551, 2,613 | 19, 18, 17 |
| D | 4,442, 4,633, 4,222 | 15, 15, 16 |
| D with 12 jobs (chosen) | 5,438, 5,690, 4,874 | 19, 18, 20 |

The median meets the target, and the run on a busy host misses it. `experiments/small-files.patch` has the switches of A to H.

## When `syncfs` is safe

| Risk | Rule |
| --- | --- |
| It lost writeback errors before Linux 5.8, and failed journal commits before 5.17 | Older kernels sync each file |
| It reports only the errors since its descriptor was opened | The descriptor is opened before the batch's first write |
| FUSE does not pass it on | Only ext4, XFS and tmpfs use it |
| Without a journal, ext4 can write metadata after its cache flush | An `fsync` of the directory follows |
| It waits for every program's data on the volume | Not with over 256 MiB unwritten on the machine, and not for up to eight files, which covers the reserved jobs |

The kernel's behavior is from memory of its source, and was not tested with failing devices. The simulated disk makes only the changes since
the opening durable, and `GroupSyncTest` fails or cuts the power at every operation of a batch.

## The records of a release

G and H bound what removing records could gain: about a quarter of the CPU time for the proof and its helpers, and 3% for the marks and the history together.
In a batch, only the ledger record has an inode of its own. Each record answers a question that no other can:

| Record | Written | Without it |
| --- | --- | --- |
| Ledger record, by file ID | As the commit | Two nodes release one ID |
| Proof, by file ID | After the rename | A missing file is either taken by its tenant or lost. A receipt would break promise 1, and a second publication promise 3. The ledger record cannot say it, because it must precede the rename and never changes. S3 has no rename, and no proof |
| History entry, in order | Before the receipt | A restored store looks intact. The fleet can remember a few counters, but not a set of IDs |
| Mark, by file ID | Before the commit | A deleted ledger record is noticed only if an index in memory has its ID, which takes 3 GB a year |
| Log entry, in order, for one tenant | After the proof | Tenant delivery and usage scan the whole ledger, 591 s for ten million releases |

The history and the log are the one pair that could merge. But the log is for each tenant, so that a tenant reads only its own, and every satellite would
then store a head for each tenant and ground node instead of one for each ground node. The log also omits cancellations, and ground nodes of 0.2.0, which
share the store during an upgrade, need the history. None was removed.
