# A gap hid the lost end of its chain

- **Found by:** the engineer of delivery, a model, by reading; a test then reproduced it.
- **Symptom:** a cursor that had passed the gap omitted the last files, and exited with 0.
- **Cause:** a missing release whose position precedes a gap was attributed to that gap.
- **Fix:** the listing and the restarted node also use the chain's [head record](bug-1322-listing-misses-a-lost-last-entry.md).
- **Cost:** none beyond that record.
- **Test:** `test_cursor_reports_a_lost_end_that_follows_a_gap`.
