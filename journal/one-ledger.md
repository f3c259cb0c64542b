# One ledger

## Problem

The [catalog](catalog.md) existed beside the ledger of 0.3.0, and was off by default. Two designs meant two halves of every command, and most tests,
fault trials and planted defects checked the design that was leaving. Commit e2576d3a is the last with the old ledger as the default.

## Decision

The old design was deleted at once, and its tests were ported, not dropped. Keeping it behind a switch was rejected, because every store
[migrates](../docs/deploy.md#migrate-the-stores), and the released executables serve as the baseline.

With it went the comparison of stores in `transfer/ground`: the states *confirming* and *failed*, and every table by store index. To the receiver the catalog is one
store that chooses among its locations, so those tables had one entry. Sources still read a deferral's store index, because 0.3.0 ground nodes send it.
`failed_stores` now counts the stores that fail their check.

## What the ported tests found

I expected the port to be mechanical, since the catalog had passed a model check, its own fault tests and a review. It found these:

| Fault | Found by | Fix |
| --- | --- | --- |
| A write between the last check and the rename got a receipt | `WriteDuringTheRenameGivesNoReceipt` | The open file is checked again; a difference makes the publication unresolved |
| A file that had left a hung store waited for it, in the removal of its abandoned upload | By reading, after `FailedStoreRecoversWhileAnotherHangs` failed. `ReleaseDoesNotAccessAnAbandonedUpload` | Only a collector removes abandoned uploads |
| A blocked tenant directory counted as an outage of the store | `BlockedPublicationIsNoFailureOfTheStore` | A conflict is no evidence about health |
| An interrupted upload kept the space that its repetition needed | `InterruptedUploadLeavesItsSpaceToItsRepetition` | A lack of space abandons the file ID's uploads without a manifest |
| A removal was recorded although the volume was replaced after its check | The delivery trial, 4 of 300 seeds | The store is checked afterwards too |
| A release by a hedged call was not counted | `HangOfAllStoresCausesBackpressureInsteadOfRetransmission` | The replaced job reports it |
| A batch's only hedge could go to a blocked store if the working one was slow, and then waited for the 5 min timeout | `test_blocked_calls_to_two_stores_do_not_delay_the_third` under load. With the ground node paused for 0.1 to 0.5 s at a time, 5 of 10 runs failed before the fix, and 0 of 20 after it | A batch gets one attempt for each store, and the selector omits a store whose writes have been blocked for 2 s. The two were measured only together |
| A stray file with a large number in a journal exhausted a recovery's memory | The new fuzz target `store_recovery` | Such a name is ignored |

One promise is weaker than in 0.3.0 (a known issue). A small file whose tenant's directory is blocked is not staged, so its source repeats it at intervals of 2 s to 15 minutes; a large one is still sent
once.

## Where each C++ test went

| Suite | Now |
| --- | --- |
| `DeliveryStoreTest`, `DirectoryStoreTest`, `StoreFormatTest`, `GroupSyncTest`, `EarlyReadBackTest`, `ReleaseRemovalTest`, `TimestampResolutionTest`, `TenantRemovalTest` | Ported. The last covers 4 operations after the rename instead of 12. The first removal test now collects before it looks for leftovers |
| `StoreFaultTest`, `StoreFaultCheckTest`, the two duplicate writes, `GuardedStoreFaultTest` | `CatalogFaultTest`, `CatalogFaultCheckTest` and `DuplicateSegmentTest` already checked the same |
| `StagedContentTest`, `CommittedContentTest` | Ported. Damage at every operation now also covers overwrites and `publishing/`. Gone: replacement records, claims of workspaces, proofs in the ledger, a damaged manifest file. `ReleasesMoreFilesThanOneDirectoryHolds` passes |
| `S3StoreTest` | Ported. Three tests of late ledger writes became two of journal entries. Gone: `DeleteObjects`, and records of hash steps |
| `GuardedStoreTest` | Wrong, empty, restored and swapped stores: `RestoredStoreTest`, `CatalogStoreTest`, `test_store_identity.py`, `test_catalog_recovery.py` and the operator mistakes of `simulate-faults`. Gone: marks, the history's index, audits. Concurrent adoptions and `KnownStoresTest` are ported |
| `ReleaseLogTest`, `LogCursorTest`, `UsageIndexTest` | Chains, gaps and heads are gone. Cursors, start times and totals: `ReleaseQueryTest` and the delivery trial |
| `DeliveryLoopTest`, `ProductLocationTest` | Purges, cursors and record expiry are gone. Crashes, two processes, retries, retention and products: `DeliverySchedulerTest` and the delivery trial. The interval of retries, a late replacement and a future release time are ported. |
| `EntitlementsTest` | The groups' tests moved to `queries`. The writer: `EntitlementsAddUpOverProcessesAndRegionsButNotOverWitnesses`. Gone: older nodes, and the delay of 10 s |
| `RecordCompactionTest`, `RecordPackTest`, `RecordMaintenanceTest`, `LineSorterTest`, `ReadBackIntervalTest`, `LogRestoreTest`, `Format1ContentTest` | Their subject is gone, or belongs to the migration. A restore of commands: `CommandThatARestoreHasLostFailsAndBlocksNoLaterOne` |
| `FailedStoreTest`, `StoreIsolationTest` | No file belongs to a store any more, so all files must finish while one fails. Gone: three tests of deferred files of a failed store. |
| `SlowStoreTest` | Ported. Free space steers a file to the slow store |
| `BlockedTenantTest`, `RepeatedIdTest`, `StagingDamageTest`, `StoreHealthTest`, `StoreClosureTest` | Ported. A file ID whose publication never began is now free for another segment size, where it was a conflict |

## The fault trials

Every trial runs the catalog's code on SQLite. The delivery trial runs `DeliveryScheduler` against a tenant that behaves as a bucket or as a directory. My first tenant
was neither, and leaked staged copies in 6 of 3,000 seeds that no real destination leaks. Deletions of staged files now also hit `publishing/`. I let bit flips hit it too, but seed 4002687 then damaged a
release through its upload's hard link, which is outside the promise, so flips stay in `staging/` as before.

A third of the delivery and command trials also restore or lose the catalog. The [review](#the-review-of-the-port) states what they excuse then.

15,000 new seeds from 5000001 pass, at 0.22 s of CPU time each on a shared machine. Earlier runs on other seeds found the faults above, and two more stale copies in the delivery trial, whose
monotonic clock had not reached the hourly cleanup. The slowest seed, 5009790, needs 114 of the 120 s that it may take.

Each planted defect of the old code has an equivalent under its name, except three that the catalog already had: `ignored-product-announcement` is `catalog-uncancelled-members`,
`no-ledger-check` is `catalog-no-entry-check`, and `no-rollback-check` is `catalog-ignored-heads`. Twelve were applied and caught: the eight new ones, and the four `catalog-*` that name `simulate-faults`.

## Earlier reproductions

Of 93 scripts that reproduce earlier faults of the ground, 72 pass. One of those, about entitlements on a slow link, failed once on the loaded machine. One fails as it does on 0.3.0:
a live backup in the wrong order. Twenty cannot set up their fault, because they wait for or change the old records:

| Fault | The same promise is checked by |
| --- | --- |
| Staging is deleted, in a directory or on S3; a ledger write takes effect late; a lost file is cancelled | `ReceiptImpliesContentIfAnAreaIsClearedAtAnyOperation`, `CollectionDuringACommitKeepsItsObject`, `JournalEntryThatTakesEffectAfterItsRefusalLosesNoObject`, `DamagedFileCanBeCancelledByItsIdAlone` |
| A lease expires during a transfer; Btrfs drops a tombstone | `SegmentRenewsTheLease`; `TombstoneIsSyncedBeforeTheDirectoryOfTheTenant`, which checks the order but not a real Btrfs |
| A foreign older store; a receipt without a known head; a restore that lacks the ledger; a release while the history loads | `test_store_identity.py`, `test_catalog_recovery.py`, and the operator mistakes of `simulate-faults` |
| The log repeats or omits a release, also after a truncated reply | The delivery trial, and `StaticPageOfAGatewayIsNoRecord`. A listing no longer reads a bucket |
| A removed retry returns; retries are slow; an outage leaves deliveries unresolved; an unsynced copy is recorded | `FailedFileStaysInTheBacklogUntilItIsAbandoned`, `EveryFailedFileIsRetriedWithinAMinute`, `EachFileArrivesOnceAfterCrashAtEveryWrite`, `test_copy_of_a_killed_process_is_synced_before_it_is_recorded` |
| A store is used during its restore; a downgrade of the ground; a hard link to a store's file is sent | No longer promised: commands are in the catalog, the migration is one-way, and `send` refuses by path |

## The review of the port

The trials of e2576d3a never restored the deliveries' or commands' records, so no earlier check was lost. But the new excuses held for the rest of a trial after any restore, and hid bugs.

| Subject | Verdict | Now |
| --- | --- | --- |
| Delivery after a restore | Rejected | The tenant's history reverts with the catalog: only a copy or event since the backup may repeat, once, and never beside its earlier copy. Only a file whose copies changed since then may need `--again` or `--abandon`. Retention and products are checked, and no file may leave the store before its event |
| Listing after a restore | Narrowed | A release repeats once, and only if the backup lacks it or an adoption follows |
| Commands after a restore | Narrowed | A command may fail only with a conflict, and only if a lost one may have reached the satellite with its sequence number or a later one. Only a lost upload extends the wait. Its partial file must disappear, which takes 15 minutes of probes |
| A clock that advanced 100 days a step; the tenant's two kinds | Rejected; accepted | One minute a step again. A bucket's ended upload cannot be resumed |
| `SlowStoreTest`'s trigger; `FailedStoreRecoversWhileAnotherHangs` with small files | Rejected | No trigger. The original fault with mixed files is back; only its recovery phase has a small file |
| The deterministic tests of a paused delivery; the removal from a full store | Dropped wrongly | `PausedProcessRepeatsNoDeliveryOfAnother`, `FullStoreDoesNotPreventARemoval` |
| No repair between two regions | Restored for a second batch | 5 of 25 runs repaired in the first batch, and 0 of 40 after a delay of 3 s. The likely cause is a node that gets its addresses while streams are in flight |
| Pinned seeds | They no longer reach their bugs | Three of three passed with their fixes reverted, while each cause's deterministic test failed |
| Planted defects | Accepted | All 40 were caught at ccc423f6. `early-retention` and `ignored-earlier-copy` are new |

| Bug | Found by | Fix |
| --- | --- | --- |
| A delivery that starts before the recovery of a restored catalog copies a file that the destination has | Seeds 226 and 542 | A changed history counts as a loss at once |
| The search for an earlier copy stopped at the first free path | Reading | It tries every path |
| An adoption relied on an unsynced epoch record, so a power loss looked like a restore, and a delivered file needed `store resolve` | Seed 6615 | It syncs the record |
| A full store could not remove a small file, because the removal created `staging/` | The ported test | The removal uses `publishing/` |
| An identical file at `TENANT/FILE_ID` blocked its release | Its author | The file is verified and synced, and the blob becomes its tombstone |
| A stalled upload moved although no other store had space, and sent 6.8 of 25 MB again | Its author | It moves only to a store with space |

Staging a blocked tenant's small files as uploads would send them once. It was not built, because their separate syncs would delay the other tenants' files in the same batch.

## 30,000 further seeds

At b9bfae02, 29,991 of 30,000 seeds from 8000001 passed. No failure lost or repeated a file. Two further faults came from reading. Each fault has a test that failed before its fix.

| Fault | Found by | Fix |
| --- | --- | --- |
| A restore lost a staged copy's handle and renumbered its row, so the copy stayed in the destination | Seeds 8000151, 8001213, 8003730, 8015782, 8016560 | The delivery of a release from before a loss discards the other copies with its tag |
| No node reported a restored store that lacked only the closure of a session without a batch | Seeds 7001053, 8000313, 8007248, 8009111, 8011371 | `check_store` checks the latest such session among eight. My first fix checked only the latest session, and a later batch hid the closure in 8000313 |
| **A cursor skipped releases** if a newer backup replaced an older one whose import had numbered them differently. The epoch's nonce does not help, because the adoption copies it | `CursorSkipsNoReleaseIfANewerBackupReplacesAnOlderOne` | An epoch record has its catalog's `loss_epoch`. If that follows the adopted catalog's epoch, cursors start again. Restarting them after every adoption would repeat the whole log after an ordinary restore |
| **A rebuild from a bucket failed** with 4,200 unsaved entitlements or waiting uploads of 16 KiB each, whose record exceeded 64 MiB | `test_bucket_keeps_small_rows_whose_total_exceeds_the_limit_of_one_response` | A record takes about 8 MiB of each table. Above 16 MiB in total, small uploads get records of their own. With 16 threads for those, the test took 29 s instead of 102 s, in one run each on a busy machine |

## Behavior in detail

- A store is a directory or an S3 location. One row of the catalog decides a file ID, and each store keeps a
  *journal* that can restore the rows. A *session* is one node's chain of exclusively created journal entries in one store. A batch of files takes these steps together:
- 1: *Claim* each file ID in the catalog, which revokes earlier claims: The claims' numbers order all *proposals*, so a dead node blocks nobody.
- 2: Store and verify the content, and journal the proposal: The journal has it before anyone can see it.
- 3: In a directory, *pin* the claim, and rename the content to `TENANT/FILE_ID`: No later claim revokes a pinned one. The rename happens once, and leaves a tombstone.
- 4: Insert the row and list the release, unless the claim is revoked. Then sign the receipt: A receipt implies a durable and listed release.
- 5: Journal the outcome, and then remove the tombstone or the losing content: A rebuild needs no other evidence.
- Any node may *close* a session: it fences it in the catalog, seals it by creating its next entry, and lets each proposal without a later claim win.
  Each start of the database begins an *epoch*, which the stores record and which closes all sessions, so a former primary can release nothing more.
  A database that was restored or promoted may lack claims, so it first reads every store's journal. One that was only restarted skips the stores that fail.
- A session ends after an hour, and then gets an *archive* of its rows, which is checked every 30 days. A rebuild needs either the archive or the entries.
- `journal/`, `archives/`, `epochs/`, `format`, `catalog`: What prevents a second release. It is never pruned.
- `backups/`: The catalog's commands, policy and deliveries.
- `publishing/`: In a directory, files on their way to a tenant, and tombstones. Do not delete them.
- `objects/`: Second copies, and on S3 the staged and released files.
- `staging/`, `temporary/`: Uploads. If they are deleted, sources send their files again.
- `log/`: The listings that tenants read.
- A file of several segments is an *upload*, which any number of nodes fill. It is removed once its source has been silent for `lease_hours`.
- The ground also computes the file's SHA-256 that it signs, although no node may see all segments. Each stream's header gives the hash's state
  before its segment, and the receiving node records the state after it. The commit follows these steps from the initial state, and reads
  any segment whose step does not fit, so it never trusts the header.
- A file that changes before its rename is read again. `crossflow releases verify` finds later decay.
- A node recognizes a copy by the inode or the `Last-Modified` of `format`. There it repeats a receipt only for a file that is intact, or that `releases deliver` has removed.
  It does not recognize a restore that keeps both that record and the whole journal, such as `rsync --inplace`.
- Prefer timestamps in nanoseconds. With seconds, as on ext4 with inodes of 128 bytes, a large file can wait a second before its read-back.
- A directory store allocates all of a file's blocks when its first segment arrives, so a file that has started can always finish.
  Files leave up to 16 MiB and 16,384 inodes free for the store's records. A file that does not fit waits on its satellite.
- Each store has a random *identity*, and a session's last entry behind a receipt is its *head*. Every node remembers both, and one intact node is enough. No session
  continues after a restart, so new releases cannot hide a loss. A node without that memory also refuses the catalog of a fleet with another CA.

## What remains

1. The ground could tell a satellite at once that it has lost a command. No trial adds or retires a store.
2. After an adoption, a cursor that is older than the store's last epoch repeats the whole log, because that epoch has no `cursor_limits`. The trial restores only its latest backup.
3. `DeliveryStore` and `RecordStore` each have one implementation. They remain because they keep SQL out of `transfer/ground` and the command code, but `list_tenants`, `list_file_ids` and
   `remove_release` serve only tests and the emulator. `LedgerRecord::log_position` is read by nobody.
4. `test_ground_node_without_a_store_relays_the_files_of_a_station_that_reaches_no_other` timed out once under load, and has passed 20 times since. The cause is unknown. Its teardown takes 20 s.
5. `TransferNetwork` cannot suspend a call in the middle, so no test shows a commit that hangs in one store beside a working one.
6. Trace the repairs at the start of two regions.
7. `check_store` checks one session without a batch, among the latest eight. A restore that removes only an older closure is not reported, and affects no file.
8. The log's small entries still share one snapshot, and the backup reads up to 10,000 changed rows before it truncates them to 8 MiB.
