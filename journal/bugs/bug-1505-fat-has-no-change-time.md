# Bug 1505: on FAT, a watch released the partial file of rsync, and held a whole one back

**Found.** By the tester of the clients, a model, on Linux 6.1's vfat. An old marker covered the partial file of an interrupted `rsync -tP`, the default watch took one from a `--temp-dir`, and a finished `rsync -t` waited.

**Cause.** FAT reports the modification time as the change time, so a producer sets both. A change time before the birth passed for a clock step. FAT also stores rsync's time 0 as 1980-01-01.

**Fix.** `read_file_times()` recognizes such a backdated file. Its birth time then orders it against markers and the signature of `send-watched`, and its time counts as set explicitly.
1980-01-01, in any time zone, counts as 0 unless the volume is known to store 0.

**Cost.** One `statx` for a file with a change time in whole seconds. A finished file of that day needs a marker on such a volume. A backdated file waits, with an alert, if an old marker is renewed within FAT's 2 s of its birth and the node sees no `close` of that marker.

**Tests.** `test_watch_on_fat.py`. They emulate FAT's status with a preloaded library, because the test machines lack the driver. The tester's script passes on the real one.
