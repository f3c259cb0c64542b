# A node restarts for a volume that it does not use (open)

- **Found by:** a tester of the delivery fixes, a model, with mounts made by `unshare`.
- **Symptom:** a supervised node restarts once after the host unmounts a volume on which its sandbox has a child mount, as `InaccessiblePaths=` creates.
  A regression of [1330](bug-1330-node-keeps-an-unmounted-store.md).
- **Cause:** the monitor reacts to every detached mount.
- **A failed attempt:** the monitor ignored each mount that is not above a configured path. A ground node whose store is behind a symbolic link then kept running on
  the unmounted volume, so it would acknowledge files there. Resolving the configured paths would still miss a link inside the store or the state directory.
  Ignoring read-only mounts would leave a watch on the old volume.
  The restart loses nothing, and releases the volume.
- **Cost:** none.
- **Test:** `test_node_keeps_running_after_the_unmount_of_an_unused_volume` is expected to fail.
