# A short unmount of the second store skipped removals

- **Found by:** the tester of the clients, a model.
- **Symptom:** over 700 of 1,500 copied files stayed until their purge, and a later run exited with 0.
- **Cause:** an absent record or file counted as removed, and only the first store was checked afterwards. The expiry likewise dropped the records of files that existed.
- **Fix:** each delayed task checks the file's own store after its action, and the expiry before it removes a record. A failure queues the file.
- **Cost:** one more read for each task of a file in a later store.
- **Test:** `test_removal_is_repeated_after_an_unmount_of_the_second_store` and `test_expiry_keeps_the_record_of_a_file_in_an_unmounted_store`.
