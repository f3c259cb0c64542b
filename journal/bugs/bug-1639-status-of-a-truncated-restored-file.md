# Bug 1639: `status` called a truncated restored file acknowledged (partly open)

- **Found by:** the fourth pass's tester of the last fixes, a model.
- **Symptom:** a restored directory store held 4 kB of a 100 kB file. The ground node's `status` answered `acknowledged`, although that node refused the receipt.
- **Cause:** since the fix of bug 1596, a file counted as present if it could be opened.
- **Fix:** it must also have the size of its ledger record. Otherwise `status` decides as for an absent file, so a file that its tenant has truncated in the
  original store stays `acknowledged`.
- **Cost:** an `fstat` for each `status`.
- **Tests:** `test_truncated_restored_file_is_not_acknowledged`, and the truncated case of `test_ground_status_writes_nothing_to_a_frozen_store`.
- **Open:** damaged content of the right size shows as `acknowledged` until a satellite asks for the file. The code before the fix of bug 1596 hashed the
  file and wrote a proof, which blocked `status` on a frozen store. A hash without a proof, which was not built, would read the whole file in every `status`.
  `test_damaged_restored_file_of_the_right_size_is_not_acknowledged` is expected to fail.
