# A node restarts by `exec`

A node restarts for `fleet set`, `rotate-key`, their rollback, and a change of its state volume. It built a new `Daemon` inside the process, and had a second path
for a thread that would not stop: `exec` after 15 s, which lost the change and read the files anew.

Now every restart is an `exec`, and the deadline only cuts the orderly stop short. A blocked thread no longer cancels a change, and no memory, thread or static state
passes from one configuration to the next.

| Option for the values | Result |
| --- | --- |
| Read the files again, as after a crash | No new code. But a rollback must return to what had contact, and the file or key can be what has broken it |
| Write a trial file beside the configuration | A crash must end the trial, so the file would need an expiry, and a writable volume |
| Pass them in a `memfd` (chosen) | `RestartState` has the configuration's text, the overrides and the credentials, for the trial and for its rollback. A crash discards it |
| A parent process that supervises the node | It could also abandon a thread that no signal ends. But the process ID changes at each restart, for systemd and every tool |

I expected `exec` to remove code. It added about 140 lines, because the previous values were simply objects before. The first version also cleared the lines that `fleet logs` shows,
and so the log of a failed trial. They now pass through the same `memfd`, 2 MB at most, and `change_rolled_back` repeats the trial's last three warnings. If `exec` fails, the node exits, and its supervisor starts it as after a crash.

## What still reads `/proc`

`check_threads_stoppable()` refuses a change while a thread is in an uninterruptible wait. A deadline cannot replace it: `exec` itself waits for that thread, after the
links have stopped, so the satellite would leave the mesh with no way back. A deadline on each job would refuse a change during the hash of any large file.
Only the parent process of the last option would remove this check, and the known issue that a hung volume blocks a rollback.

A review compared a node before and after two restarts: the same ten descriptors, and the same blocked and ignored signals.

## Changed tests

`test_change_is_rolled_back_if_a_thread_blocks_the_restart` promised that the satellite returns. It is now `test_change_succeeds_although_a_thread_blocks_the_restart`.

## What remains

1. The values of `fleet set` have their command's sequence number, so an adopted state directory with older ones gets the running ones. A node that starts without its volume has none; keep them beside the binding file too.
2. `ground/releases/hang_monitor` still polls `/proc`. It needs a deadline for each operation of the delivery.
3. The units have [run under systemd](flight-separation.md#the-packages-under-systemd) once, by hand. No test repeats that.
4. Nothing reads the extended attribute of `mark_store_file()` any more. Delete it with the ledger.
