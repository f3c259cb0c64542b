# `fetch`, `list` and `verify` omitted releases and exited with 0

- **Found by:** the tester of delivery, a model.
- **Symptom:** on Btrfs, a fetch during a compaction copied 261 of 3,000 files. Another lost its output directory, and called the rest "not
  published yet".
- **Cause:** a rename moves an entry beyond the end of an open Btrfs directory. The output's `ENOENT` had the same code as an absent
  release.
- **Fix:** the commands take the sorted union of three listings. A compaction renames each record once, so that tolerates two concurrent
  compactions. The log reader confirms the end of a gap by lookups. An error after a release is open is never an absence.
- **Rejected:** a shared `flock` during the listing would let a tenant block compaction, and earlier versions compact without it.
- **Cost:** two more listings, and temporary files for a large ledger.
- **Tests:** `test_fetch_has_the_records_that_one_listing_omits` and `test_fetch_fails_if_its_output_directory_disappears`.
