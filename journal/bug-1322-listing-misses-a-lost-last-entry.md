# A listing never reported the loss of a chain's last entries

- **Found by:** the engineer of delivery, a model, as a limit of the fix of 1095.
- **Symptom:** `releases list --cursor` omitted the files and exited with 0.
- **Cause:** the closing entry took the lost number. Only the history shows the loss, and a tenant cannot read it.
- **Fix:** a ground node compares an earlier session's chains with its history before it closes them. It writes an invalid entry for each lost one,
  which every version reports. It writes none while it completes the log of a restored store.
- **Rejected options:** logging the releases again masks the loss if the entry had more than the 32 that are compared. A gap before the closing
  entry hides the release of a paused node that later fills it.
- **Still open:** until the node releases another file or restarts, a listing reports nothing. A listing that compared the open chains would
  report false losses, because a release's entry can follow its history entry, and a tenant cannot compare them at all.
  `test_listing_reports_a_lost_last_entry_without_its_ground_node` is expected to fail.
- **Cost:** after a restart, the collector makes about 70 reads for each tenant. If a tenant had fewer than 32 releases, it reads the earlier session's
  history once for all tenants, which is one read for 256 entries. Counted, not timed.
- **Tests:** `test_listing_reports_lost_last_entries_once_their_chain_is_closed` and `ReleaseLogTest.EveryCursorNoticesTheLossOfALongEnd`.
