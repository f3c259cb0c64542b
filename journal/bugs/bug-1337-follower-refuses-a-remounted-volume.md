# A follower refused a remounted destination until someone restarted it

- **Found by:** a tester of the delivery fixes, a model, with mounts made by `unshare`.
- **Symptom:** in a slave mount namespace without `CROSSFLOW_RESTARTS_ON_EXIT`, `releases deliver --follow` kept running but copied nothing after the host had
  remounted the volume or made it private. A regression of [1329](bug-1329-service-keeps-an-unmounted-volume.md).
- **Cause:** a mount never regains its master, but the loop retried the refusal like a temporary error.
- **Fix:** after that refusal the command records its running publications, and exits with status 1 and the cause. The files stay in the store.
- **Rejected option:** accepting the mount again. The process cannot tell a remount from an unmount.
- **Cost:** a follower without a supervisor ends. A restart inside the same namespace is the open case of 1329, an unmount before the start.
- **Test:** `test_follower_without_the_packaged_unit_exits_with_an_error_after_a_remount`.
