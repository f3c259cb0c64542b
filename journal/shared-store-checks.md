# Thirty-two ground nodes on one catalog

[At full size](store-choice.md), two costs grew with the fleet and not with its work: the stores' checks, and the catalog's write lock.

## The checks

Each node checked each store every 2 s, with six requests and a transaction. The check bounds how long a restored or replaced store stays unnoticed, so it could not just run less often.

| Option | Verdict |
| --- | --- |
| Check a store only before a node relies on it | Not built. Most small files would wait for six requests in series, and a busy fleet would again check every pair |
| One node checks, and marks a failed store in the catalog | Not built. A node with wrong credentials would close the store for all, and a checker that dies marks nothing |
| **Count the passed checks in the catalog.** A node skips its own while the count advances | Chosen. Silence is the failure signal, and each fault is still a node's own finding. It compares no clocks of different machines |

A node knows only that a new count is younger than its previous read, so it trusts it until 2 s after that read. The bound is thus unchanged.
The row also has the latest journal entry that the check has found. Otherwise, the next checker would have an old one, and other nodes' new entries could hide a restore from it.

A node still checks for itself after an error, in each new epoch, during an adoption's challenge, before it opens or closes a session, and one store after the other every 2 s.
So a fault that only one idle node has, such as a missing route, now shows after up to 2 s for each store, or at its first write. Each journal entry still checks its predecessor.
Directories are not shared, because a mount can differ between processes. Neither are fewer than four stores.

`benchmarks/store/idle_checks.py` has 32 nodes, 32 prefixes of one MinIO at 30 ms, and PostgreSQL. Each variant ran once, on a machine with a load above 100.

| Variant | S3 requests a second | Database, cores | All ground nodes, cores |
| --- | --- | --- | --- |
| Each node checks each store | 2,655 | 0.43 | 1.40 |
| Whoever sees no new count checks | 1,120 | 0.39 | 0.74 |
| The node that has counted last repeats its check after 1 s, before any other is due | 561 | 0.31 | 0.64 |

**Wrong guesses.** In the first version, nodes that started together stayed in step and shared nothing; the test in virtual time showed that. The second still grew with the product, because every node whose turn came
during a check started one too. The database gains least, since each node now reads the counts every 0.6 s, beside its polls for commands, keys, backups and logs.

## The write lock

A segment's record decides nothing, and losing it only makes the source send again. On PostgreSQL it now locks only its upload's row, and commits without a sync. So do a manifest, a lease and a check's count.
The SQL is the same for both databases: the first statement updates the upload's row. SQLite has one writer anyway, and keeps grouping these transactions.

- The protocol model needs no change. It has no segment records, and the commit compares each one with the manifest. A later synchronous commit flushes all earlier ones, so a release implies its records.
- Such transactions are not grouped, because two groups would lock their rows in different orders. A removal deletes the upload before its segments for the same reason.
- An upload's handle stays synchronous. After its loss, nodes would fill two multipart uploads, and find out only at the end.

`storage_benchmarks --benchmark_filter=record_segments` has 32 clients with two threads each. 35 Gbit/s need 520 records a second.

| Three alternating runs, on a machine with a load above 100 | Records a second | Median wait of another write transaction, ms |
| --- | --- | --- |
| Under the write lock, with a sync | 457; 597; 547 | 97; 75; 82 |
| Under the row's lock | 38,000; 41,100; 45,600 | 1.8; 4.1; 2.7 |

The new runs last only 0.3 s, and had more than four cores.

## Smaller findings

- **A slow catalog's creation caused repairs,** and the suspected revocation was true: the data had gone to nodes that then withdrew. Each refresh of the stream keys also saved them, so with syncs of 1.5 s the exchange took 12 s,
  while the first node had already announced its keys. The save is now a job of its own, and only the announcement waits for it: 6,400 to 9,700 repaired symbols before, none in eight seeds now. Withdrawing earlier gained nothing.
- **A slow store that new files avoid** has no waiting segments, so it raised no fault. It now does once its writes have, for 10 s, taken over 0.5 s and four times as long as most others'.
  An avoided store gets one write in 20 s, so the fault takes that long. The simulator's clock stands still within a job, so only real processes show this.
- **Duplicate multipart uploads** of a file are aborted by key when its upload is removed. Those of a second copy stayed for good, and are now aborted after its completion.
- **Ended acceptances stay.** They are the only record of a lost file, and a tenant's answer about an evicted one. Each has a row in the ledger or needs an operator, so they grow no faster than the ledger.
  A million of one tenant add 0.2 s to its estimate on SQLite. Forcing the index of open rows cost every tenant 0.25 s beside 120,000 of those.

## What remains

1. Each node polls the catalog for several things separately, which is 0.3 cores for 32 idle nodes. One read of a few version numbers could replace those polls.
2. Every node still collects every store's staging every five minutes, with a check and a write transaction each.
3. `simulate-faults` has only directories and SQLite, so `SharedChecksTest` and `SegmentRecordTest` alone cover these two changes.
4. A store that is marked as stalled raises the fault only on a node whose files then move, or whose own writes are slow.
