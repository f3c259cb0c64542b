# Moves cannot drain a full volume

**Found by** the testers of the clients, the spool and the tools, all models. Files under 1 MiB, and any file from another mount namespace, were refused at every retry.

**Cause.** A small file went through the socket, so the node did not know that it would be removed. The node also compared the mount of the client's descriptor with its own.

**Fix.** Every nonempty move passes its descriptor, and the node compares the mount of the file that it has opened itself. If it cannot rename the file, an operator or the
file's owner may copy it into the last 16 MiB. The kernel renames nothing across a bind mount, so the packaged service still needs space for a copy of a file outside its state directory.

**Cost.** One more round trip for each small moved file; not measured.

**Test.** `tests/system/test_move_on_full_volume.py`.

**Open.** Another user's file, and a file on another mount, need space for a copy. They are refused explicitly, and stay. Without that
space, the spool must own the file's blocks before the original goes. These ways were examined:

| Way | Obstacle |
| --- | --- |
| Rename or link | `EXDEV` across a mount point. Reaching the directory below a bind mount needs `CAP_SYS_ADMIN` |
| Rename another user's file | Its owner can still change it, which was bug 114. `CAP_CHOWN` would let a compromised node take any file that it can reach |
| Copy a range, and punch it out of the original | It needs write access, and a crash leaves a damaged original that looks finished |
| A reserve file | It bounds the size, and a producer fills the volume again as soon as the reserve is freed |
| Send from the original, and remove it after the receipt | The spool has no durable copy, so the acceptance would be false |

**A failed attempt.** A build renamed another user's file into the private spool if no copy fitted, and the watch's test passed. A write lease was to prove that
nobody still had the file open, but the kernel grants one beside an `O_PATH` descriptor. After the acceptance, the owner reopened the file through such a descriptor and wrote 4 bytes.
The transfer ended `failed`, and the original was gone. That trades a delay for a loss, so it was discarded.

Only a watch could use the last way, because it confirms nothing to a client. The spool would need entries whose content lies in a directory that a tenant controls,
which no earlier version can open. That was not built.

**A failed attempt for another mount.** A build compared only the devices, and so tried the rename across a bind mount of one volume. The kernel refused it, and the test failed as before.
A descriptor that stays within the mount below would do, but getting one is an escape from the service's sandbox.
