# Bug 414: a restart or an overflow stranded renamed files

**Found.** By the tester of the clients, a model. After a restart, the files that a full spool had delayed waited for an operator.

**Cause.** An observed rename existed only in memory.

**Fix.** Its fingerprint is saved once the following events show no write. Each step of the loop reads the whole inotify queue,
not 64 KiB, and an overflow is logged.

**Cost.** One unsynced write of 32 bytes a file. After a power loss, the last renames can still be missing; those files are
reported.

**Test.** `test_delayed_files_are_listed_and_keep_their_renames_through_a_restart`.

**Open, and not decidable.** A rename whose event the kernel has dropped leaves no evidence. While the node is paused and its queue is full,
`write x.tmp; mv x.tmp x` and `write x; chmod x`, by a producer that will reopen `x`, leave the same name, bytes and timestamps, and no
event. The first must be sent and the second must not, so the file is reported.
`test_file_is_sent_although_the_event_of_its_rename_was_dropped` is expected to fail.

**Second round.** A new tester showed that a rename on a full volume was never saved. Failed writes are now repeated
(`FingerprintIndexRepeatsAFailedWrite`).

**Second reading,** by another developer, a model: the argument holds. The directory's modification time dates only its last change, so any later
entry erases it, and one within the same clock tick imitates it. A separate queue for renames would keep this event, but not that of a later write. A write
and its rename usually share a clock tick, so `write; rename` and `rename; write` would again leave the same timestamps.
