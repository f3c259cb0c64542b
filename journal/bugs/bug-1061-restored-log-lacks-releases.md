# A restored release log lacked acknowledged releases

**Found by.** The second tester of the operator's tools, a model.

**Symptom.** The manual's live backup read `log/` before three releases, and `ledger/` and `history/` after them. The restored store needed no
adoption, and those files were never delivered or billed.

**Cause.** Only an adoption compared the log with the ledger, and the procedure let the history be newer than other records.

**Fix.** That comparison also runs once in each new copy of a store, for all records. A running node opens its store again when it finds another
copy. The manual archives `history/` first, so a backup that overlaps a release, a cancellation or a command is refused until its adoption.

**Cost.** One pass over the ledger and the log after each restore or move, and after the upgrade of a store that was ever moved.

**Tests.** `test_restored_log_gets_the_releases_that_only_the_ledger_has` and `test_documented_backup_that_overlaps_a_release_needs_an_adoption`.
