# Independent promise check

The testbed's checker was written with the product, so both can share one misunderstanding. This check starts from the
manual instead. It has three parts: a black-box audit of real processes, a review of the code, and a review of every
change to a fault test. The audit found no violation. The code review found eight faults, which are fixed.

```sh
tests/system/audit_promises.py --seed 13 --duration 120   # about 300 s; --skip-shares saves 70 s
```

Repeat it after any change to the data path. The seed fixes the files and faults, but not their interleaving, so a
failing run keeps its history, logs and disks. `tests/system/test_promise_audit.py` is the 30 s version.

## The audit

Three sources, two relays, two stations and two ground nodes run on 20 Mbit/s links with 5% loss and some corruption.
Spools hold 3 to 10 MB, and segments 64 KiB. Six users submit 0 to 1.5 MB through the API, `crossflow send` and watched
directories. They retry, truncate uploads, cancel, pause, repeat delivered files, and use one ID on two satellites. A
tenant hashes and removes what appears in the store, every 10 ms and whenever a client sees an acknowledgement.

Each node is independently killed, terminated, paused, wiped and restarted on an old disk. One source never loses its
disk, and one only returns to an old one. A lost disk excuses only the loss of what was written after its copy was made.

| Promise | Check | Planted defect that it caught (events) |
| --- | --- | --- |
| 1. An acknowledgement follows the release of the same bytes | `early_acknowledgement` | Acknowledge at the last symbol (382) |
| 1. The copy is deleted only afterwards | `early_deletion`, from a stopped node's disk | The same (31) |
| 2, 5. An accepted, moved or watched file is never lost or dropped | `lost_file` | A restart skips every tenth record (39) |
| 3. No corrupt, partial, refused or truncated file is released | `wrong_release` | Segment 5 is not written (13) |
| 3. A file is released once, also after its removal, a retry or a rescan | `repeated_release` | The ledger forgets (37) |
| 4. Each backlogged tenant gets 80% of its share over 60 s | Share ratios | All flows get one share (ratio 0.52) |
| 5. Refusals are explicit, admission resumes, and nodes exit cleanly | `anomaly` | No end-to-end repair (3) |
| Every transfer ends once the faults stop | `stalled_file` | The same (23) |
| `cancelled` was requested, and the file is never released | `wrong_cancellation` | Cancel skips the ledger (41) |
| A retry is safe; `conflict` needs other contents or a cancellation | `wrong_conflict` | Every retry conflicts (315) |
| Acknowledgements, cancellations and pauses are durable | `reverted_state` | A pause is not stored (5) |
| `releases list` matches the released files | `wrong_manifest` | The ledger forgets (210) |
| Finished and aborted files free their spool space | `spool_leak` | A restart skips records (3) |

Each defect was compiled into the product and run for 15 s; the share defect ran for the whole window. The test file
also has a violating history for each check.

**The first version missed a defect.** It passed the build without end-to-end repair, because a source's restart
resumes every stalled transfer. Sources now have no faults in the last third of a run.

Promise 4 has its own fleet with one 16 Mbit/s bottleneck, so the shares have a closed form. Three tenants differ in
weight, minimum rate, file size and satellite count. A relay and a ground node are each down for 10 s of the window.

| Seed | `--fault-interval` | Faults | Submissions | Refused | Released | Violations | Share ratios |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 11 | 4 | 193 | 3,912 | 765 | 1,631 | 0 | |
| 12 | 7 | 135 | 4,126 | 774 | 1,754 | 0 | |
| 13 | 10 | 87 | 3,523 | 314 | 1,812 | 0 | 0.89, 0.92, 0.96 |
| 21 | 10 | 83 | 3,970 | 562 | 2,039 | 0 | 0.95, 0.91, 0.96 |
| 22 | 10 | 90 | 3,800 | 654 | 1,734 | 0 | 0.89, 0.93, 0.98 |
| 23 | 10 | 86 | 4,056 | 517 | 2,172 | 0 | 0.95, 0.92, 0.97 |

Each ran for 120 s: seeds 11 to 13 at commit 1f3637f, and 21 to 23 at 31d6938. The last three ran once, concurrently, on
8 shared cores with a load average of 240 to 370. Seeds 1 to 7 passed with the first version, 1 to 4 before the fixes
below.

The audit does not cover power loss, because a kill keeps the page cache. It also has no S3 store, store faults,
contact plans or large fleet.

## Faults found in the code

Each was reproduced by a failing test before its fix. Most need a limit or a partial failure that random kills never
produce.

| Fault | Fix | Test |
| --- | --- | --- |
| **False acknowledgement.** After a restart, the sender and the spool forget their 100,000 final transfers in different orders. A new file under an ID that only the sender remembered was accepted, shown as `acknowledged`, and not sent | A newer spool record replaces the final one | `HistoryLimitTest`, which lowers the spool's limit |
| **Lost data.** `send --move` sent and removed a file whose writer was between two writes | It refuses a file that is open for writing | `test_move_refuses_a_file_that_is_open_for_writing` |
| **Wrong file.** An upload with neither a length nor chunks was accepted as an empty file, which consumes its ID | Status 400 | `test_body_of_undetermined_length_is_not_accepted_as_an_empty_file` |
| **Wrong metadata.** Latin-1 metadata was accepted, although the ledger replaces such bytes with U+FFFD | Status 400 | `test_bad_requests_name_the_cause` |
| **Livelock.** Sources repeat a file query every 3 s and ignore answers after 30 s. With 2,000 resuming files and 38 ms for each store inquiry, repetitions filled the queue, and files were still waiting after 30 minutes. At 25 ms it finished | A repetition replaces its queued inquiry | `SlowStoreTest` |
| **One ground node stalled its files.** A node that had lost the store kept its rendezvous keys beside healthy nodes | After 15 s without a success, stations prefer the others | `test_ground_failover.py`, `StoreHealthTest` |
| **One tenant stalled all.** If its directory was unusable, its segments filled the backlog that withholds credit | A segment is dropped once its file is committed | `BlockedTenantTest` |
| **The same at the source.** After a restart, 256 such files took every inquiry slot | Each tenant has at least 32 | `BlockedTenantTest` |

These suspicions were wrong: concurrent uploads under one ID, a tenant removed while it has spooled files, a spool
shrunk below its usage, names at their limits, and 6,000 mutated HTTP requests.

Three more were seen in the code, and fixed later:

- No command returned the kept copy of a `conflict`, which after `--move` is the only one. `crossflow export` does
  (`test_export.py`). It refuses other states, because the API's clients would otherwise read one another's files.
- Nothing enforced the 5 MiB minimum of `min_segment_bytes` for S3. The configuration does (`test_configuration.py`).
- A ground node without its store's volume created an empty store. It now needs an existing directory, and creates no
  store after it has opened one (`test_configuration.py`). A new node whose store is the empty mount point itself still
  creates one, with a warning.

The last three were reproduced and fixed after 58a0ce5:

- A permanent error on one file *before* its commit counted towards the shared backlog ([store faults](store-faults.md)).
- A staged file that the store truncated or changed was released. Truncation is now detected, and a change
  in an attempt that is older than 12 hours or has a foreign modification time ([store faults](store-faults.md)).
- `crossflow export` and `scenario generate` replaced a file that another process created at their output path while they
  ran. Text outputs also overwrote `PATH.tmp`. `releases fetch` and `plan import` still replace their output, by design.

The changes to `src/transfer`, `src/storage`, `src/daemon` and `src/node` from 1f3637f to 31d6938 were read separately.
That review found no new way to lose, corrupt, release twice or falsely acknowledge a file.

## Changes to fault tests

Removed and changed lines of the C++ and system tests were read up to commit 81ec58e. No seed was changed, and no test
is disabled or retried. The history cannot show changes made before a test's first commit.

| Commit | Change | Verdict |
| --- | --- | --- |
| 045b111 | `RecoveryTest` scaled the segment size twice, to 2,785 bytes, below the product's minimum | **Loosened.** Reverted in 977e644. Recovery from a ground node's loss then measured 6 s; the limit is 10 s |
| 41b52a0 | Under 20% loss, the `end-to-end` baseline must send 0.18 ± 0.03 redundancy, instead of twice its repairs | **Loosened.** The test now has both assertions; see below |
| 6c80c27 | Scaled scenarios use scaled segments, of at least 272 KiB | Reasonable, but their recovery times are not those of 8 MiB segments at the same rates |
| ed624be | The simulated disk judges durability by content | Correct, and stricter after a failed sync |
| 746895d, 6152fc4 | Spool test sizes follow the inline limit | As strict |
| 644f4f4 | A tolerance of `CompensatesTenantThatSendsLessThanItsShare` rose from 0.08 to 0.10 | Loosened without a stated reason; not a fault test |
| 0664ad0 | The flow of `LinksCarryDataInProportionToThePlan` has a share equal to the plan, instead of above it | Covers less; not a fault test |

41b52a0 had lowered the baseline's bulk redundancy from the mean loss to one standard deviation below it. The restored
assertion failed there: redundancy was 1.6 to 1.7 times the repairs. The margin is now -0.5, which passes both assertions
and costs the baseline 1 to 2 points of efficiency. The runs are `simulate --coding end-to-end --no-payload --scale 0.02
--duration 40 --drain 0` on three seeds of the `small` scenario.

| `kBulkRedundancyMargin` | Efficiency | Redundant on arrival | Twice the repairs |
| --- | --- | --- | --- |
| -1 | 0.809, 0.882, 0.890 | 6.7%, 4.8%, 4.0% | No |
| -0.75 | 0.802, 0.863, 0.888 | 7.1%, 6.4%, 4.6% | No |
| -0.5 | 0.799, 0.859, 0.882 | 8.3%, 7.1%, 5.0% | Yes |
| 0 | 0.778, 0.846, 0.867 | 10.4%, 9.1%, 7.3% | Yes, before 41b52a0 |

Four more changes to the testbed and tests were reviewed at 31d6938, by reading only.

| Commit | Change | Verdict |
| --- | --- | --- |
| 168023e | The simulated client cancels a `failed` or `conflict` transfer after 3 s, which frees its kept copy | Correct and as strict. The auditor judges the final state before that cancellation, so a failure without injected damage is still a violation. The earlier client is not in the history |
| a2d4365 | The link model drains its queue at the new rate after a change | Correct. The old model kept a link busy after its bottleneck had ended, and exceeded the rate after a decrease. No check changed |
| 86a1278 | `CreditPoolTest` expects 1,985 of 2,000 symbols to be assigned, instead of all | Correct and as strict. The difference is the new reserve of 1/128, the tolerance is still 1, and the fault trials still require the exact `relay_buffer_bytes` bound |
| 04eac62 | The audit's sources have no faults in the last third | Correct, and stricter for stalled transfers. It followed a missed defect, not a failing seed. No check changed, but a run of equal duration has a third fewer source faults; `--duration 180` restores their number |

## Repetition on 2027-01-08

This covers 58a0ce5 to 8c0926d. Each audit ran once, for 120 s, on four shared cores.

| Seed | Code of | Faults | Submissions | Refused | Released | Violations | Share ratios |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 31 | 8c0926d | 83 | 3,596 | 323 | 1,969 | 0 | 0.89, 0.91, 0.97 |
| 32 | 8c0926d | 89 | 4,446 | 721 | 2,319 | 0 | 0.95, 0.92, 0.98 |
| 33 | 8c0926d | 82 | 3,952 | 532 | 2,086 | 0 | 0.89, 0.92, 0.97 |
| 34 | 06fa9c2 | 90 | 3,966 | 760 | 1,890 | 0 | 0.95, 0.92, 0.96 |
| 35 | 06fa9c2 | 97 | 4,243 | 537 | 2,136 | 0 | 0.95, 0.91, 0.97 |

The audit does not reach the manual's new promises, so they were checked by reading and by these tests.

| New promise | Check |
| --- | --- |
| The blocks of a deleted file of 64 MiB or more are freed in the background | `PosixSpoolTest`, `test_client.py` |
| A file that the store refuses withholds no credit, and is sent again | `PermanentStoreErrorTest` |
| A truncated attempt, or a changed one older than 12 hours, is not released | `StagingDamageTest`; one fault, below |
| Unequal symbol sizes start no session; `export` never replaces a file; the TOML key limit | The first two were read, and the third was not checked |

**A truncated file was released and acknowledged.** An unusable tenant directory keeps a committed file in staging for any
time, and the retry of its publication checked nothing. 06fa9c2 checks the size there
(`DoesNotPublishAnAttemptThatIsTruncatedAfterItsCommit`). The ledger already names the attempt, so the transfer waits for the
operator. A write of equal size in that interval is now detected too (`ForeignWriteTest`).

Two more findings cost only time, and were fixed later ([store faults](store-faults.md)):

- A nearly full store that accepts the 5-byte probe but no segment causes deferrals instead of backpressure. After 13 minutes
  of that, a file was delivered 834 s after the store had recovered.
- By reading: one inquiry job can read back 256 MiB for each of its 32 files, which delays the other file queries.

| Other check | Result |
| --- | --- |
| `wire`, `storage`, `daemon`, `crypto` and `transfer` tests, presets `fuzz` (ASan, UBSan) and `tsan` | Pass without a report. Only `transfer` includes 06fa9c2. ASan replaces the symbol pool, so only TSan covers it |
| `test_promise_audit.py` and `test_client.py` with the TSan binary | 36 pass without a report |
| OpenSSL provider calls | `PacketCipherTest` rejects every changed bit of the tag, data and packet number. Each call sets a nonce |
| `plan import` against 58a0ce5, on 150 random ION plans with edits, three encodings and three line ends | Identical output and messages |
| Planted defects | All 11 apply; `no-hash-check` needed new context for `git apply`. It and `no-store-fsync` were run, and are caught |
| Changed lines of tests | None is loosened. 25f10da replaces the topology of `FleetRootTest`; both versions pass |

**`measure_recovery.py` with `--drain 2` instead of 0** is a valid correction. Decoded rows are logged with their arrival
time, but only once their stream's header is known, so the end of a run omits some. These are the ratios of the last second
on `small`, seed 31, with a ground node killed at 10 s:

| Run | `--drain 0` | `--drain 2` |
| --- | --- | --- |
| `emulate --scale 0.01`, twice | 0.933, 0.937 | 0.973, 0.967 |
| `simulate --scale 0.01` | 0.965 | 0.970 |
| `simulate --scale 0.02 --no-payload` | 0.950 | 0.950 |

The emulated difference is within the variation between seconds, and no last second was under the limit. The script scores
the same 25 seconds against the same 0.9, and the kill lasts until 45 s, after the run's end at 37 s. Late headers also
raise earlier seconds: by 0.004 to 0.010 in seconds 11 to 13 of the simulation with payload.

## Repetition for 73abed5 to b8e2046

Audit seeds 41 to 44 pass (370 faults, 8,570 releases, share ratios 0.89 to 0.97), as do 10,000 seeds of `simulate-faults`. No
fault test was loosened. Of eight new control and forwarding mechanisms, seven failed a test when disabled. The test of the early
border report passed without it, and was replaced. By reading: with `round_period_ms` below 34, rounding stops the decay of activity.

## Repetition for dc147bb to 148c976

Each check ran once, on four shared cores. No fault test was loosened. The audit and `simulate-faults` use one store, so
they never defer a file. The last three checks cover that, and are not in the repository.

| Check | Result |
| --- | --- |
| `tests/system/audit_promises.py --seed N --duration 120`, seeds 51 to 54 | No violation in 347 faults, 13,721 submissions and 6,963 releases. Share ratios 0.89 to 0.99 |
| `crossflow simulate-faults --count 4000` | All pass, with 79,327 releases |
| The audit's workload on three directory stores, of which one is unreachable for 40 s. Meanwhile its files get 134 cancellations, 210 pauses and 226 resumptions, and a ground node and a source are killed | No violation of promises 1, 2, 3 and 5 in 2,959 submissions and 1,700 releases, of which 508 are during the outage. As documented, the ground node cannot restart in that time |
| The audit's share run on three stores, of which one is unreachable for the first 40 s of the window | **Ratios 0.54, 0.71 and 0.76**, against 0.95, 0.90 and 0.97 without the outage. Promise 4 assumes that the store keeps up. By reading, a new file of the failed store is sent before it is deferred, and then again |
| 300 `TransferNetwork` seeds with failing and hanging stores, restarts and client changes | All 12,136 files end correctly. With spilling, the receiver's deadline was in the past after 95 polls. By reading, `on_store_failed` queues a scratch removal after `AssemblyTable::poll`, which costs one more poll |

The review found three faults at 148c976. Each was reproduced on a `TransferNetwork`.

| Fault | Reproduction |
| --- | --- |
| **A cancellation cannot free a nearly full store that is one of several.** The large probe fails, so the store counts as failed and its cancellations are deferred. dc147bb has the fault too | A staged file leaves room for writes of 50 kB. With one store, it is cancelled in 0.1 s. With two, it is still `cancelling` after 20 minutes, and the store's next file stays `queued` |
| **Use after free in the sender's `deferrals_`.** A receipt arrives during the commit of a cancellation, which then clears `is_finishing`. A deferral can now queue the transfer before the receipt's commit makes it final | With `max_final_record_count = 1`, a repeated submission frees the queued transfer, and Valgrind reports invalid reads and a write. By default, 100,000 transfers must finish during the deferral |
| **A recovered store waits for the files of a failed one**, because all stores share one deferral queue | With 10,000 files deferred for one store, a 2 s outage of another delays an urgent file by a further 99 s |

The next commit fixes the first two. `CancellationFreesAStoreThatItsFileHasFilled` covers the first; the second has only the
Valgrind reproduction. The third remains, and docs/durability.md states it.

## Tenant delivery

`releases deliver`, the release log and the webhooks had been tested only on prepared states. `tests/system/test_delivery_audit.py`
kills real processes instead, and takes 5 to 14 s. Two tenants submit products, and files that compete for one name. One tenant has
a MinIO bucket and the other a directory. Each round kills both ground nodes, both deliver processes, both webhook receivers and MinIO
in a random order. A deliver process and MinIO are usually idle, so their kills directly follow the write of a delivery record.
`run_deliveries(fleet, seeds)` runs one round for each seed.

| Promise of the manual | Check | Planted defect that it caught |
| --- | --- | --- |
| A tenant sees only complete files, at `NAME` or `by-id/FILE_ID/NAME`, and none is replaced | `wrong_copy`, `replaced_copy` | |
| Each file is copied once | `missing_copy`, `repeated_copy` | |
| Each event is sent until it is accepted | `missing_event`, as a timeout | No retry queue. Also a retry that forgets its copy, and so occupies both paths |
| An event is signed, and keeps its own ID | `wrong_signature`, `changed_event_id`, `shared_event_id` | |
| `file.delivered` follows the publication | `wrong_file_event`: the receiver hashes the file before it answers | The event is sent first (72 violations) |
| `product.completed` follows the last file | `wrong_product_event` | It follows the first file (2) |
| The log has each release before its receipt, and a cursor skips none | `receipt_before_log`, `wrong_log` | |
| `usage` counts each file once | `wrong_usage` | |
| A broken bucket delays no other tenant and no satellite | While MinIO is stopped, all receipts and the other tenant's events must arrive | |

The test also corrupts its recorded history once for each of the 13 named checks, and requires that check to fail.

| Run | Code | Kills | Files | Result |
| --- | --- | --- | --- | --- |
| Seeds 1 to 6 | Before fix 2 | 42 | 261 | No violation |
| Seeds 10 to 19 | Before fix 2 | 70 | 480 | No violation |
| Seeds 20 to 29 | Before fix 2 | 70 | | **One file never arrived** (finding 2) |
| Only MinIO, 0 to 12 ms after a record | After fix 2 | 30 | | **Files waited for `--again`** (finding 3) |
| The same, with `--again` | After fix 2 | 30 | 774 | No violation. 8 of the bucket's 384 files needed `--again` |
| Seeds 20 to 29 | After fix 2 | 70 | 609 | No violation, and no `--again` |

In the first three runs, MinIO's kill did not yet wait for a record.

1. **`--since 1h` skipped releases silently.** Each start evaluated the age again, so a longer outage lost the files in between. This
   was found by reading, and reproduced. The store now keeps the first run's start time
   (`test_restart_with_a_relative_start_time_skips_no_release`).
2. **A file was retried forever.** After a kill during `CompleteMultipartUpload`, MinIO can keep the upload but answer `InvalidPart`.
   That proves that the copy was not published, so another is now staged. The bucket test of `test_tenant_delivery.py` covers it.
3. **The same kill can leave neither the upload nor the object.** That looks exactly like a file that the tenant has taken, so an automatic
   retry could copy a file twice. It is not fixed: the command warns, and the manual now names the case. The audit therefore runs
   `--again` once for each file of the bucket with that warning, and still requires exactly one copy. A versioned bucket could tell the two cases apart.

The audit does not cover power loss, an operator's store on S3, files of several parts, tenants that take their files, or a change of
destination. Its isolation check shows progress during the outage, and measures no latency.

## Repetition on 2027-01-09

This covers the changes since 1357db8. The audit has a third run, `audit/command_run.py`, for promises that the first two do not reach.
An operator uploads numbered versions of one file, withdraws some, and cancels files at about the time of their release, through either of
two ground nodes. All five nodes are killed, terminated and paused, and the ground nodes lose their disks.

| Promise | Check |
| --- | --- |
| A confirmed command survives its ground node, and every ground node shows its true result | `wrong_command_state` |
| A command takes effect once | `repeated_command` |
| An older confirmed command never overrides a newer one | `reordered_command` |
| A file whose cancellation is in the ledger is never released | `wrong_ledger_outcome` |
| A cursor lists each release once | `wrong_log` |

Each of these checks has a violating history in `test_promise_audit.py`, but no planted defect in the product.

Each seed ran once, on eight shared cores with a load average of 7 to 20. The counts of a whole audit are sums of its three runs.

| Seed | Code of | Runs | Faults | Submissions | Releases | Confirmed uploads | Violations | Share ratios |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 901 | 836809a | Faults for 60 s, and mistakes | 39 | 2,317 | 786 | | 0 | |
| 902 | 836809a | Commands for 40 s | 30 | 158 | 70 | 42 | 0 | |
| 904 to 906 | 4d2b3f4 | Commands for 60 s, `--fault-interval 4` | 175 | 782 | 430 | 225 | 0 | |
| 911 | ca2653e | All | 111 | 5,034 | 2,457 | 97 | 0 | 0.95, 0.92, 0.93 |
| 912 | 03313c9 | All | 119 | 4,372 | 2,318 | 87 | **1** | 0.95, 0.92, 0.93 |
| 912 | 03313c9 | All but the shares, with the corrected scan | 119 | 4,564 | 2,252 | 87 | 0 | |
| 913 | bf99c57 | All | 111 | 5,053 | 2,520 | 82 | 0 | 0.89, 0.94, 0.94 |

**The violation of seed 912 was the checker's.** `early_deletion` missed a file of 78,807 bytes on two scans of a killed source, which later
delivered it from that disk. The file had arrived in a burst, in which the spool packs files of up to 256 KiB, and the scan assumed 64 KiB. In a
reproduction, 7 of 8 concurrent files of that size were packed. The scan now finds a file inside another, so it covers every file of
16 bytes or more, where it covered those of 64 KiB. Nobody else has reviewed this change.

It still covers no power loss, S3 store, contact plan or large fleet.

### Faults found in the code

| Fault | Fix | Test |
| --- | --- | --- |
| **A cancellation was shown as confirmed, but was not in the ledger.** Only its submission wrote there, after the command log. After a failure or crash in between, nothing repeated the write | Every ground node proposes each pending cancellation until the ledger answers, and confirms it only then | `test_cancellation_is_unconfirmed_until_the_ledger_has_it` |
| A cancellation of a released file was confirmed without a word | `ledger_outcome`, and a note | `test_cancellation_of_a_released_file_says_so` |
| A cancellation that its satellite refused was `failed`, although the ledger had cancelled the ID | A note, from a ground node that has made the proposal since its start | `test_cancellation_that_the_satellite_refuses_names_its_effect` |

`fleet cancel --product` writes nothing to the ledger, so it can lose a race. The manual says so.

**Wrong guess:** the renames of `releases compact` could hide entries from a concurrent `releases list`. About 75 lists during 8
compactions, on tmpfs and on a disk, each had every release once.

### Changes to tests

| Change | Verdict |
| --- | --- |
| The test of a file that is reopened too late was removed | **Loosened.** Its report no longer exists, but `settle_s` does. The assertion that no byte is lost is restored, and passes |
| `StoreHealthTest` replaced `StallDetectorTest` | **Loosened.** It lacked a backlog with slow progress, and progress beside a failed store. Both are restored, and pass |
| The cursor's bound of three chains for each node was removed | Correct, because that bound skipped releases. The poll's cost keeps its limit. The test now asserts one position for each chain, so a cursor grows with restarts |
| `test_upgrade.py` removes the `.unpublished` markers | As strict for format 1, and new for format 2. A new test keeps the marker |
| Limits of `SharedBottleneckTest` were relaxed before its first commit | Their earlier values are not in the history. Four limits now lie nearer the measured values, and TCP's share has an upper one. Nine laser links overflow 5.8%, and the slowest has 0.12 of an equal share |
| `StoreFaultTest` ignores the log among the remains | Stricter, because it now compares the log with the ledger |
| A failed producer of a pipe | Stricter: a pipe is refused without a statement, and `--exec` keeps its assertions |
| The S3 checksum test uses segments of whole SHA-256 blocks | Follows the design: the ground reads a file back if it cannot chain the hash |
| The refusal checker skips refusals under `emulate --keep-running` | Wider, but only where other clients share the spools, and the verdict counts them as unchecked |
| The tests of `prices` were removed, and those of the ideal protocol moved | Their subject was removed or moved |
| The usage index's damage test, and the crash state of a delivery | Stricter, and as strict: both follow the new records |
| The delivery audit excuses `--again` only for a file without a `.finished` record | As strict: a finished file no longer has a `.published` record |

## Repetition for 1a1a3d0 to 8e11692

A reviewer who wrote none of these commits, except the fix below, read their changes to commands, stores and tests.
`audit_promises.py --seed 914 --duration 120` then ran once on 8e11692, on eight shared cores with a load average of 2 to 6, and passed.

| Faults | Mistakes | Submissions | Releases | Confirmed uploads | Violations | Share ratios |
| --- | --- | --- | --- | --- | --- | --- |
| 108 | 14 | 5,259 | 2,534 | 62 | 0 | 0.89, 0.92, 0.94 |

The audit cuts no power, so only the simulated disk tests the durability of the new group syncs.

**First fault.** `fleet send-watched` with a directory declared every file finished that waited when the command arrived. After a wait for a
contact, that released files which a producer had only begun. It now omits files that changed after the command was signed
(`test_declaration_of_a_directory_omits_files_that_change_before_the_contact`, which failed before). A satellite's clock that is behind
still admits the files of that interval, and a command that names one file has no such check.

**Second fault, fixed after the audit.** If a restarted ground node's first append to the command log collided, it treated the log as
unavailable for 2 s, so a cancellation overtook earlier commands (`test_restart_of_the_ground_node_keeps_a_cancellation_behind_earlier_commands`,
which failed before). During a real outage it still overtakes them, by design.

**Not reproduced.** A ground node's maintenance runs on detached threads, which outlive the destructors of static objects. Five terminations
during the indexing of 200,000 releases in a directory store all exited with 0. S3 was not tried.

**Four verdicts of [caveats.md](caveats.md) are Remains again**, because a design exists for each: a renamed watched file, hidden files, a revoked
operator's plan, and a policy change without the store.

| Change to a test | Verdict |
| --- | --- |
| The delivery audit accepts status 200 for a submission | **Loosened.** Only a repeated request may now get it |
| `test_upgrade.py` sets the intent that a kill may leave | As strict without the intent, and new with it |
| The delivery trial adds a tenant outage and product cancellations | Stricter, with as many recovery steps. `no-late-retention` fails 14 of 100 seeds, and `ignored-product-cancellation` 66 |
| `silent-drop.patch` and `no-hash-check.patch` | The same checks, and both are caught. The first still aborts the run at an internal check, after the checker has reported it |
| `ImpairedChannel` omits the payload itself | As strict: a packet occupies the link for the same size |
| `SharedBottleneckTest` | Only new cases |
| `StoreFairnessTest` delays a group sync by 960 ms | As strict: a full batch takes as long as before |
| `PipelineTest` sets `max_utilization` to 0 | It keeps its assertions, but only `CooperativePoolTest` now covers the default, in virtual time |
| The page's test of a period | Stricter for bytes and latency. It no longer checks that the entitled bytes of two periods add up |
| The test of a short backlog's immediate grant was removed | Its subject was removed |
