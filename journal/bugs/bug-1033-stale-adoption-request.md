# Bug 1033: a covered adoption request does not expire

**Found.** By the developer of the commands, a model, by reading.

**Cause.** `spool adopt` on a stopped node writes its request into the empty mount point. If the operator then mounts the volume after all, the
request is covered, and the node cannot remove it. At a later failed mount, the node adopted the mount point and accepted files there.
It deleted nothing on either volume.

**Fix.** A request counts only if it provably follows the node's last start. Both record the kernel's boot ID and uptime. Within one boot, the uptimes
decide. Otherwise the request must be of the current boot. Wall-clock times cannot order them after a clock reset, and a counter cannot either, because
the command may not know the node's `CROSSFLOW_BINDING_DIRECTORY`. A request or a node without such a time, as of an earlier version, is accepted.

**Cost.** One synced file at each start. A request for a stopped node must be repeated if the machine reboots first, and the node has not run in the boot of the request.

**Test.** test_spool_adoption.py.
