# `--since` hid a release whose logged time was damaged

- **Found by:** the engineer of delivery, a model, with a year that was changed in a log entry.
- **Symptom:** `deliver` and `list` silently omitted the file. A damaged header hid its predecessors too, and that of a closing entry a whole chain.
- **Cause:** each of these times alone decided that a release preceded the start.
- **Fix:** two records must agree. A header needs its entry's releases, a closing entry its predecessor, and a release its header or its ledger record.
- **Cost:** one ledger read for each early release in a later entry, and one more read for each closed chain. An unreadable ledger record fails that read.
- **Test:** `test_start_time_hides_no_file_whose_logged_time_is_damaged`.
