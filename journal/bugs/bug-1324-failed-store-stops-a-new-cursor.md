# A failed second store stopped a first run, and the recovery of a gap

- **Found by:** the tester of the clients' record and the engineer of delivery, both models. The fix of 1084 was incomplete.
- **Symptom:** no file of the working store was delivered at a tenant's first run, at its first after 0.2.0, or after a gap in the log.
- **Cause:** a new cursor needed every store, and the search for a gap's files uses a new cursor.
- **Fix:** each store's part of the cursor is initialized when that store is first read. Until then the cursor omits it, or keeps its old form.
  The search skips failed stores, because a gap concerns only its own store.
- **Still open:** the search stops at an unreadable entry of another chain. Treating the rest of that chain as lost would let the expiry remove
  records that the cursor still needs. `test_gap_delays_no_file_beside_an_unreadable_entry` is expected to fail.
- **A failed attempt:** the search ended at the unreadable entry, and queued every file that it had not seen. The test still failed, because a first run already reads
  that entry to apply its start time, and cannot place its cursor without it. The attempt was dropped, since it also has the risk above.
- **Cost:** after a downgrade, a store that the cursor omits is delivered from its first release, whatever `--since` was.
- **Tests:** `test_first_run_needs_no_second_store_and_keeps_its_start_time`, `test_cursor_of_an_earlier_version_needs_no_second_store` and
  `test_gap_delays_no_file_beside_a_failed_store`.
