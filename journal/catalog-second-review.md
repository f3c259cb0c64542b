# The catalog's backup in its stores, and a second review

A second reader of [the catalog's operations](catalog-operations.md) tried the likeliest break behind each promise on real processes. The machine was shared.

## The loss of the ground machine

In 0.3.0 the stores held everything. With the default SQLite file, the machine's disk took the commands, the policy log and the deliveries' state with it, and
a restored catalog lost the later ones without a fault. These options were weighed by reasoning:

| Option | Why not |
| --- | --- |
| A periodic copy of the SQLite file | Its cost grows with the ledger, so the window would be hours. It does nothing for PostgreSQL |
| Entries in the release journal | A delivery is another process without a session, and each file would wait for one more sync |
| A delivery cursor for each tenant | A rebuild renumbers the log, so retention could pass an undelivered file |
| Triggers that log the changes | The two databases need different SQL |
| **A snapshot of the documents, and the changed rows of three tables** | Chosen |

A row's *stamp* is an expression of its state, and a partial index holds the rows whose saved stamp differs. So deliveries needed no new statement, and an idle
pass writes nothing. A saved delivery names its release by the claim number: a file ID that is released again after a loss must not count as delivered.
A copy in progress returns as waiting, and takes the path of a restored catalog, which looks for it in the destination.

Each record takes a claim number, which the catalog commits first. A higher one in a store thus proves a loss, and the recovery replays it before any query or
command is answered. That also reveals a rollback which keeps the file's inode and has lost no release. Commands and policy are saved before their reply, and the rest every second.
If that fails, a command is unconfirmed, and a policy change warns. The records go to the first active store that answers in 3 s. When a store leaves or is adopted, all rows are saved again.
My first snapshot held the whole command log, which a bucket cannot return above 64 MiB. Each document above 16 KiB is now a record of its own.
The delivery and removal of 20,000 files wrote 40 records with 7.9 MB, and the last one followed within 0.6 s, in one run on each database.
Telemetry returns by itself, and the stream keys are omitted so that no retired key lasts.

`test_restored_catalog_sends_no_command_that_a_lost_one_has_overruled` still failed afterwards. A control without the restore failed too: both commands run, in their order.
The test now requires the later command to succeed, unless the catalog is refused.

## What the review tried

| Attempt | Result |
| --- | --- |
| A rollback of the whole machine with its inodes, and the promotion of an asynchronous standby, each while a store is down and all files are sent again | No second release. The stations' heads end the automatic skip, and `store skip` is refused |
| Two retirements under `deliver --remove-after 0s`, with ten kills of the node during the command | 401 files, each delivered once |
| A full catalog volume, also across a restart; moved state directories | Files only wait |
| A tenant reads the exported log of the first store, which is then retired | **It saw no new release and no error.** The retirement now leaves the successor's location in each log, and the same command and cursor continue |
| A file is resolved as lost while its writer is down, which then closes its session | **The closure inserted the row again,** as a listed release. It now skips lost rows. A test of the backup found this, in 5 of 12 runs on PostgreSQL, and in none of 12 afterwards |
| The manual's restore of the SQLite file, read beside the packaged unit | A copy by root would be readable by tenants, and not writable by the node. The manual now gives the owner and mode. The package has no purge script, and the default path is in the unit's `StateDirectory` |

## A receipt for a file that a restored store lacks

A live `tar` backup misses a release, the contact ends before the receipt arrives, and the store is restored. The satellite then deletes its copy.
The restored store signs nothing: it reports the fault `publication`. The receipt is the one from before the restore, which the station has queued. With the station restarted too,
the satellite keeps its file. No ledger can recall a receipt that was true when it was signed, so this is the loss of an acknowledged file by a restore. The manual's order
of the backup makes `store lost` name it.

## The ported tests

| Change | Judgement |
| --- | --- |
| `bucket_recovery_limits` deleted | As strict: both expected failures pass in `bucket_restore`, which also counts the objects |
| `lost_object_that_returns` deleted | As strict. The receipt is for a new object. The race with a marker is now one transaction, and the test of a refusal after the receipt covers its outcome. The other two need an older ground node |
| A new fleet waits for all its stores | A change of behavior, which the changelog states. Nothing is acknowledged or created meanwhile, and two expected failures have gone |
| The damaged journal names the entry | **Weaker,** and its known issue had gone without its cause. Both are back |
| The audits | As strict. The excuse for a repeated release is narrower |

## A third reader

| Change | Judgement |
| --- | --- |
| A command was confirmed while every store was down | **A weakened promise** of 0.3.0, which [the delivery review](delivery-review.md) had accepted. Commands that need an order are refused again, and the others are unconfirmed on the accepting node. A policy change, which 0.3.0 refused, takes effect with a warning |
| Killed deliveries to MinIO may need `--again` | 0.3.0 listed the same issue. But the test also accepted a silent crash. It now checks the exit code, and that the bucket lacks exactly the named files |
| A restored catalog runs both commands; a restore repeats later deliveries; a lost first record | As strict. A withdrawn command still must not run. The second test removes the backup to keep its fault, and the third permits fewer repetitions |
| `FailedStoreRecoversWhileAnotherHangs` | **Weaker:** no large file used the recovered store. One does again. With mixed files after an outage of all stores, 4 of 60 still waited for the hung store after 300 s, which is now an expected failure. In 0.3.0, all files of a hung store waited |
| `SlowStoreTest`, `ReleaseRemovalTest`, the simulated bucket, the changed bytes, the lost keys, the damaged ledger record | As strict or stricter, by reading |
| No repair in a second batch between two regions | Accepted, but the repairs of the first batch have only a likely cause |
| The HTTP fuzz target on a real directory | Accepted. The race was the simulated disk's |

The replay passed these attempts on both databases: a withdrawal followed at once by SIGKILL and the loss of the machine; and `--remove-after 0s` after a restore and after a rebuild,
with delivered and undelivered files, each of which arrived once. `backups/` has no access for tenants, like `journal/`. Its records have a checksum but no signature,
so whoever can write the store's state can forge a delivery's state or omit a command.

## What remains

1. `simulate-faults` writes no backup, so only system tests cover the replay. Its cost beside 1,000 deliveries a second is not measured.
2. Each confirmation writes all small documents again. `backups/changes/` gains up to a record a second, and is never compacted.
3. The backup has one copy. If its store is lost together with the catalog, the other stores have at most an older one, and nothing says so.
4. A rebuild could search a directory for the files of a damaged entry. It renumbers the log, so cursors repeat everything.
5. `store add` copies no grant, so a tenant cannot read the new store's files until `tenant grant` is repeated.
6. A delivery that names a retired store cannot restart once that directory is removed.
