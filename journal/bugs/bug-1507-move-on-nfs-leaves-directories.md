# Bug 1507: each move on NFS or FUSE left a directory, and could repeat its file

**Found.** By the tester of the clients, a model. Each moved file left an empty `.crossflow-removing.HEX`. If another program had it open, the next `send --move` released it again as `.fuse_hiddenXXXX`.

**Cause.** These volumes rename an open file instead of deleting it. The mover's own descriptor thus kept the private directory, and the hidden file passed for an interrupted removal.

**Fix.** The mover closes the file before it removes the directory. `send` and watches skip such names, and a later scan or `--move` removes the emptied directory.

**Cost.** A move waits up to 127 ms if another program has the file open there.

**Tests.** `test_move_of_open_files.py`.

**Open.** That program's directory stays until the next command, so one of the tester's four checks still fails. No process can remove it sooner, because the hidden file exists until the last `close`.
Unlinking in the parent instead needs a private name there. For a name that can take no prefix, a crash would then leave a file whose original name is unknown. The last case of `test_move_on_fuse_leaves_no_directory` is expected to fail.
