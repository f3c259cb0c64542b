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
That fix shifted the random draws, and seeds 12429 and 12896 showed that a product could expire before the retry of one member, which then made it incomplete again.

## Queries

All times are from 8 cores at a load average of about 20.

With 198,000 releases in bursts, the records shrank from 1.09 inodes and 6.2 kB a release to 0.046 and 0.99 kB. The compaction took 584 s, of which
nine tenths were renames on a volume mounted with `discard`. `releases list --json` needed 80 MiB before its external sort, and 28 MiB with it. It took 17 to 19 s,
and 60 s after the compaction, because the ledger's order makes it inflate one pack for each record.

`status FILE` waited 1.5 s for the satellites before it read the ledger, because a satellite without the file does not answer. It now waits 0.1 s,
reads the ledger, and only then makes the long search. `usage` rewrote or sorted a whole day's samples, and now only an hour's.

`measure_queries.py`, with ten million releases of one tenant, three times each:

| Query | Time | CPU time |
| --- | --- | --- |
| `status FILE`, from the ledger | 0.14 s | 0.02 s |
| `releases list --cursor`, nothing new | 0.03 s | 0.02 s |
| `releases list --since`, 1,000 lines | 0.16 to 0.21 s | 0.08 to 0.10 s |
| `releases list --cursor`, 3,500 lines | 0.43 to 0.58 s | 0.20 to 0.23 s |
| `usage`, nothing new, also for a period between the middles of two hours | 0.05 to 0.09 s | 0.02 to 0.04 s |
| `usage`, 3,500 new releases | 0.36 to 0.43 s | 0.14 to 0.15 s |
| `usage` without an index, once | 591 s | 290 s |

What remains is the parsing of manifests, about 30 µs each, with a flat profile. `--since` also makes one read for each earlier session of a ground node.

## Without an operator's schedule

A default installation ran neither `compact` nor `usage`, so it would run out of inodes, and its first bill read the whole log.

| Option | Verdict |
| --- | --- |
| A systemd timer in the package | Not built. It needs a second copy of the store's location, credentials and writable paths, and cannot see an old ground node either |
| The first ground node by name does both | Chosen. Telemetry now states that a ground node reads packs, which removes the objection above. Both jobs tolerate a second runner |

Packing starts a week after the last upgrade, so a downgrade stays possible. A ground node of 0.2.0 that shares no station with the first one is not seen.

## Faster queries

`measure_queries.py` is now harder: it has 2,080 closed sessions, and each new release has its own log entry. It ran on an idle 8-core machine, so its
times do not compare with those above. On one store of 211,500 releases, the first `usage` fell from 8.6 to 3.6 s of user time with Boost.JSON and larger reads.

| Ten million releases | Boost.JSON, one sync a page, one listing a pass | Also one set of threads a page, and a short cursor |
| --- | --- | --- |
| `releases list --cursor`, 3,500 lines | 0.16 to 0.25 s | 0.14 to 0.15 s |
| `releases list --since`, 1,000 lines | 0.13 to 0.15 s | 0.08 to 0.10 s |
| `usage`, 3,500 new releases | 0.12 to 0.19 s | 0.11 to 0.12 s |
| `usage` without an index, which a ground node now builds | 78 s | 59 s |

With 30 busy tenants, `usage` wrote 30 index updates on each call. A command now updates a tenant's index only for 1,000 new releases, and the page never does.
`usage` still reads one record of entitlements, and one of each tenant's totals, for each day of its period.

## A cursor of bounded size

A cursor had one position for each session of each ground node: 30 kB in that benchmark.

| Option | Verdict |
| --- | --- |
| Imply that each node's old closed chains are read | Not built. A chain can get its first entry after later sessions have ended, and would be skipped |
| A numbered log of openings and closings in place of the listing | Not built. Nodes of 0.2.0 do not write it |
| Name an immutable summary of the closed chains, and list the differences | Chosen. It is only a compression, so it cannot skip a release. The cursor has 218 bytes |

A cursor uses the second newest summary. A store restored from before that one, usually over 64 sessions earlier, makes it fail with an error.
Each poll still lists two names for each session, and `--since` reads one entry of each.
