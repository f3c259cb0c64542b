# Bug 1641: `--remove-after` finishes its removals in a backup of the second store (open)

- **Found by:** the fourth pass's tester of the last fixes, a model.
- **Symptom:** a backup was in place of the second store during one run. After the original's return, 2 delivered files stayed in it for good.
- **Cause:** the first store records the progress of the removals, and the command cannot tell a backup of another store from a final restore.
- **Attempts, built and dropped:** those of bug 1640. The files stayed with both, because a backup has the lineage and the owner of its original.
- **Cost:** none.
- **Test:** `test_backup_in_place_of_the_second_store_skips_no_removal` is expected to fail.
