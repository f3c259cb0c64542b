# The delivery service kept a volume that its host had unmounted

- **Found by:** the tester of the operator's tools, a model, with the service's mounts made by `unshare`.
- **Symptom:** after a successful `umount`, files were still delivered to that volume, and `--remove-after` removed them from the store. Each copy is
  complete and synced there, but the manual says that they wait.
- **Cause:** the bind mount of `ReadWritePaths=` is a child of the volume's mount, and an unmount does not propagate to a mount with children.
- **Fix:** the service's mount is a slave of the host's, and loses the field `master:` in /proc/self/mountinfo when the host unmounts the last mount of that
  peer group. Each copy checks that, and under the unit the process exits within a second, so that the next start has the host's mounts.
- **Rejected options:** `RequiresMountsFor=` and `BindsTo=` need the volume's path, which a packaged unit lacks. systemd.exec(5) has no setting that makes a
  path writable without a bind mount, so the only other change of the unit is to drop `ProtectSystem=strict`. Refusing every mount without a master would
  refuse a volume that is private on the host.
- **Still open:** a second mount of the host in that peer group keeps the master, and an unmount before the process's first read looks like a private mount.
  The mount table then shows nothing, and `ProtectProc=invisible` hides the host's. With a second mount, the service's lines of mountinfo were
  compared before and after the unmount, and were identical. One history must copy and the other must wait, so no check in the process can serve both. Naming the mount point's parent avoids both.
- **Cost:** one read of the mount table for each check of the destination, and two a second. An unmount, or `mount --make-private`, restarts the service.
- **Tests:** `test_running_delivery_copies_nothing_after_an_unmount` and `test_delivery_service_exits_after_an_unmount`, with mounts that `unshare` makes; systemd
  itself was not run. One case of the first, and one of `test_service_delivers_nothing_after_an_unmount`, are expected to fail.
