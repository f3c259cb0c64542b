# A new name in `rotated_key_file` cuts a rotated satellite off

**Found by** a tester of the fixes, a model. After that edit, `rotate-key` asked for a restart. The satellite then started with its revoked key.

**Cause.** The copy in the state directory has the base name of `rotated_key_file`, so the edit hid both copies.

**Fix.** A satellite also examines the small files at the top of its state directory, and takes the newest key that replaces its configured certificate. A fixed name would have missed the copies of earlier versions.
If the named copies are unreadable, it takes no other. The first version did, and a tester, a model, saw a revoked key overwrite both.

**Cost.** A few small reads whenever the key is loaded. Superseded copies stay on disk.

**Test.** `test_rotated_key_outlasts_a_new_name_of_its_file`, `test_revoked_copy_does_not_replace_unreadable_keys`.
