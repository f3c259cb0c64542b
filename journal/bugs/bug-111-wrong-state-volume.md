# Bug 111: a wrong state volume accepted files

**Found.** By the tester of the operator's tools, a model. The node created a spool on another volume at its mount
point, and the files vanished when the right one was mounted.

**Cause.** Without the bound spool, the check only asked whether any volume was mounted.

**Fix.** Without the bound spool, the node refuses its state directory if that was or is on a volume of its own. The
spool's own identity file counts too, so the loss of `spool.id` does not refuse the right volume.
The first version compared devices, and so missed a bind mount. A mount point is now also one that `statx` calls a mount's root.
Linux before 5.8 lacks that attribute, so the node then reads `/proc/self/mountinfo`. The test imitates such a kernel by failing `statx`.

**Cost.** A volume that replaces or covers the state needs an adoption before the node accepts files. The packaged
service's sandbox is a bind mount, so an emptied state directory needs one there too.

**Test.** `test_node_learns_its_mount_point_and_accepts_no_file_on_another_volume`. Its predecessor asserted that such a
volume accepts files. `test_node_accepts_no_file_under_another_bind_mount_of_the_same_device`.
