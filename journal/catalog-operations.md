# The catalog as the default: its location, restarts, losses and stores

The [review](catalog-review.md) left six gaps between the [catalog's protocol](catalog.md) and a default. The machine was shared, so this entry has counts and no times.

## Where the SQLite file lives

Inside a store it was lost, restored and filled with that store, and a bucket could not hold it. These were weighed by reasoning:

| Location | Why not |
| --- | --- |
| The first node's state directory | Replacing that directory was routine, and would take the commands and deliveries of all nodes. Its mode 0700 excludes the operators' group |
| The user's state directory, named by the CA | Needs a home, outlives a deleted demo, and is ephemeral in a container |
| **Beside the state directory, with the path recorded in each store** | Chosen. Under the packaged service that is `/var/lib/crossflow` |

A node prefers its own default file to the record, or a copied site would use its original's catalog. The name hashes the first store's relative path, so
two fleets can share a directory. The nodes of a new fleet race for the record in the first store before any file exists. No file is created for a used store except by an
adoption, because an empty one would hide the record later. No machine ID was needed: a second machine simply lacks the path.

A replaced machine runs `store adopt`. An automatic rebuild would be safe for files, but two machines would then take turns and repeat deliveries.

Following the record led a node without memory into another fleet's catalog on the same machine. The catalog now names a hash of the CA.

## Restarts without every store

A recovery needs a store only for the claims that the catalog has lost. So the catalog records the *history* in which it is complete: the file's inode, birth time and
`schema_version` for SQLite, and the system identifier, timeline and table OID for PostgreSQL. While that is unchanged and the fleet knows no later head, a new epoch skips the stores that
fail or take over 3 s, and each store's own check recovers it later.

| Option | Why not |
| --- | --- |
| A record of each clean shutdown | Covers no crash, and a crash loses no transaction either |
| A counter outside the database | A second sync for each batch, and a snapshot rolls it back too |
| No new epoch at a restart | A raw copy from before the restart would be accepted |

The model is unchanged. A complete catalog is its unforked one, in which a skipped store's sessions are those that the collector closes late or never. A fork has another history, so it still needs every store, and one of
those has the later epoch. Not covered: the rollback of the catalog's volume, or a base backup started without a recovery, while a store is down and no node knows a later head.

## Archives and losses

The first idea was to rewrite a damaged entry from the catalog. But an entry also holds the outcomes of earlier proposals, by numbers that the catalog does not keep. So each closed session gets an *archive*
of its rows. The same record survives a damaged entry, restores the entries that a restored store lacks, and moves a retired store's ledger to another store. It costs one index of `files`, and 2.7 kB of memory for each of a session's up to 50,000 rows.

An absent file was taken or lost. It counts as lost if the restored journal lacks the writer's own record of its publication. A closure does not count, because it can follow the restore.
Marking such rows as unresolved would have removed them from listings, and `fetch` would have passed. So they are a table of their own, and `store resolve` ends an entry.

A receipt in a copy of a store used to confirm the file for good, which was wrong in the next copy, and compared only the size above 1 GiB. The hash is now complete, and is recorded with the copy.

## Adding and retiring

Each change starts an epoch, whose records tell a rebuild the list. The new store is created before its row, or a node without the volume would create it in a mount point. A store retires only when its tenants have taken
their files: moving them would change locations that listings have given out. `store_change_test.cpp` interrupts each command at every operation.

## The audit of mistakes under overload

`test_promises_hold_after_mistakes` ran 24 times at once beside other builds, at a load of 100 to 470 on 32 cores. Its excuse for a repeated release is narrower than before: only a claim that was pinned at the restore.

Before the fixes, 5 of 56 runs failed (the first 8 ran together), none by a check of the history: two for the faults below, one by the audit's own race, and two without a result in 200 s, whose logs were not kept. Afterwards, 48 of 48 passed, half of them with six seeds. Two runs of `audit_promises.py --only-catalog`, on SQLite and PostgreSQL, had 69 faults and 16,662 releases without a violation.

| Cause | Fix | Test |
| --- | --- | --- |
| A paused publisher created the tenant's directory in an empty mount point, as the old ledger's did | `mkdir` through `.crossflow/..` | Both audits; that of the catalog no longer tolerates it |
| A restore removed the entry of a session that was not among the latest two. The fault came and went, and the other node prevented the adoption | The check covers fenced sessions, and a challenge names the missing entry | `test_node_that_lacks_the_same_old_entry_does_not_prevent_an_adoption` |
| Two volumes were swapped between a store's check and a session's first entry, so files went to the wrong store | The opening reads the store's identity after that entry | `VolumesThatAreSwappedAtAnyOperationWorkAgainAfterTheCorrection` |
| The audit read the catalog before its schema existed | It waits for a receipt | |

The old ledger's repeated release, early acknowledgement and wrong cancellation did not occur, and were not traced in the deleted code.

## The ported system tests

These found faults of the product: a ground node's `status` trusted a restored store; `rsync -a` kept a store's copy ID; an operator's refused cancellation unlisted a file; a node without its volume abandoned other nodes' uploads;
and two nodes that each lacked the other's store moved one upload back and forth for good.

| Former test | Now |
| --- | --- |
| `store_identity`: restored store; lost ledger record; unmounted store | The catalog is restored too; a lost journal entry; no new file waits, and a repeated one does |
| `store_restore`: staging descriptor; resolution; another fleet | A file of two segments; a copied store; that fleet's catalog still exists |
| Both quota tests | Set the project on `publishing/`, where files now start |
| `ground_failover`: failed store; blocked calls | All files arrive during the fault. The FIFO is `format`, also across a restart |
| `bucket_restore`: `--as lost`; bucket without `origin`; running node | Expects a new release; a slow clock in the test of the order; a restore in steps under a running node |
| `bucket_recovery_limits` (both expected failures) | Those two of `bucket_restore` |
| `damaged_restored_object`: unreadable `origin`; marker | Unreadable copy ID; the fault stays |
| `late_restored_file`: removal by a delivery | A delivery refuses an unresolved file until a node has verified it. Only a delivery's record proves a damaged or absent one, so those two tests merged |
| The same: removal adds no record | Deleted: no such record exists |
| `lost_object_that_returns`: no receipt; final; returns before its marker | `late_restored_file`: the resolution is final, and is refused after a receipt |
| The same: two tests of an older ground node | Deleted: ground nodes upgrade together |
| `live_backup`: restored log | Deleted: the log is in the catalog (`test_restored_catalog_regains_its_files_from_the_stores`) |
| `unmounted_second_store`: no second store is created (two tests) | One test, with and without the catalog and the neighbors |
| The same: late second store (two tests); first link | A new fleet waits for all stores, also across restarts. A node never creates its store again |
| The same: mount point | With one store, since a second is never created. The listing now fails; the three expected failures of a cancellation are one |
| `unresolved_releases`: lost object; import of the log | The source discards its copy, or it would be sent again; an adoption |
| `catalog_mistakes`: damaged journal (expected to name the file) | `test_store_changes.py`: the archive has it, or the entry is named |
| `catalog_recovery`: changed `store.catalog` | Deleted: no store is without a catalog |
| The audit: deleted ledger record | A deleted journal entry |

## Behavior in detail

- One machine needs no setting. The first ground node creates the SQLite file `catalog-ID.sqlite` beside its state directory, or inside it if the parent is not
  writable, is public or is on another volume. Each store records that path in `.crossflow/catalog`, where other nodes and commands find it. A node on
  a second machine is refused: several machines need PostgreSQL.

## What remains

1. The stores now have [a backup of the commands and deliveries](catalog-second-review.md).
2. **Two copies.** Only the model has them. `archive_store_id` and `missing_files` are the starting points for a repair.
3. **Archives replace no entries yet.** An adoption still reads every entry, and each epoch lists all sessions of a store. The index `files_by_session` was not measured.
4. A tenant that reads the exported log learns of a lost store, but not of files that a restore has lost, and checks no store. The API does both.
5. A gap in the journal is named for good, and its files are not: a directory could be searched for files without a row. Such a file blocks its own repetition until its tenant takes it.
6. A rebuild must reach one live store through `store.locations`. Retiring the first store moves the tenants' logs, and drops the tables that convert cursors of 0.3.0.
7. A node that started with one store keeps `store_queue_bytes = 0` and its thread limit after `store add`, until it restarts.
8. Volumes that are swapped during a recovery can get each other's epoch record. `simulate-faults` adds and retires no store.
