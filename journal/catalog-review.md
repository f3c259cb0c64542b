# A review of the catalog on real processes

The [catalog](catalog.md) and [its readers](catalog-queries-and-delivery.md) had passed a model check, a simulation and their own process tests. This review,
by someone who wrote neither, read the code behind each promise, and then tried the likeliest break. The machine was shared, so it reports no times.

The release protocol held under every crash, pause and failover. All findings are at its edges: an operator's mistake, a reader that trusts the
catalog without looking at the store, or delivery state that a restore takes back.

## Findings

`tests/system/test_catalog_mistakes.py` has a test for each, except where another is named. Each but that of 10 was seen to fail before its fix.

| # | Trigger | Result | Fix |
| --- | --- | --- | --- |
| 1 | `sqlite3 .restore` under running nodes | The incarnation stayed, and open sessions wrote their `last_entry` over the gap, so not even the heads or a restart showed it. Seven restores made 357 of 1,350 releases repetitions | The incarnation includes `schema_version`, which the backup API increments. A session also asserts its own head |
| 2 | `store adopt` on the one node with a wrong catalog, or with `--create` and no volume | It overruled the working nodes. 7 of 20 acknowledged files were then "gone" | An adoption first challenges the running nodes |
| 3 | A bucket is restored or emptied under a running node | The open session released into it, and its new entry hid the restore from other processes. Only a directory checked the previous entry | A bucket checks it too, concurrently with the write (`OpenSessionReleasesNothingIntoAnEmptiedBucket`) |
| 4 | A superseded catalog, or a backup from before the last start | Nodes refused it, but listings, the API and `deliver --follow` omitted releases without an error | A node that finds a later epoch in a store marks its catalog as unrecovered |
| 5 | Swapped stores, or a restored one before its adoption | `releases fetch` exited with 0, and called 6 of 8 files "taken or removed" | It checks a store in which a file is absent |
| 6 | `deliver --remove-after --store BACKUP` | It emptied the backup, and the real store kept the files for good | Each removal checks a directory store |
| 7 | A restore of the catalog after a delivery | Each restore added a copy under the next candidate name, and the third made the delivery fail for good: 23,068 copies of 15,983 releases. A file that had been removed from the store failed at once | A delivery from before the epoch looks for its content in the destination |
| 8 | A volume is unmounted during a recovery | The recovery created a store in the mount point | Only a store that never had an epoch record may be created (`RecoveryCreatesNoStoreInAMountPointThatAppearsAtAnyStep`) |
| 9 | A repeated `send` of a delivered and removed file, after an adoption | The release became unresolved and left the listing, against the manual | The removal confirms the publication |
| 10 | An SQLite catalog inside a store on NFS, with two machines | By reading: both would use one log, whose index is shared through memory | The incarnation file names the boot ID of its holders. The test imitates the other machine |
| 11 | `?password=a&sslpassword=b`, and a cursor that names another tenant | The second password was in the store's pointer, which tenants read. The cursor came back with the length of that tenant's log | Both are withheld |
| 12 | `deliver --follow` starts during an outage | It exited | It repeats its whole start. A wait for the open alone lost the race with a node's recovery (`test_catalog_commands.py`) |
| 13 | A damaged journal entry, and then the loss of the catalog | The rebuild omits its files without naming them, and `releases verify` passes | [Archives](catalog-operations.md#archives-and-losses) |

For 1, the assertion of a session's head is not enough alone. The pin and the final transaction of a batch name the same entry, so a backup between them
passes it. A counter of transactions fails too, if a restore falls between two that were prepared concurrently.

For 4, a reader could check the stores itself. But a listing would then need every store's credentials, and hang with any of them. The mark needs one node that still uses the
superseded catalog. For 10, a list of network file systems would refuse one machine with an NFS volume, and miss the next file system.

## The audit

`tests/system/audit_promises.py --only-catalog sqlite|postgres [--bucket]` runs two satellites, three ground nodes and two stores. A fifth of the file IDs come from both
satellites with different contents, 15% are cancelled within 50 ms, and one in 150 has three segments. The tenant removes each release at once, or with a bucket, a delivery copies it.
A listing follows a cursor throughout. At the end, every ID is offered again with other contents. The existing checker judges the history.

Its faults are kills and pauses of ground nodes; an unmounted store, also across a restart of the database with `store skip`; a needless adoption; a restored or removed catalog; a restarted
or paused primary; the promotion of an asynchronous standby beside a running or paused primary; and a killed MinIO.

| Runs, on tmpfs | Faults | Releases | Violations |
| --- | --- | --- | --- |
| Only restores into the open SQLite catalog, before the fix | 7 | 1,350 | Finding 1 |
| Two with a bucket and a delivery, before the fix | 74 | 23,610 | Finding 7 |
| Five others, during the fixes | 144 | 39,550 | None |
| Five new seeds with the fixes, on both databases, with and without a bucket. Only one has the fix for 3 | 193 | 50,980 | None |

The failed runs show that the checker can fail. One further run stopped because a publication in progress had created an empty tenant directory in the mount point, which the
audit now tolerates. With a bucket, the audit cannot show an early acknowledgement, because it learns of releases from the listing.

## What held

- 55 accepted names and metadata entries with quotes, NUL, escapes, `$1` and 4,000 bytes, on both databases, through filters, verification and delivery. The satellite refuses text that is not UTF-8.
- No password in logs, faults, routes or commands' errors. A tenant can read neither the SQLite files nor the journal.
- A full store that also holds the catalog drained through `deliver --remove-after`. A truncated catalog gives a fault.

I expected the journal's world-readable entries to reach tenants, and NUL to break a whole batch in PostgreSQL. The directory's mode and the JSON encoding prevent both.

Not tried: power losses, hung stores, `fleet cancel` of products, and a restore of a store under load. The simulation covers some of these.

## What remains

[The next entry](catalog-operations.md) has closed 1, 2, 4 and 5, and most of 6. Before the catalog becomes the default:

1. **Every restart of a one-machine site needs every store**, or an operator's `store skip`. The old design lost only that store's share. A clean shutdown could record that no transaction was lost.
2. **The default location.** Inside a store, the catalog is lost, restored and filled together with it, and the manual's live backup with `tar` copies a database in use. Its log reached 41 MB after
   about 700 files, and a store reserves only 16 MiB. A full catalog volume raised its fault only after 24 s, because the probe's one page still fitted.
3. **Most delivery tests do not cover the catalog.** Of 131 in seven files, 76 fail on one, with a timeout of 10 s. The five that I read depend on the old records or on a file's store. Port them before the old code goes.

For the migration, and for adding and retiring stores:

4. **Scrub the journal** (13). The catalog has the rows from which a damaged entry could be rewritten, but only until it is lost. An adoption should name what it omits. Archives and two copies need the same scan.
5. **A loss is not recorded.** After an adoption, the rows of the files that the store lacks stay releases, so `fetch` calls them removed, and they cannot be told from taken ones. Retiring or repairing a store needs that fact.
6. **Readers check stores only in part.** A tenant's `fetch` and a removal from a bucket check none, and a delivery that outlives all nodes of a superseded catalog waits silently.
7. By reading: after any restart, two undelivered releases with one name and the same content share one copy, because of the fix for 7.
