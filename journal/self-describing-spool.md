# A spool that describes itself

**Problem.** In format 1, SQLite was the authority, and a start deleted all content that it did not name. One flipped bit in the
log ended the log early and silently, and 19 of 20 intact files were deleted. Files up to 32 KiB existed only in the database, whose
free pages were never returned. A receipt needed free space, so a volume that another program had filled never drained.

## Options

Only the last was built. The others fail a requirement, so they were not measured.

| Option | Why not |
| --- | --- |
| Keep SQLite, and keep orphans | Nothing is deleted, but nothing is delivered either, and small files are still lost |
| One file for each transfer | A sync for each small file. [Format 1](spool.md) measured 1,390-2,810 such files a second, and 5,000 are needed |
| A description after the content | Adopting a user's file by rename would have to change it before it is accepted |
| SQLite as a cache of described content | It needs free space to commit, has no page checksums, and would need a second recovery path |
| Packs, and a checksummed log as the index | Chosen. SQLite remains only to read format 1 |

The costs are a second file for each large transfer, a start that reads every pack, and a second copy of each record in memory.

Room for later work: a content file has no header, so it can be a reflink or a renamed file whose pack was synced first. Its
`.partial` name is stable during an upload, so early segments can be read. A status slot has 8 spare bytes for a deadline and 15
spare flags. A `cancelling` record stays `cancelling` without its content, which is what a tombstone needs.

## Speed

Files a second from `storage_benchmarks --benchmark_filter=spool_small_files/threads:16`, with the formats run alternately. The
load average was 30 on 8 cores with a shared disk, so only the ratios mean something, and 5,000 files a second on a disk is not shown.

| Volume and size | Format 1 | Format 2 |
| --- | --- | --- |
| Disk, 1 kB | 859, 863 | 1,108, 980 |
| tmpfs, 1 kB | 13,600 | 18,100 |
| tmpfs, 32,769 bytes | 5,900 | 3,800 |

The last row is the cost of the second file. A pack writes content only once, so a higher `max_inline_bytes` should now pay off; that
is not tried.

## What the fault tests found

All three were in the migration, with an error injected at each operation.

- `PRAGMA integrity_check` reports a failed read as text, so one I/O error made an intact database look damaged.
- A failed removal of an acknowledged file's content was ignored. The database, the only proof, was then deleted.
- After a failed sync of the index, the next attempt saw the history in the page cache and skipped it. A power loss dropped it.

## Trials of the manual's assumptions about a satellite's disk

Volumes are 40 MiB of tmpfs under real nodes. The other rows are tests on the simulated disk or in `test_spool.py`.

| Assumption or warning | Trial | Result |
| --- | --- | --- |
| It returns the bytes that were written | A flipped bit in each byte of the index, and in each byte of two packs without an index | Every record is intact. Only a flip in content harms that one file |
| The same | An unreadable index and pack; both descriptions damaged; both statuses damaged | The other files continue; the bytes are kept and reported; the file is paused |
| The same, in format 1 | Flips across a hot log, and in the database's header | The content and the database are kept and reported. Files after the damage are not delivered, and a pause after it is lost |
| Never delete state | Everything but `content/` is removed | All files are delivered, and paused and cancelled ones are not |
| The same | A content file and a pack are removed, then returned | `failed` and a fault; both resume |
| Never restore state | Eight older indexes | No open file changes |
| The same | A backup is copied over a spool with four newer files | Three are recovered. **One small file is lost without a fault:** the copy overwrote its pack and the index that named it |
| The disk is not replaced | An empty mount point, another spool, and a volume that disappears while running | Refused with a fault. The node relays, and resumes with the volume |
| 16 MiB stay free | A program keeps the volume full across a restart | 200 of 200 files are delivered, with no spool error |
| Freed space is free | 804 files of 30 kB fill the volume and drain | 0.5 MB stay in use, and a 20 MB file is accepted |
| An upgrade has room | Format 1 fills the volume with 684 such files | 512 convert at once, the rest as those drain; all are delivered |
| The volume is writable | It is mounted read-only, then writable | 503 with the cause; the files are delivered without a restart |
| A sync is durable | The disk ignores syncs | Files are lost, and the checker says so |

Not tried: a rename that is not atomic, a power loss that changes synced bytes, and a full copy-on-write volume. For the last, the
index gives up its allocation and writes again.

## Closing the gaps

**A backup over a live spool.** The lost file had been appended to a pack that the backup also held. The missing invariant was that
a name never stands for less than before.

| Option | Verdict |
| --- | --- |
| Count acceptances outside the spool | It only reports the loss, and a backup of the whole state directory overwrites the count too |
| A hard link for each version of a pack | `cp` overwrites the inode, and with it every link |
| A new pack for each group of files | Lossless, but it costs a second sync for each group, and a block for each lone file |
| Rename the pack with each write | Chosen. The rename needs no sync of its own, because recovery accepts either name |

The test takes a backup at every operation of five submissions. Writing it revealed two more losses by reading: recovery renamed a
restored `.partial` file over the complete one, and a description could be copied while it was still empty.

**An empty mount point.** [The first decision](degraded-nodes.md) rejected a marker outside the state directory, because it would stop
a satellite whose disk was replaced. A marker that records the *mount point* does not: a new disk at that point is used, with a fault
that says what may be left behind, and only a missing volume refuses files. The same fault covers the reverse order, in which the
first start precedes the first mount. Refusing every empty directory was rejected, since systemd creates one before a first start.

**Delivered files that look lost.** Each start now asks the ground once about every `failed` transfer. Showing such a file as `queued`
until the answer was rejected, because a satellite without a path would hide a real loss.

**A start with 100,000 open files** of 1 kB took 1.3 s on a RAM disk, and the node's peak memory was 171 MiB, including two full
`status` listings (`node_targets.py --cases queue --file-count 100000`). That does not justify a lazy start or shared records. A start from
a cold disk was not measured; files of 32 KiB would make it read 3.3 GB.

## Behavior in detail

These rules hold in 0.4.0. The manual has only their summary.

**The order of writes.**

| Operation | Order of writes | Reason |
| --- | --- | --- |
| Accept a small file | Append its entry to a pack, rename the pack after its new size, and sync both | Concurrent files share these syncs. A backup's older pack has another name, so it overwrites nothing |
| Accept a large file | Sync the content, its pack and the directory, then remove `.partial` | A `.partial` file without an entry was never accepted |
| After either | Sync a *commit marker* in the pack, the content file's name, and then the index record | A bad entry before a marker was once complete, so it is damage. An incomplete one after the last marker is an interrupted write |
| Change a status | Sync the entry, then the index | The change survives the loss of the index |
| Record a receipt | Sync the index or an `outcome-*` file, then delete the content | If the index is lost in between, the satellite only asks the ground again |

**A spool of 0.1.0.** The first start converts a spool of version 0.1.0, and a crash only repeats that. If space is short, the node refuses new files until it has finished.
Meanwhile it sends files from the old format, so it needs no free block to drain.


```
.CONFIGURATION.binding   beside the configuration: the spool's ID, directory and mount point
.CONFIGURATION.binding.start   the boot and uptime of the node's last start, which expires older adoption requests
STATE_DIRECTORY/
  spool.id               the ID of the spool that this node uses
  open-uploads/          the large files that are being accepted, so that a restart can abort them on the ground
  spool/
    format-2.id-ID       the format, and the spool's own ID
    index                a log of records, which a start can rebuild
    outcome-*            empty; records a receipt while the index lacks space
    content/
      NUMBER             a large file, byte for byte; NUMBER.partial until it is accepted
      NUMBER.pack        its entry
      OTHER.pack         the entries of many small files

an entry:  | status | status | description | description | content of a small file |
```

- The description holds the tenant, the file ID and the manifest, and the status holds what a user can change. Both are stored twice
  with checksums. So `content/` alone is enough to deliver every file.
- An entry is synced before its *commit marker*, and that before the index. So a bad entry before a marker is damage, and one after the last marker is an interrupted write.
  A receipt is synced before the content is deleted. [The journal](self-describing-spool.md#behavior-in-detail) has each operation's order of writes.
- The node renames a moved file into the spool if the file has one name, is on the same mount, and belongs to the node's user.
  A node that runs as root also takes over another user's file if no copy fits.
  Otherwise it makes a reflink or a copy. It never keeps a hard link or a path, because the file could change through either.
- The first start converts a spool of version 0.1.0. If space is short, the node refuses new files until the old ones have drained.
- Memory for records and uploads: A third of the machine's, the cgroup's or the process's limit, so that the node can always start again.
- The volume: 16 MiB stay free, unless the original leaves the same volume. *Reserve files* free blocks and inodes for writes that must succeed on a full volume.
- A tenant may take 90% of the open transfers and the memory that the others leave, and of `spool_bytes` and the volume if it has no quota. So some room always remains
  for another tenant. While a refused file is being retried, its tenant's files of lower priority are refused too, unless the tenant has
  nothing else to send.
- Both descriptions, or both statuses, are lost with the index: A fault names the content, or the transfer is `paused`.
