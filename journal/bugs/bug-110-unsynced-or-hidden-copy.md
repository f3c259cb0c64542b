# A copy that was unsynced, or below an unmounted mount point, counted as delivered

- **Found by:** the testers of delivery and of the reviews' leads, both models.
- **Symptom:** after `--remove-after`, a power loss of the destination or the next mount left the file nowhere.
- **Cause:** a run that found the copy of a killed process did not sync it. The destination was opened by path, on whatever volume was
  there.
- **Fix:** `has_content` and each path of `publish_copy` sync the copy and its directories. The store records the mount point of the
  destination, and each operation checks it and then works through a descriptor.
- **Rejected:** keeping the root open misses a start before the mount, and a directory that is created again. Device numbers miss a bind
  mount, and `STATX_ATTR_MOUNT_ROOT` is always set under `ReadWritePaths=`. The check therefore reads the mount table, and ignores mounts of
  a directory onto itself.
- **Remaining limit:** a mount point that no run has ever seen mounted is an ordinary directory.
- **Cost:** two reads of `/proc/self/mountinfo` for each file. Moving a destination off its volume needs the removal of a record.
- **Tests:** `test_copy_of_a_killed_process_is_synced_before_it_is_recorded` and `test_nothing_is_copied_below_an_unmounted_mount_point`.
