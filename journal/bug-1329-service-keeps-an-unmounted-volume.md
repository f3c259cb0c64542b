# The delivery service keeps a volume that its host has unmounted (open)

- **Found by:** the tester of the operator's tools, a model, with the service's mounts made by `unshare`.
- **Symptom:** after a successful `umount`, files were still delivered to that volume, and `--remove-after` removed them from the store. Each copy is
  complete and synced there, but the manual says that they wait.
- **Cause:** the bind mount of `ReadWritePaths=` is a child of the volume's mount, and an unmount does not propagate to a mount with children.
- **No fix in the process is possible:** its mount table is the same before and after the unmount, and `ProtectProc=invisible` hides the host's.
  The manual and the unit now name the mount point's parent, with which the unmount propagates.
- **Cost:** the service can write to all of that parent that its user may.
- **Test:** `test_service_delivers_nothing_after_an_unmount` passes with the parent, and is expected to fail with a directory on the volume.
