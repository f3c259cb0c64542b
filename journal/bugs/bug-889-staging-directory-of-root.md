# An interrupted run of root blocked a delivery

- **Found by:** the tester of the ground's fixes, a model.
- **Symptom:** the service got `EACCES` for that file at every run.
- **Cause:** the fix of bug 207 left a private directory that belonged to root.
- **Fix:** the directory gets the owner of a directory store, and a failed discard of a superseded copy delays no publication.
- **Remaining limit:** an S3 store has no owner, so root has to remove or finish its own copies.
- **Cost:** none.
- **Test:** `test_copy_that_root_stages_belongs_to_the_owner_of_the_store`.
