# Keeping the promises of 0.3.0 on the catalog

The [first delivery on the catalog](catalog-queries-and-delivery.md) gave up two promises of 0.3.0, and about 120 system tests of deliveries and commands failed on it.

## Each file once, also in a bucket

One conditional PUT leaves no proof, so a crash could repeat a copy that the tenant had just taken.

| Option | After a kill | From S3 to a bucket at 30 ms, one run each on a shared machine |
| --- | --- | --- |
| One PUT, repeated if the object is absent (commit 14aff6c4) | A taken file arrives twice | 1,438 files a second, 4 requests, 1.5 ms of CPU |
| One PUT, and ask the operator | Each of 256 files in flight needs one | Not built |
| A multipart upload, whose completion consumes it | Only a file that is completed, unrecorded and taken needs one, as in 0.3.0 | 1,070, with 384 threads, 8 requests and 2.6 ms |

I expected MinIO to complete far fewer uploads than that, and had planned a switch. The safe way met the target, so the PUT is gone. Two of the eight requests repeat the check of the name.

## A tenant that has only the store

The tenant's ACLs and IAM policy admit it to its files and to `.crossflow/log/TENANT`, but to no catalog or socket.

| Option | Verdict |
| --- | --- |
| The store names a ground node's socket | Useless on NFS and S3, where the listing is the only way to find an object |
| Write the tenant's log before each receipt | One more write for each tenant of a batch, and a second commit to recover |
| Immutable pages, named by their range | A poll lists the whole log, and short pages need the old compaction |
| Full pages of 128 releases, and a head that is replaced | Chosen. A poll reads one record, and a start time needs a binary search |

The head is the exporter's only state. A node that overwrites a later head is behind the catalog, so its own next pass repairs that. The head has the catalog's cursor limits, so one cursor works with both sources.
The price is that a receipt can precede the listing. A command first waits for two intervals, which hides that on an idle store.

## Faults that the ported tests showed

| Fault | Fix |
| --- | --- |
| A process whose row another had changed exited with 0, although the other was killed | It reads the row again |
| A killed process left its staged copy or tombstone for good | The name has the row's sequence number, and a sweep removes those of ended deliveries |
| A copy of the first store, given as the second, took its place, and was emptied instead | The first location of an ID counts |
| An absent SQLite file gave the exit code of an unknown file ID | 4 instead of 5 |
| After any restart, equal files with one name shared one copy | The catalog records the last epoch that may have followed a loss |
| `--follow` exited if it started just before the store's creation, and a listing also if the catalog was down | They wait |
| My own: a refused copy left its row before it was discarded, and stayed after a crash. The simulation found it | The row keeps the handle |

The early confirmation of a cancellation and the failed grants were no faults: the tests blocked files that no longer matter. The lost command is one, and is **open**. A backup since the
database's last start is recovered without a refusal, and the journal has only the withdrawals. 0.3.0 refused such a store until its adoption.

## Where the tests went

Tests that are not listed keep their name, and at most read a row instead of a record.

| Earlier tests | Now |
| --- | --- |
| Those about damaged, lost or unreadable log entries, chains and gaps, in `delivery_recovery`, `release_log_ends` and `tenant_delivery`; `cursor_passes_no_page_of_a_gateway` | A release and its log row share a transaction. `no_command_omits_a_file_whose_first_record_is_lost` damages or loses a journal entry, or restores or loses the catalog. `tenant_gets_the_answers_of_the_operator_from_the_store_alone` and `ExportedLogTest` damage the tenant's copy |
| Those with two stores in `delivery_recovery`; `retention_during_an_unmount` | `delivery_from_two_stores`, which looks where each file went. A failed store gives the documented exit code 1. The cases of another fleet's store and of a hung directory now pass |
| `adopted_store_delivers_…`, `adoption_queues_no_removed_file_…`, `read_error_during_an_adoption_…` | `restored_store_repeats_no_delivery_and_keeps_the_retries`. An adoption no longer rebuilds a queue |
| `record_of_other_content_is_no_proof_of_a_copy` | `delivery_that_a_restore_has_lost_proves_no_copy_…` |
| Three `…_during_a_restore_repeats_no_file` | One with three states, which removes and restores the catalog |
| `member_that_the_ledger_has_lost_…`, `publication_is_remembered_…`, `usage_index_…`, `cancellation_is_unconfirmed_…`, `…_while_the_store_hangs`, `store_that_has_lost_a_command_or_…` (now `restored_catalog_sends_no_command_…`), `command_repetition` | The same promise, with a lost row, a refusing trigger, emptied indexes, a held lock or a restore. `store_that_has_lost_a_command_of_an_outage_…` now expects the confirmation, since the catalog works |
| `grant_covers_a_file_that_is_being_published` | Pauses a real node at three calls and two sizes; the paused case passes |
| Two `revocation_…` without a store | The catalog dates those releases. The expected failure needs an unreadable catalog |
| `store_that_vanishes_…[list]`, the two orders of equal names and product events | A listing reads no store, so `fetch` takes its place. The manual promises no order |
| `empty_record_…`, `arbitrary_text_…`, `fetch_has_the_records_…`, `checked_history_…`, `…_unresolved_marker_…`, `expiry_keeps_the_record_…`, `wrong_second_store_keeps_its_late_releases`, `retry_follows_a_successful_read_…`, `wait_for_a_lost_command_log_…`, `record_maintenance`, `compaction_…` | Deleted: those records, probes and packs no longer exist. `releases compact` must still succeed |
| `voided_setting_outlasts_…_earlier_release` | Deleted: ground nodes of two versions no longer share a store |
| `deliveries_of_the_last_release_finish`, `upgrade_delivers_no_excluded_release_…`, `cursor_of_an_earlier_version_…`, `upgrade_keeps_a_command_…` | Subjects of the migration's tests |
