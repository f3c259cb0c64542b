# A move unlinks unsent bytes, or leaves the accepted copy to another user

**Found by** the developers, who had recorded both as limits. The testers of the clients and the spool reproduced them. All are models.

**Cause.** If the rename to the private name failed, a plain check and unlink followed, and removed a version that arrived between the two.
If no copy fitted, the node renamed another user's file into the spool and ignored the failure of `fchown`.

**Fix.** Only a private name is ever unlinked. If the prefixed name is too long, exists or needs the missing `RENAME_NOREPLACE`, the file goes into a new
subdirectory, which keeps its whole name for recovery. A truncated private name would have lost that, and a refusal would have stranded long names.
A moved file gets the node's owner and mode 0600 before its last check, and an error undoes the move. Only a node that runs as root tries that for another user's file.

**Cost.** A volume that is too full for both renames keeps the file. The packaged service needs space for a copy of another user's file, which stays an open bug:
its owner can always restore the write permission, and a lease delays a writer by only 45 s.

**Test.** `test_move_keeps_a_replacement_of_a_file_with_a_long_name` in `tests/system/test_send_integrity.py`, and `test_spool_has_no_file_of_another_user` in `tests/system/test_move_on_full_volume.py`.
