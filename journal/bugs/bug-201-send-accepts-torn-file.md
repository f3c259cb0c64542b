# `send` accepts a mixture of two versions

**Found by** two testers of the clients, both models. A file that was overwritten during its upload was released, half old and half new. The Python example released a file of /proc as empty.

**Cause.** Only the size and modification time were compared, and not even those for standard input. A refused lease counted as the absence of a writer.

**Fix.** Each regular file has a lease until its acceptance, or is read twice. Standard input is always read twice, from its offset, because a lease on it would
outlive the command. The change time cannot be part of `FileVersion`, because the private rename changes it. The example compares it, and chunks a file of size 0.

**Cost.** Without a lease (another user's file, NFS, overlayfs), a plain `send` reads and hashes twice, and gets no reflink. With one, a process that merely opens the file for writing fails the command.

**Test.** `test_file_that_changes_during_the_upload_is_refused` and `test_example_sends_the_contents_of_a_file_without_a_size` in `tests/system/test_send_integrity.py`.
