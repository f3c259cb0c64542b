# Bug 1521: concurrent moves exhausted the inotify instances

**Found.** By the tester of the last fixes, a model. On a volume with whole-second timestamps and without leases, three concurrent `send --move --assume-finished` left 326 to 393 of 900 files. With a limit of 8 instances, a watch rejected 448 of 500.

**Cause.** The fix of bug 1520 took one instance for each file in flight. A command has 64 of those, and a user has 128 instances by default.

**Fix.** All files of a process share one instance, in `LeavingWriterWatch`. An overflow of its queue counts as a writer of each file.

**Cost.** A process keeps that instance until it exits. If the user has none left, the file is refused and stays, and the error names the limit.

**Tests.** `test_move_without_leases_needs_one_inotify_instance` and `LeavingWriterWatch.ReportsOnlyLaterWritersOfItsOwnFile`.
