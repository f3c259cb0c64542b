# Damage that left no gap in the log hid a file

- **Found by:** the tester of the delivery's fixes, a model. The fix of 1085 was incomplete.
- **Symptom:** a file was silently never delivered if its logged ID became that of another file, or if the last entry of a chain was lost
  before a restart. A damaged release time prevented its removal.
- **Cause:** the other file's ledger record passed for a correction. The chain's closing entry took the lost number. The removal took the
  time for that of a reused file ID.
- **Fix:** another manifest hash in the ledger counts as a gap. At a closing entry, `deliver` and `backlog` look for the session's last 32
  releases of the tenant, which the history lists, in the chain. The removal's queue, which uses the ledger, gets the other cases.
- **Rejected option:** a comparison of the whole ledger with the log would stall the delivery after each restart of a ground node.
- **Listings** make no such check, because a tenant cannot read the history; see 1322.
- **Cost:** about 150 reads for each closed chain, and one more for every 256 entries of its history if the tenant was quiet.
- **Tests:** `test_file_whose_logged_id_is_that_of_another_is_delivered_and_removed`,
  `test_file_of_a_lost_last_entry_is_delivered_after_a_restart` and `test_file_whose_logged_time_is_damaged_is_removed`.
