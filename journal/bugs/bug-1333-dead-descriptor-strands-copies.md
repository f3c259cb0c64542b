# A follower kept the descriptor of a disconnected destination

- **Found by:** the tester of the delivery fixes, a model. It was a regression of the fix of 1325.
- **Symptom:** after a FUSE server's crash and a new mount, 11 to 12 of 300 files failed until the follower was restarted.
- **Cause:** each retry used the directory in which the copy was staged, although its mount was dead.
- **Fix:** a directory that answers ENOTCONN or ESTALE is forgotten, and the copy is sought in the current one.
- **Cost:** two system calls for each use of that directory.
- **Test:** `test_copy_is_published_on_the_new_mount_of_a_disconnected_volume`.
