# Protected paths, and a service without private mounts

## `send` refuses by path

`send` and watches read every small text file to find secrets. A regular expression excused Python and shell references to one, and three rules guessed
whether a hard link led into a store: an extended attribute, a system account, and a scan of the state directory. Both directions had known issues:
links to old releases were sent, and a renamed release was refused.

Now the node lists its paths, and `protected_paths` adds the operator's. Symbolic links and bind mounts are resolved, because `--move` through one deletes the original.
Removing a hard link deletes nothing, so only a link to a listed *file* is recognized. A tenant cannot link a file that it cannot read, which the package now pins with
`fs.protected_hardlinks`.

- *Only the node's own three key files* was the first design. `send --move .` then took `ca.key`. So files with the same extension beside them count too.
- *The key's whole directory* would refuse everything for a node whose key is in its working directory.
- Other nodes' state directories, spools and stores are still recognized by the entries that identify them. That is a record, not a guess.

Users lose the detection of a copied secret.

## No private mounts

`ProtectSystem=strict` needs `ReadWritePaths=`, whose bind mounts are made only at the start. A later directory was read-only, and an unmounted volume stayed
in use. Two monitors inferred both from `/proc/self/mountinfo` and inode numbers, and restarted the process. They missed a volume with a second mount, and
restarted for an unused one. Without the namespace, neither state exists. Users lose one layer: file modes alone now confine the service.

An existing drop-in with `ReadWritePaths=` would bring the namespace back without the monitors. So the package has a later drop-in that clears the list.
`MountTable`, on libmount, replaces three parsers of `mountinfo`.

`systemd-analyze verify` (252) accepts both units, and `security --offline` rates the node's 3.3 and the delivery's 3.6, both "OK".
Both packages depend on libmount, and only the full one on libpq.

## Removed and changed tests

| Test | Promise | Now |
| --- | --- | --- |
| `test_s3_credentials_are_refused`, `test_links_and_copies_are_recognized` | Secrets are found by their contents | Withdrawn. `test_configured_paths_are_refused_and_contents_are_not_searched` |
| The three `test_hard_link_to_*` of `test_send_integrity.py` | A hard link to a store's or spool's file is refused | Withdrawn, and stated in the manual. `test_release_that_is_renamed_out_of_the_store_and_linked_is_sent` now passes |
| `test_satellite_sends_only_from_allowed_directories` | A copy of the key is refused | It uses a hard link to the key |
| `test_watch_sandbox.py`, `test_sandboxed_node_resumes_after_a_restore` | A late or replaced directory becomes writable under the unit | `test_unit_is_confined_without_a_mount_namespace`, `test_moving_watch_follows_its_directory_to_another_volume`, `test_ground_node_follows_its_store_to_another_volume` |
| `test_running_delivery_copies_nothing_after_an_unmount`, `test_service_delivers_nothing_after_an_unmount` | The service copies nothing after an unmount | `test_running_delivery_copies_nothing_between_an_unmount_and_a_mount`, in the host's namespace, and now also with a second mount |
| `test_delivery_service_exits_after_an_unmount`, `test_node_keeps_running_after_the_unmount_of_an_unused_volume` | The monitors restart the service | They are gone |
| `test_follower_without_the_packaged_unit_exits_with_an_error_after_a_remount` | A user's own namespace is detected | Withdrawn, with an upgrade step |
| `test_downgraded_satellite_recognizes_its_state` | A downgrade to 0.2.0 finds `state.id` | That copy is no longer written. `test_upgraded_and_downgraded_satellite_recognizes_its_state` upgrades from three releases, and downgrades to 0.3.0 |

## Behavior in detail

- `send` and watches refuse state directories, spools, stores, the node's key with the other keys beside it, the packaged units' credentials, and
  your `protected_paths`. Configurations and certificates are sent only if you name them, without `--move`.
  Contents are not searched, so a copy of a secret is sent, and so is a hard link out of a protected directory. Keep `fs.protected_hardlinks = 1`, as the packages set it,
  or a producer can link a file that only the node can read. To send a protected file on purpose, use `--exec -- cat FILE`.
