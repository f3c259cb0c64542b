# A name that the destination's volume refuses was never delivered

- **Found by:** the tester of the clients, a model, with `12:00:00.tif` on NTFS with the naming rules of Windows.
- **Cause:** the lookup gives `ENOENT` and only the creation `EINVAL`, which was an error instead of a refusal.
- **Fix:** it is a refusal. The process remembers the path, so the next copy skips both candidates that end with it.
- **Unchanged:** a volume with neither hard links nor `RENAME_NOREPLACE`, such as exFAT through FUSE, is refused with an error, because a plain
  rename can replace a tenant's file. The manual states that requirement.
- **Cost:** such a file is copied twice.
- **Test:** `test_name_that_the_volume_refuses_gets_a_fallback`.
