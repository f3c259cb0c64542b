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
A failure is only logged, because the change is already in force. The records go to the first active store that answers in 3 s. When a store leaves or is adopted, all rows are saved again.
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

## What remains

1. `simulate-faults` writes no backup, so only system tests cover the replay. Its cost beside 1,000 deliveries a second is not measured.
2. Each confirmation writes all small documents again. `backups/changes/` gains up to a record a second, and is never compacted.
3. The backup has one copy. If its store is lost together with the catalog, the other stores have at most an older one, and nothing says so.
4. A rebuild could search a directory for the files of a damaged entry. It renumbers the log, so cursors repeat everything.
5. `store add` copies no grant, so a tenant cannot read the new store's files until `tenant grant` is repeated.
6. A delivery that names a retired store cannot restart once that directory is removed.
