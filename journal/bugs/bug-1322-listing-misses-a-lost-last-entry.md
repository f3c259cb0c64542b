# A listing never reported the loss of a chain's last entries

- **Found by:** the engineer of delivery, a model, as a limit of the fix of 1095.
- **Symptom:** `releases list --cursor` omitted the files and exited with 0.
- **Cause:** the closing entry took the lost number. Only the history shows the loss, and a tenant cannot read it.
- **Fix:** a ground node compares an earlier session's chains with its history before it closes them. It writes an invalid entry for each lost one,
  which every version reports. It writes none while it completes the log of a restored store.
- **Rejected options:** logging the releases again masks the loss if the entry had more than the 32 that are compared. A gap before the closing
  entry hides the release of a paused node that later fills it.
- **Second fix:** until that node released another file or restarted, a listing reported nothing. Now `list` and `usage` first compare the open chains with
  the history, name the missing releases and exit with 1. The log entry precedes the history entry, except for a file that a conflict has listed before its
  publication, and the listing then does lack a release. The report repeats until the chain continues or is closed, even for a cursor that has read the entry.
- **Third fix:** a tenant can read only its log and its ledger. Each chain now has a head record beside its name, with the number of its last entry, which is
  written before each receipt. Every listing checks that this entry exists. The record holds its line twice, so damage makes it void. An adoption, or the import of a
  restored copy, removes a record that is newer than its log. It is not the record that names the chain, because a directory listing can omit a name that is being replaced.
- **Still open:** a chain of an earlier version has no such record, so all that its tenant's cursor reads is the same with and without a lost end.
  `test_listing_without_the_history_reports_a_lost_last_entry_of_an_earlier_version` is expected to fail.
- **Cost:** after a restart, the collector makes about 70 reads for each tenant. If a tenant had fewer than 32 releases, it reads the earlier session's
  history once for all tenants, which is one read for 256 entries. Each listing of the operator now makes the same reads for each open chain.
  Each log entry takes one more replacement of a record, which is three syncs or one PUT; counted, not timed. A tenant's `usage --until` also fails for a loss after its period.
- **Tests:** `test_listing_of_a_tenant_reports_a_lost_last_entry_without_its_ground_node`, `RepeatedReleaseCompletesTheHeadRecordAndNeverLowersIt`,
  `HeadRecordMarksNoLossIfItIsDamagedOrFromBeforeAnAdoption`, `test_listing_reports_a_lost_last_entry_without_its_ground_node`, `test_listing_reports_a_gap_once_and_then_a_lost_last_entry`,
  `test_adopted_store_that_lacked_its_last_log_entry_reports_no_loss`, `test_listing_reports_lost_last_entries_once_their_chain_is_closed` and `ReleaseLogTest.EveryCursorNoticesTheLossOfALongEnd`.
