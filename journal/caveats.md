# The manual's caveats of a wrong result or a loss

**Problem.** The manual of 0.2.0 had 20 rows of caveats that describe a wrong result or a loss under default settings. A caveat is
no fix. Each was checked against the code, and has one of these verdicts:

- **Fixed.** The named test covers it.
- **Unavoidable.** Two histories need different answers, and no observer can tell them apart; or the last copy is destroyed.
- **Remains.** A design exists that avoids it. The row says what that design costs.

## Wrong results

| Caveat | Verdict | Why | Test |
| --- | --- | --- | --- |
| Promise 4 fails on some fleets | Remains, in part | Not a matter of storage; `docs/performance.md` has the current ratios. With few downlinks and long fades, no protocol reaches 80% in every minute ([long-fades.md](long-fades.md)) | `simulate-fleets` |
| A watch releases a partial file after a pause of 30 s | Fixed | The default needs a rename or a marker | `test_default_watch_reports_a_closed_file_until_it_is_renamed_or_marked` |
| `PRODUCER \| send -` releases truncated output | Fixed | A pipe is refused without `--assume-finished`; `--exec` checks the exit status | `test_output_of_a_failed_producer_is_not_accepted` |
| A file that changes during an HTTP upload is accepted as read | Unavoidable | The node sees only the body, which equals that of an unchanged file with those bytes. `send` and the example withhold the end of a changed file | `test_truncated_upload_stores_nothing`, `test_attached_file_is_neither_accepted_nor_moved_without_the_confirmation` |
| `releases verify` exits with 0 for a vanished directory | Fixed | It fails unless `--skip-removed` is given | `test_list_prints_manifests_oldest_first_even_after_removal` |
| `send --move` reports no answer for a file that is gone and accepted | Fixed | It asks the node for that file ID until the timeout | `test_move_reports_a_renamed_file_although_the_response_is_lost` |
| A crash leaves `.crossflow-removing.NAME` | Fixed | The name can remain, because no system call unlinks a name only if it is a given file. A watch finishes the removal, and `send` takes the file as `NAME` | `test_interrupted_removal_is_finished_without_a_second_transfer`, `test_send_takes_a_file_that_an_interrupted_move_has_left` |
| An expired or withdrawn command can still run | Unavoidable | The last message that permits the start can cross the withdrawal, and a satellite's clock is not trusted. The ground asks for the outcome and corrects the state. A cancellation is in the ledger, and has no such race | The command trial of `simulate-faults`; `OperationsTest.ExpiredCommandIsNotSent` |
| After a restore of a satellite's state, a recorded command can be replayed | Fixed | A ground node signs each copy for one start of the satellite ([command-log.md](command-log.md)). A command whose reply was also lost runs again, because no node knows that it has run. Commands that 0.2.0 signed have no such protection | `OperationsTest.RecordedCommandDoesNotRunAgainAfterARestore` |
| A second release after a record and its mark are deleted, beyond the last million IDs | Remains | The background comparison reports the loss, but can come later than the release. Any fixed set of records that a commit reads can be deleted too. Only an authenticated index, whose root the fleet remembers, proves that an ID is absent. It would add a logarithmic number of reads and writes to each release, and one root that all ground nodes update in turn | `GuardedStoreTest.NeverRepeatsReleaseThatItsIndexLacks`, `.AuditFindsEachLostRecordWithoutTraffic` |
| The same with an unmarked record of format 1 | Unavoidable | Version 0.1.0 wrote nothing else. The first start marks every record | `GuardedStoreTest.NeverRepeatsReleaseThatIsOlderThanTheHistory` |
| The same after a joint restore | Unavoidable | If every node that knew a later head is restored, the fleet's state is one that it had before | `test_any_node_remembers_enough_to_detect_a_restored_store` |
| The same after an adoption | Unavoidable | The operator has stated that the ledger is lost. The alternative is to release nothing ever again | `GuardedStoreTest.RefusesEmptyLocationUntilItIsAdopted` |
| A removed file reappears after a power loss | Unavoidable | The tenant's own unlink was not synced. Only the same file can return | `TenantRemovalTest` |
| The release log repeats entries | Fixed | Entries that 0.2.0 has already repeated stay in its chains | `ReleaseLogTest.ListsEachReleaseOnceWhicheverSessionsLogItAndCloseItsChain` |
| A restored store repeats deliveries | Unavoidable | The records are gone, and a tenant may remove its copy. The event keeps its `webhook-id`, and ground nodes refuse the store until it is adopted | `GuardedStoreTest.DetectsRollbackEvenAfterLaterReleases` |
| A repeated `send` is delivered twice | Unavoidable | Two intended submissions look the same, and dropping one would break promise 5. `--file-id` and `--product` state the intent | `test_submission_is_idempotent_across_a_crash` |
| A touched watched file is delivered twice | Fixed | By default it needs a new rename or marker. In the other modes, a scan cannot tell it from a file that was written again with equal bytes | `test_default_watch_does_not_send_a_touched_file_again` |
| A renamed watched file is delivered twice | Remains | `mv a b` is the same event whether its producer archives `a` or submits `b`. A watch could recognize the inode that it has sent, and report `b` as waiting, as it does a touched file. That drops nothing, but each intended repetition would then need a marker or an operator. `ignore` and `move` state the intent | `test_restart_sends_only_new_and_changed_files` |
| `--again` reuses the `webhook-id` | Fixed | | `test_events_have_stable_times_and_a_repetition_has_a_new_id` |
| The log, `usage` and `deliver` omit releases of 0.1.0 | Fixed | Ground nodes import them, and readers fail until that has ended | `test_log_usage_and_delivery_include_the_releases_of_every_version` |
| Concurrent policy changes override each other | Fixed | Ground nodes order them by an exclusive create in the store, and the second fails | `test_store_orders_the_changes_of_ground_nodes_that_have_no_link` |
| The same through a node without the store | Fixed | The change is refused unless the operator adds `--unordered` ([bug 322](bugs/bug-322-unordered-policy-change.md)) | `test_only_an_unordered_change_or_a_revocation_is_published_while_the_store_hangs` |
| A revoked operator's plan stays in use | Remains | A node cannot drop the plan, because a new one must arrive over its contacts. But `keys revoke` could require a valid replacement and publish both together, which would delay the revocation of a stolen key. The plan no longer spreads, any valid plan replaces it, and `keys revoke` asks for one | `RevocationTest.RevokedOperatorLosesItsSettingsAndPlanInAnyOrderOfArrival`, `test_revocation_of_the_signer_of_the_plan_asks_for_a_new_plan` |
| The page computes latency from a sample | Fixed | It shows the latency of every released file, as `usage` does | `test_delivered_bytes_and_latency_cover_every_file_of_a_period` |
| `usage` relies on the satellites' clocks | Unavoidable | A file can wait through a power loss without a contact, and only that clock spans it. Counts and bytes do not depend on it | `test_log_resumes_at_a_cursor_or_a_time_and_gives_the_usage` |

## Losses

| Caveat | Verdict | Why | Test |
| --- | --- | --- | --- |
| A satellite that loses `rotated_key_file` has only a revoked key | Fixed | The state directory holds a second copy | `test_rotated_key_stays_on_the_satellite` |
| MinIO and SeaweedFS can lose acknowledged objects | Unavoidable | No request shows whether a server has synced. Only cutting its power does | `S3StoreTest.RefusesAStoreThatIgnoresConditionalCreate` covers what can be probed |
| Amazon S3 is untested | Remains | There is no account to test with | `S3StoreTest`, on a mock and on MinIO |
| A write within milliseconds of the read-back is missed before Linux 6.13 | Unavoidable | Waiting for the next clock tick would only move the window: a program that can write to the store can also write just after the last check | `CommittedContentTest.WriteAfterTheReadBackIsNotReleased`, `.WriteDuringTheRenameGivesNoReceipt` |
| Later damage is found when the satellite's copy is gone | Unavoidable | A satellite must delete its copy at some time | `test_verify_reports_files_that_are_lost_replaced_or_taken` |
| A disk that does not honor syncs loses files | Unavoidable | It answers as an honest disk does | `StoreFaultCheckTest.DetectsADiskThatIgnoresSync` shows the loss |
| Destroyed content is unreported if the index is lost too | Unavoidable | A file that was accepted without a contact has left no other trace | `SpoolRecoveryTest.MissingContentIsReportedUntilItReturns` |
| A backup that replaces the spool loses newer files | Unavoidable | Their only copy is removed. A backup that is copied over the spool loses none | `SpoolRecoveryTest.BackupFromAnyMomentCopiedOverTheSpoolLosesNoNewerFile` |
| Without a writable binding file, only configured mount points are recognized | Unavoidable | With no memory outside the volume, an empty mount point looks like a first start | `test_empty_mount_point_of_the_state_directory_accepts_no_file_until_it_is_adopted` |
| A lost index forgets final transfers | Fixed | No file is affected, and a ground node's `status` answers from the ledger | `test_files_are_delivered_without_the_index`, `test_status_answers_from_the_ledger_without_the_satellite` |
| A watch skips hidden files | Remains | A hidden file in a finished directory can be the temporary file of an interrupted producer such as `rsync`. One with its own marker cannot, and a watch could send it, but `ignore` would then no longer exclude a name for certain. It is reported and never removed, and `ignore` can be changed | `test_every_omitted_entry_of_a_product_is_reported` |
| Empty directories are not sent | Remains | A release is a file. No bytes are lost, the directory stays, and it is reported. `send --exec -- tar c` keeps a tree's structure | `test_send_warns_of_empty_directories_and_open_files` |
| Log lines are dropped, with a count | Unavoidable | With a blocked reader, a node can only drop lines, grow without bound or stop | `test_blocked_log_stops_neither_transfers_nor_the_exit` |

## Behavior in detail

These rules hold in 0.4.0. The manual has only their summary.

**Repeated file IDs.** A client may delete its copy after any successful submission, so the satellite never answers from its history alone. Other contents,
another name or other metadata are a conflict. The same file succeeds once the spooled copy has been read back. If that is damaged,
the transfer becomes `failed`, and the next submission, which `send` makes by itself, replaces it. The volume needs space for both copies.
An acknowledged file is spooled again, and the ground's ledger decides whether it must be sent.
