# Bug 208: a watch followed a tenant's symbolic link

**Found.** By the tester of the guards, a model. A tenant replaced a new subdirectory, or the watched directory, by a link. The
node listed, sent and removed the files of another tenant, and then refused to start.

**Cause.** Paths were opened by name, with the privileges of the node, long after they were checked.

**Fix.** Every directory is opened first, compared with its expected canonical path, and then watched and listed through its
descriptor. `openat2` would be shorter, but the unit's `RestrictSUIDSGID=` blocks it. The path of the root may pass only links of
root or the node's user (`trusted_path.cpp`); another link is a fault of that watch. The marker `...done` no longer names the
parent directory.

**Cost.** Three more system calls for each look at an entry. A link that a third user owns needs `chown -h`.

**Test.** `tests/system/test_watch_links.py`.
