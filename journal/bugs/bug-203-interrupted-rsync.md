# Bug 203: the default watch released the partial file of rsync

**Found.** By the tester of the clients, a model. An interrupted `rsync -aP` gave a truncated release.

**Cause.** rsync renames its incomplete file to the final name, with the modification time 0, and any rename counted.

**Fix.** In the default mode, a rename does not declare such a file. It is reported as waiting.

**Cost.** A finished file with that time needs a marker or `completion = "rename"`.

**Test.** `test_partial_file_of_rsync_waits`.

**Second round.** A new tester showed that rsync sets the time 0 only with `--times`. Without it, a partial and a complete file
give the same events. A rename from `.NAME.XXXXXX` therefore counts only if the modification time was set explicitly, and a plain
`rsync` into a default watch needs `-t`. Test: `test_rename_of_rsync_counts_only_with_the_original_time`.

**Third round.** Testers found that this rule stalled `.NAME.upload`, and `rsync -a` of a file whose original time lies within the
copy, and that it missed `--temp-dir`. Reading rsync's names also showed that it missed a NAME with a leading dot, such as `.zarray`.
Exempting lower-case suffixes would pass one partial file in 200. `temporary_files.cpp` uses evidence instead. strace shows that rsync 3.5.0
calls `fchmod(0600)` before its first write, so a file is another program's if a write directly follows its creation, or if it grows
while others can read it. A modification time before a write that the node has seen is explicit. It costs one `stat` for each write event
of a suspected file. On a volume that may refuse `fchmod`, such as FAT, every such name is still suspected. An ignored
directory, such as `--temp-dir=.tmp`, gets one inotify watch for the same purpose. Its subdirectories get none, because a tree such as `.git` would
use up the watches that the sent files need.
Tests: `test_watch_temporary_names.py`.

**Fourth round.** That evidence caused four regressions, and [most of it was removed](bug-1007-regressions-of-the-rsync-rule.md).

**Fifth round.** The subdirectories of ignored directories are now watched too, up to 1,024 for each watch. A new subdirectory needs `IN_CREATE`, which would
bring back bug 1008, so `ignored_directories.cpp` has its own inotify instance. After its overflow, a rename without a known source waits.
It costs that instance, those watches, and a listing of them at each scan. A `NAME.XXXXXX` from such a subdirectory now waits, whoever wrote it.
Tests: `test_partial_copy_from_below_an_ignored_directory_waits` and the three after it.

**Open: a temporary directory that the watch does not see.** No observer of the tree can decide it. These commands were recorded with
every inotify event enabled:

| Command | Events | Right answer |
| --- | --- | --- |
| `rsync --partial --temp-dir=$PWD/in scene.tif watched/`, interrupted at 512 KiB | `IN_MOVED_TO scene.tif` | Wait |
| `head -c 524288 scene.tif > in/x; mv in/x watched/scene.tif` | `IN_MOVED_TO scene.tif` | Send |

Both leave a new inode with the same bytes, mode and owner, and with the same times if the second producer is as slow. The only safe rule
makes every `mv` into the tree wait for an operator, which breaks the documented and most common use of the default mode. rsync states here, by its
rename, that a partial file is finished. `--times`, `--partial-dir` or `completion = "marker"` avoids that. The test's last case is expected to fail.

**Second reading,** by another developer, a model: the argument holds. These properties of rsync 3.5.0's partial file were examined:

| Property | Why it decides nothing |
| --- | --- |
| Its size | Four interrupted first copies, two with `-z`, had multiples of 32 KiB. So do raw images, whose `mv` would wait. Two delta transfers left 2,081,344 and 2,376,256 bytes |
| Its mode | strace shows `fchmod(0644)` before the rename, as for a complete file. The rename overwrites that change time |
| The renaming process | inotify does not name it. fanotify does so only with `CAP_SYS_ADMIN`, which also a mark on the whole volume needs |

A directory beyond the limit, or one that the node has not yet watched, is as invisible. Making each rename without a source wait then would strand
`mv` beside any large `.git` or concurrent `mkdir`. `test_partial_copy_from_an_unwatched_directory_waits` is expected to fail.

**A failed attempt.** A build made a rename without a source wait after the creation of an ignored directory, and while the limit is reached. That test passed. But of 50 finished files that a producer
wrote into a new ignored directory and renamed out at once, only 29 were sent. That history differs from rsync's only by a name that no longer exists.
