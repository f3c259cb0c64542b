# Three kinds of refused name got no fallback

- **Found by:** the tester of the clients, a model.
- **Symptom:** a name with a colon on FAT, one below another directory quota of XFS, and one below an immutable directory were never delivered. The fix of 1327 was incomplete.
- **Cause:** FAT's `EINVAL` was taken for a lack of `RENAME_NOREPLACE`, `EXDEV` for a replaced destination, and `EPERM` for write access.
- **Fix:** if the link then fails with `EPERM` and another exclusive rename works, the name was refused. So it was after `EXDEV` inside one root. `EPERM` denies access.
- **Cost:** in the first two cases the file is copied twice, and arrives as `FILE_ID.MANIFEST_HASH`.
- **Test:** `test_name_that_its_directory_refuses_gets_a_fallback`, which injects those errors.
