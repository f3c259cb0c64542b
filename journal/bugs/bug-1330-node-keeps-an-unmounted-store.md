# A ground node kept the unmounted volume of its store

- **Found by:** the tester of the operator's tools, a model, with the service's mounts made by `unshare`.
- **Symptom:** after the operator had moved the store to another volume, files were acknowledged and written to the unmounted one. A node that had started
  with a wrong volume kept its fault after the right one was mounted.
- **Cause:** as for the [delivery service](bug-1329-service-keeps-an-unmounted-volume.md). The sandbox monitor saw the same writable directory.
- **Fix:** a supervised node exits once any of its mounts has lost its master, which also covers a spool or a watch.
- **Still open:** the two cases of that entry, which shows that the process sees the same mount table with and without the unmount. A release in the half second before the check, or during the stop, is durable on the unmounted volume, like one
  between the operator's copy and the unmount.
- **Cost:** two reads of the mount table a second, and a restart after such an unmount.
- **Test:** `test_ground_node_follows_its_store_to_another_volume`. Its case with a second mount is expected to fail.
