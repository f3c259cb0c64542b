# Bug 1033: a covered adoption request does not expire

**Found.** By the developer of the commands, a model, by reading.

**Cause.** `spool adopt` on a stopped node writes its request into the empty mount point. If the operator then mounts the volume after all, the
request is covered, and the node cannot remove it. At a later failed mount, the node adopts the mount point and accepts files there.
It deletes nothing on either volume.

**Still open.** No fix was built. The request must be ordered against the node's last start on its volume. Their timestamps cannot do that after a clock
reset, and the command may not know the node's `CROSSFLOW_BINDING_DIRECTORY`, where a counter would be.

**Test.** `test_adoption_request_expires_once_the_volume_has_returned` is expected to fail.
