# Bug 318: timestamps decided a watched file's identity

**Found.** By the testers of the clients and the operator, both models. A `tar` restore repeated every file, a mapped rewrite on
tmpfs was missed, new contents reused an ID after an index loss, and `chmod` made a delivered file `waiting`.

**Cause.** Neither the ID nor the index of sent files had the contents.

**Fix.** Both have the SHA-256. After a close by a writer, or a change of attributes, the node compares it. A file that stays in
the directory is identified with whole seconds, which `tar` keeps. A moved file keeps nanoseconds, because an equal frame can
follow within a second.

**Cost.** A second index of 96 bytes a file, and one read of the file after each change of attributes.

**Test.** `tests/system/test_watch_identity.py`.
