# Another user's staging directory stopped all deliveries

- **Found by:** the tester of the delivery's fixes, a model. It was a regression of the fix of 1083.
- **Symptom:** after an interrupted run of root with an S3 store, or a `chown -R` of the destination, the service delivered no further file.
- **Cause:** all copies needed one directory, which the service could neither write nor remove.
- **Fix:** a copy then gets a directory of its own, and its handle says so. The directory is selected before the content is copied.
- **Rejected options:** a directory for each user does not survive `chown -R`. A rename of the foreign directory would strand its copies.
- **Remaining limit:** root has to finish the copies that were staged during a `chown -R`. Each is reported. The service cannot discard such a copy, so a
  replacement could be published beside it by a process that can. `test_copy_that_is_staged_during_a_change_of_owner_needs_no_root` is expected to fail.
- **Cost:** none in the usual case. The directories of single copies can vanish during a tenant's scan.
- **Tests:** `test_staged_copy_of_another_user_blocks_no_delivery` and `test_interrupted_copy_in_its_own_directory_is_finished_or_removed`.
