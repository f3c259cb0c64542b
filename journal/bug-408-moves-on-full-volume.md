# Moves cannot drain a full volume

**Found by** the testers of the clients, the spool and the tools, all models. Files under 1 MiB, and any file from another mount namespace, were refused at every retry.

**Cause.** A small file went through the socket, so the node did not know that it would be removed. The node also compared the mount of the client's descriptor with its own.

**Fix.** Every nonempty move passes its descriptor, and the node compares the mount of the file that it has opened itself. If it cannot rename the file, an operator or the
file's owner may copy it into the last 16 MiB. The kernel renames nothing across a bind mount, so the packaged service still needs space for a copy of a file outside its state directory. That stays open.

**Cost.** One more round trip for each small moved file; not measured.

**Test.** `tests/system/test_move_on_full_volume.py`.
