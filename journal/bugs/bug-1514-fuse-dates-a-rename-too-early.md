# Bug 1514: on FUSE, the files of a renamed directory waited for an operator

**Found.** By the tester of the send fixes, a model. On bindfs, the default watch did not take the files of about one renamed directory in 1,000.

**Cause.** The watch dates a rename by the change time of the parent, and FUSE can cache an older one. Beside a concurrent `stat`, 215 of 2,275 renames showed it, and none with `AT_STATX_FORCE_SYNC`. The files then seemed to be written after the rename.

**Fix.** The watch reads that time with `AT_STATX_FORCE_SYNC`.

**Cost.** One round trip for each renamed directory on FUSE and NFS.

**Test.** `test_cached_change_time_of_the_parent_voids_no_directory_rename` emulates the cache with a preloaded library.
