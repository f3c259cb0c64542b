# A node restarts for a volume that it does not use (open)

- **Found by:** a tester of the delivery fixes, a model, with mounts made by `unshare`.
- **Symptom:** a supervised node restarts once after the host unmounts a volume on which its sandbox has a child mount, as `InaccessiblePaths=` creates.
  A regression of [1330](bug-1330-node-keeps-an-unmounted-store.md).
- **Cause:** the monitor reacts to every detached mount.
- **Why it is open:** no fix was built. A filter by the configured paths misses a volume that the node reaches through a symbolic link inside its store or state
  directory, and the node would then acknowledge files on an unmounted volume again. Ignoring read-only mounts would leave a watch on the old volume.
  The restart loses nothing, and releases the volume.
- **Cost:** none.
- **Test:** `test_node_keeps_running_after_the_unmount_of_an_unused_volume` is expected to fail.
