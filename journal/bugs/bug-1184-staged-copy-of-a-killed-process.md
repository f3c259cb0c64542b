# The staged copy of a killed concurrent process stayed

- **Found by:** the tester of the last fixes, a model, who killed two `deliver --follow` processes under load.
- **Symptom:** a hidden copy stayed in `.partial-staging.d`. No file was lost or repeated.
- **Cause:** both processes read a file's `.staging` record and then replaced or removed it, so one handle was lost.
- **Fix:** a copy's name starts with a hash of its release. Wherever the record's copies are discarded, so are those with that hash in the shared staging
  directory. One that appears after the publication goes with the file's records, a week later. A bucket cannot be listed so; there the record is created
  exclusively, and both processes continue one upload.
- **Rejected option:** one process for each destination. A bucket has no lock, a paused holder would stop the delivery, and `--again` runs beside the service.
- **Cost:** one listing of the staging directory for each copy, and one for each expiry.
- **Tests:** `test_concurrent_process_that_is_killed_leaves_no_staged_copy`, `test_concurrent_process_that_is_killed_leaves_no_upload` and
  `test_copy_that_is_staged_after_its_delivery_expires_with_the_records`.
- **Still open:** a late copy with a directory of its own stays, because finding it needs a listing of the whole destination for each file.
  `test_late_copy_with_a_directory_of_its_own_expires_with_the_records` is expected to fail.
