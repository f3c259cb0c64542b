# Migrating the stores of earlier versions

## Problem

Four released versions wrote two store formats, with a ledger, proofs, a history, release logs, record packs, delivery records and command logs, all as files or
objects. The catalog replaces them, and their code is deleted. A site must keep every answer that it has given, also if the migration is killed, runs twice
at once, or meets a process of the old version that somebody forgot to stop.

## Design

1. **Check.** Read everything that the import will read, and write nothing. A refusal then leaves the store to the old version. This is also the dry run.
2. **Register** the stores in the empty catalog, with the old lineage and a higher generation, and bind each store to that catalog by the record `migration`.
3. **Fence** the old processes.
4. **Journal** each tenant's records, 2,000 to a session of epoch 0, and import each session with the ordinary closer. Compare every row with its record.
5. **Convert** what no journal holds, and write the epoch records. The ordinary recovery then opens the catalog.

| Question | Options | Choice |
| --- | --- | --- |
| Where releases go | Only rows; or the journal first | The journal, so a rebuild keeps them, and the closer is reused |
| How it resumes | The study's archives with deterministic names; or read the existing sessions and journal what they lack | The second. The input is not constant: a tenant takes files, and a fenced node can still add a record to a bucket |
| Committed, unpublished files | Port the old publisher (592 lines); send them again; or hand them to the closer | One rename makes each a blob without an outcome, which the closer verifies and publishes |
| Releases of a copied store, and of format 1 | Hash every file; or check one when a satellite asks | The second: their sessions have a copy ID that no store has |
| Partial uploads | Convert three layouts; or send them again | Send again: all stored bytes of each file that was not committed |
| Old cursors | Start again; a table in the catalog; or an index beside the tenant's log | The index. I had built the table, but a tenant with only store access cannot read it. A converted cursor carries the ranges that it had passed, so it neither repeats nor skips |
| A damaged record | Import it as unresolved; refuse; or take the log's copy | The copy, if the log has exactly one. Otherwise refuse, because a row needs the name and the hash. A missing record indicates an incomplete restore, and needs an adoption |
| Old records | Remove them; or leave them | Leave them. The manual lists them, and a test removes exactly that list |

### The fence

A new `format` stops only a process that starts. A new `identity/current` is noticed by an audit every 2 s, which a paused node can overtake.

- In a directory, `ledger`, `history` and `deliveries` are renamed with a whiteout, and regular files take their names. No version can create a record there.
- A bucket cannot refuse a write. But since 0.2.0, a node writes a history entry before each receipt, and then checks that an earlier entry or the identity exists. So the identity
  is replaced, and the history is moved until its listing is empty. Each receipt's ledger record is visible by then. A later record gets no receipt, and its object stays as garbage.
- On S3, a ground node of 0.1.0 and a delivery of 0.2.0 check nothing after their start. Only the manual stops them.

The new identity replaces the old one in every node's memory, which would hide a rollback that only a neighbor knows. Waiting for a link would not help the offline command. So the catalog keeps
the old heads, and a node compares them before it announces the new identity.

A default SQLite file serves one machine. A node therefore refuses to migrate a bucket, or a directory on a file system that is not known to be local, by itself if several ground nodes have written its history.

## What the tests found

| Test | Size | Result |
| --- | --- | --- |
| SIGKILL at each `mkdir`, `link`, `rename`, `renameat2`, `unlink`, `pwrite64`, `fsync` and `fdatasync`, for 0.1.0 and 0.3.0 | 972 kills | The rows and the tenants' files equal those of an uninterrupted run, which a fleet then checks. The checker fails if a blob or a delivery's record is removed after the kill |
| SIGKILL after each write to MinIO | 30 kills | The same |
| SIGSTOP at each change of a directory, while a second migration finishes | 51 pauses | The same |
| A shutdown of the store's ext4 volume at each `fsync` and `fdatasync`, while the catalog's volume keeps every write | 75 power losses | The same, and each journal entry and cursor index is intact. The checker fails if the syncs take no effect. ext4 commits all metadata together, so this shows no missing sync of a directory |
| All four versions write two stores in turn and are killed under load, with packs, `--remove-after`, and file IDs such as `a`, `a.json` and `a.finished` | 604 files, directories and MinIO | Equal manifests, and each file is delivered once |
| Released ground nodes that run or are paused, under load | 14 cases | At first, 10 of 32 runs left an unresolved file: the node published between my classification and my rename. The rename now comes first. With only `format` and the identity replaced, all 14 fail |

The test of all four versions failed once on MinIO: the catalog did not open in 120 s, and the test did not yet print the node's faults. 24 repetitions passed, as did 156 dry runs after random kills of 0.3.0.
Aborting PUTs directly showed that MinIO can keep an empty directory (7 of 300 new keys), and then lists its parent as a prefix without objects. The migration took the prefix `staging/TENANT` for an upload, asked for the key
`objects/TENANT/.`, and got HTTP 400 at each retry, after the fence. It now skips such a prefix, and `test_listed_prefix_without_objects_does_not_stop_the_migration` failed before. That explains the symptom, but no log proves that it was this run's cause.

## Measurements

`benchmarks/releases/measure_migration.py`, with one tenant, files of 1 kB and every manifest compared. One run each, on 32 cores that other programs kept at a load of 45 to 95.

| Releases, store, catalog | Dry run | Migration, with its own check | CPU time | Peak memory |
| --- | --- | --- | --- | --- |
| 10,000, tmpfs, SQLite | 0.2 s | 1.0 s | 1.4 s | 59 MB |
| 100,000, tmpfs, SQLite | 2.7 s | 12.8 s | 17.9 s | 289 MB |
| 100,000, ext4 with a warm cache, SQLite | 2.9 s | 13.5 s | 17.9 s | 303 MB |
| 100,000, tmpfs, PostgreSQL | 4.1 s | 32.3 s | 14.8 s, without the server | 295 MB |
| 5,000, MinIO, SQLite | 1.6 s | 3.0 s | 2.7 s | 66 MB |

That first version held a tenant in memory, at 2.6 kB for each release, so a year of 30 million releases could not migrate. The options were:

| Option | Verdict |
| --- | --- |
| Keep only file IDs, times and marker names in memory | Still some hundred bytes for each release |
| Sort the records in a temporary file | 1.3 kB of disk for each release, and the markers still need an index |
| Tables in the catalog | The check must write nothing, and PostgreSQL would cost round trips |
| Temporary SQLite maps for every listing, and the records read in batches of 2,000 | Chosen. The log gives the times for the order, so a logged record is still read once for each pass. A small store never leaves the cache |

The cursor index now has pages of 250,000 releases. Version 0.3.0 wrote a million releases of one tenant into tmpfs, without deliveries. The temporary files were on ext4. Other programs kept the load at 50 to 100. Each figure is one run:

| A million releases | Time | CPU time | Peak memory |
| --- | --- | --- | --- |
| Dry run, in memory | 39 s | 52 s | 2,535 MB |
| Dry run, with the maps | 88 s | 100 s | 52 MB |
| Migration with its check, with the maps | 356 s and 279 s | 329 s and 323 s | 143 MB and 144 MB, of which SQLite's cache of the catalog may take 64 MB |

It used 560 MB of temporary files, and left a catalog of 451 MB and a journal of 272 MB. All manifests were equal, except that `location` is now absolute also for a relative `--store`. A cursor that had passed 660,000 releases listed the other 340,000.
So constant memory has about doubled the CPU time. In a profile of the first half of a dry run, `pread` and `pwrite` took a third, because random file IDs miss the maps' caches of 4 MB.

## Review

A second reader compared the migration with the released writers, and ran it as an operator would. Each defect has a test that failed before.

| Defect | Correction |
| --- | --- |
| `sudo crossflow store migrate` left a catalog that the service could not open, and a `format` whose time it could not update | The command switches to the owner of the state directory |
| A cursor file of 0.3.0 that held only `since TIME` counted as damaged | It is converted |
| A listing with `--tenant` reset the cursor's other tenants, at the conversion and also after each later recovery | They keep their own epochs, or their unconverted text |
| Revoking a node whose clock had been ahead invalidated its migrated receipts | The check finds a node's releases by their certificates |
| A node migrated a directory that several machines share into SQLite. The package's upgrade starts that unasked, and a later move to PostgreSQL loses the deliveries | Refused, as for a bucket |
| `--adopt` with the catalog that had lost the race for a store tried to take it from the finished one, and reported only a superseded recovery | Refused before any write, with the remedy |
| One damaged ledger record stopped the ground, and the way out made every release unproved. The command did not name that way | The log's copy is used, and the refusal names `--adopt` |
| A lost file whose workspace was never claimed became unresolved | It is sent again, as 0.3.0 did |

Before the migration, this version's `releases` commands exit with 2, and `deliver --follow` waits. Afterwards the earlier version's exit with 2. Every option of 0.3.0 still exists.
A migrated store was also retired and removed, and a rebuild from the archives then listed its releases and repeated none; that was one manual run.

Two changes have no test: a tombstone counts in an adopted store if its intent names that copy, as in 0.3.0, and its directories are synced before it counts.

The replaced tests below are as strict as the former ones, and the removed ones have lost their subjects, with two exceptions that are restored. The test of root's files checked only directories,
and so missed the first defect. The test of a restore removed the catalog before the adoption, and now also keeps it.

## The tests of upgrades

| Former test | Now |
| --- | --- |
| `test_upgrade`, `test_rolling_upgrade` | Unchanged. In the second, the ground node that is not yet upgraded is now fenced, and files must flow through the other |
| `test_upgrade_commands` | For three releases instead of one, and it waits until the node lists the command. It gains the unreadable queued command, and a node that has only the store |
| `test_delivery_upgrade`: format 1 | Ported. The released versions, instead of this one, write the state before the migration |
| The same: two downgrades | No downgrade exists. `test_earlier_delivery_that_still_runs_repeats_no_file`, `test_files_that_were_removed_after_their_delivery_are_not_delivered_again` |
| Deliveries of the last release; `--since` of format 1 | `test_interrupted_deliveries_finish`, with a real kill for three releases; `test_upgrade_delivers_no_excluded_release_of_format_1` |
| `test_mixed_publication` | `test_earlier_ground_node_acknowledges_nothing_that_the_catalog_lacks`. Claimed workspaces are in `test_migration_crashes` |
| `test_legacy_packing` | Nothing packs any more. `test_packed_records_are_migrated` |
| `test_unsigned_store` | The added node now migrates the unsigned store. It waits for the file, because the progress is a fault |
| `test_restore_after_upgrade` | The restored store is refused, and after an adoption the absent file is unresolved. Root's migration leaves only files of the node's user |
| `test_queued_recovery`: four tests that gave a new store to an old ground node | One runs the old node from the start. The other three became one, in which a deletion that 0.3.0 queued stays guarded. An old node that skips a guarded command has no subject left |

## Behavior in detail

- A million releases in a directory [took](migration.md#measurements) 5 to 6 minutes, 150 MB of memory and 560 MB in `$TMPDIR` or `/var/tmp`. An interrupted migration resumes.
  A restored, incomplete, unmounted or foreign store is refused unchanged: repair it, or accept it with `store adopt` or `store migrate --adopt`. Use each old cursor once before you retire the first store.
  To return to a backup from before the migration, also remove the catalog. A forgotten old process can confirm nothing new, except on S3 a ground node of 0.1.0 or a delivery of 0.2.0.
- The old records stay. Once you have a backup of the catalog, you may remove these from `.crossflow/`: `*.migrated`, `commands`, `delivery-*`, `entitlement*`, `log-chains`, `marks`, `usage` and
  `log/*/*-*`, and on S3 also `ledger`, `deliveries` and `staging`.

## What remains

1. Time. At the rate above, 30 million releases take at least 2.5 hours, in which the ground receives nothing, and a resumed migration reads all old records again. No large bucket and no large set of delivery records was measured.
   Skipping the finished tenants needs their cursor indexes rewritten with the new epoch. The check could be omitted after a dry run.
2. The check requires 1.5 kB of free space for each release in a directory, but knows neither the catalog's volume nor the temporary one.
3. A machine that exports its local store to other ground machines is not recognized as one of several. Only the manual prevents its migration into SQLite.
4. In a copied bucket, only a release with a `.copy` proof counts as proved; 0.3.0 also accepted later records by their times. That costs a hash, or a `store resolve` if a satellite asks for a removed object.
5. An old cursor is refused, with its remedy, once the first store is retired, because its index stays there.
6. A rebuild loses the imported deliveries, as it does later ones.
