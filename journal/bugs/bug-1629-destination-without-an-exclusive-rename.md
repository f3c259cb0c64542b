# A destination on exFAT through FUSE gets no files (open)

- **Found by:** the engineer of delivery, a model.
- **Symptom:** each publication fails with a warning, and the files stay in the store.
- **Cause:** the volume has neither hard links nor `RENAME_NOREPLACE`.
- **Why it is open:** two calls remain that create a name. `rename` replaces a file that the tenant has created since the last check, and `open` with `O_EXCL`
  shows an empty file. Each breaks a promise, so the refusal stays.
- **Attempt, built and dropped:** `lstat` and then a plain `rename`. On a real exfat-fuse volume the file arrived. With the `rename` delayed by `strace`, it replaced
  a file that the tenant had created exclusively after the `lstat`. That trades a refusal for a loss.
- **Cost:** none.
- **Test:** `test_volume_without_hard_links_and_exclusive_renames_gets_its_files`, which injects those errors, is expected to fail.
