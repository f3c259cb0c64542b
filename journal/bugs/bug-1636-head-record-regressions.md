# Three regressions of the log's head record

- **Found by:** the tester of the log's fixes, a model, after the [third fix of 1322](bug-1322-listing-misses-a-lost-last-entry.md).
- **Symptoms and causes:**
  1. On a versioned MinIO bucket, each entry added a version to one key, whose whole list the server rewrites: 3.3 MB for a release after 4,438 entries.
  2. An older ground node completed the import of a live backup, but kept a head that was newer than the log. The next upgraded node marked a false loss for good.
  3. On a full store, the repeated receipt of an older version's file waited for space for its head record.
- **Fix:** after 512 entries the head moves to a key of its own, which the first record names, and moves again after each further 512. The import of a copy has a
  completion record that older versions do not write. Only an unavailable store fails the write of a head.
- **Measured afterwards:** over 10,208 entries on versioned MinIO, a release wrote 0.15 to 1.05 MB (8.3 MB at 11,119 entries before), and no head key exceeded 0.32 MB.
- **Still open:** until an upgraded node removes the stale head, a tenant's listing reports it, and so does the operator's if there was no adoption. A tenant cannot read the store's ID,
  so its records equal those of a real loss. `test_head_record_from_before_an_adoption_fails_no_listing_of_a_tenant` is expected to fail.
- **Cost:** a second read for the head of a long chain. A store that was once restored is imported again at its upgrade. If a store refuses a head and then loses
  that entry, a tenant's listing does not notice until its node restarts.
- **Tests:** `NoHeadRecordGetsAVersionForEachEntry`, `RunningImportPreventsALossReportOnlyIfItListsTheRelease` and `StoreThatRefusesTheHeadRecordDelaysNoReceipt`.
