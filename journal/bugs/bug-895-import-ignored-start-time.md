# The import ignored the stored start time

- **Found by:** the tester of the fixes of the tools, a model.
- **Symptom:** an upgrade with two stores delivered excluded releases.
- **Cause:** an absent `--since` meant the epoch.
- **Fix:** it means the stored time.
- **Cost:** none.
- **Test:** `test_upgrade_delivers_no_excluded_release_of_format_1`.
