# Moves cannot drain a full volume

**Found by** the testers of the clients, the spool and the tools, all models. Files under 1 MiB, and any file from another mount namespace, were refused at every retry.

**Cause.** A small file went through the socket, so the node did not know that it would be removed. The node also compared the mount of the client's descriptor with its own.

**Fix.** Every nonempty move passes its descriptor, and the node compares the mount of the file that it has opened itself. If it cannot rename the file, an operator or the
file's owner may copy it into the last 16 MiB. The kernel renames nothing across a bind mount, so the packaged service still needs space for a copy of a file outside its state directory.

**Cost.** One more round trip for each small moved file; not measured.

**Test.** `tests/system/test_move_on_full_volume.py`.

**Open.** Another user's file, and a file on another mount, need space for a copy. They are refused explicitly, and stay. Without that
space, the spool must own the file's blocks before the original goes. These ways were examined, and none was built:

| Way | Obstacle |
| --- | --- |
| Rename or link | `EXDEV` across a mount point. Reaching the directory below a bind mount needs `CAP_SYS_ADMIN` |
| Rename another user's file | Its owner can still change it, which was bug 114. `CAP_CHOWN` would let a compromised node take any file that it can reach |
| Copy a range, and punch it out of the original | It needs write access, and a crash leaves a damaged original that looks finished |
| A reserve file | It bounds the size, and a producer fills the volume again as soon as the reserve is freed |
| Send from the original, and remove it after the receipt | The spool has no durable copy, so the acceptance would be false |
