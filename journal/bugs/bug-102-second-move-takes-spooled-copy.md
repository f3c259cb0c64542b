# A second move takes the accepted copy out of the spool

**Found by** the testers of the spool and the clients, both models. Two overlapping `send --move` commands exited with 0, and the first transfer became `failed`.

**Cause.** The node followed the client's descriptor to the file's present path, by then in the spool, and renamed it.

**Fix.** The node renames no file of a state directory, spool or store, and copies it instead. The client asks for a move only while its own path leads to the
file, so a file that went into an archive during a retry stays there.

**Cost.** Two overlapping commands can still send one file twice.

**Test.** `test_second_move_of_a_descriptor_leaves_the_first_copy_in_the_spool` and `test_move_leaves_a_file_that_was_renamed_during_a_retry` in `tests/system/test_send_integrity.py`.
