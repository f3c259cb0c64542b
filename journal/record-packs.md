# Five years of records

**Problem.** The fleet releases 1.8 billion files in five years. Bursts of small files share their marks and entries, which gave the reported
1.06 inodes a release. At 12 files a second over eight ground nodes, most batches have one file, and `measure_records.py --burst 1` then counted
5.0 inodes and 16.8 kB for a release, and 3.0 inodes and 12.5 kB more for its delivery. That is 9 billion inodes, and ext4 has at most 4.3 billion.

## Options

Only the chosen one was built.

| Option | Verdict |
| --- | --- |
| Fewer records: merge the history and the log, drop the marks | Ground nodes of 0.2.0 share the store during an upgrade and need all of them. Tenants may read the log but not the history. One inode and one block a release would remain |
| Move old records into sorted runs, and delete their names | An exclusive create would no longer decide a release alone: each would search dozens of runs, and race with their merges |
| SQLite for old records | A paused writer blocks the other nodes, and a tenant cannot read a write-ahead log without write access |
| Replace old records with hard links to a shared gzip file | Chosen. No name ever disappears, so the release protocol is unchanged, and only `read_record` knows of packs |
| Let ground nodes compact by themselves | They cannot tell that no node of 0.2.0 remains, and such a node takes a packed history entry for a loss. So it is a command |

A pack has 64 KiB of text, because each read inflates all of it. A lone release then needs 0.065 inodes and 1.16 kB.

The names remain. A record and its proof take 48 and 88 bytes of an ext4 directory, and 56 and 96 in XFS, whose directories end at 32 GiB. The manual's
limits follow from that and from ext4's documented 2 billion entries with `large_dir`; they were not reached in a test. Subdirectories would remove
the limit, but 0.2.0 creates its records at the flat path, and two paths for one file ID would be two commit points.

## Deliveries

`.copy` and `.published` now end with the delivery. A paused second process could then select a new copy, so it reads `.finished` after that.

Seed 1737 kept `.finished` for good: the removal failed, the expiry saw the content and kept the record, and the clock stepped back before the removal's
retry, which therefore took the expiry for still due. No task now infers from the clock that another will run: the later one repeats the earlier
one's action. Running 20,000 seeds then found seed 13727, where the store was swapped between its check and the write of a cursor.
