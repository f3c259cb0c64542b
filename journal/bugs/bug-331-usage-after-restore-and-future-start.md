# `usage` counted a release twice, and a cursor overrode a future `--since`

- **Found by:** the tester of the reviews' leads, a model.
- **Symptom:** 3 files for 2 releases after a restore. A second run listed a release from before `--since`.
- **Cause:** a backup had a log entry without its ledger record. A new cursor was positioned at once, and passes everything after that.
- **Fix:** an adoption invalidates the index, and releases from before it count only if the ledger has them. A new cursor is positioned only
  once its start has come.
- **Cost:** one ledger read for each earlier release after an adoption, or for a tenant that cannot read the store's identity.
- **Tests:** `UsageIndexTest.OmitsALoggedReleaseThatAnAdoptedStoreLacks` and `test_future_start_time_applies_to_every_run`.
