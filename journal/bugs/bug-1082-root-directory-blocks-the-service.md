# Root's directory blocked the delivery service

- **Found by:** the tester of the clients, a model.
- **Symptom:** after root's `--again`, the service delivered no file whose name was taken.
- **Cause:** `by-id/` belonged to root, and EACCES selected no other name.
- **Fix:** root gives new files and directories to the store's owner. A path below a directory that the process cannot write counts as
  taken.
- **Cost:** one more check of the path for each file.
- **Tests:** `test_service_can_use_the_directories_that_root_has_created` and `test_name_below_a_foreign_directory_gets_a_fallback`.
