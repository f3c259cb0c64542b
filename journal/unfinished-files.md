# Proving that a file is finished

## Problem

`--move` and watches asked the kernel once whether a file had a writer, and took "cannot tell" as "no". Under the packaged
unit, that was the answer for every file of another user, so a half-written file was released and unlinked. Even with an
answer, a writer could arrive between the question and the unlink, and so could a new file under the same name.

## What can prove the absence of a writer

| Option | Result |
| --- | --- |
| A read lease, taken and dropped once | Exact for that instant only. This was the old design |
| A read lease, held from before the read to the unlink | **Chosen.** It sees descriptors and shared mappings, through any link, and also a writer that came and left. It needs ownership or `CAP_LEASE` |
| Counting inotify's open and close events | Rejected by reasoning, not built. inotify(7) merges identical consecutive events, so two opens can count as one. It also knows nothing about a file that is older than the watch, in a new subdirectory or linked elsewhere |
| Scanning `/proc/*/fd` and `maps` | Needs `CAP_SYS_PTRACE`, which grants far more than `CAP_LEASE`, and misses other PID namespaces |
| `ETXTBSY` from `execve` | Needs execute permission on the file |

The unit therefore gets `CAP_LEASE`. Without a lease, a file moves only on its producer's statement: a rename from an ignored
name that the node has seen, `completion = "rename"`, a marker, or `--assume-finished`. The cost is that a node without
the capability no longer takes another user's plainly closed file. It reports the file and the remedy.

A held lease blocks the writer's `open` until the holder ends it, or for 45 s. The reader can be waiting for a full spool, so
a signal handler ends the lease at once. The missing lease is then the record that a writer came.

A client without the capability asks the node. Passing the descriptor so that the node takes the lease on it would have been
exact, but the client could then choose the signal that the kernel sends to the node (`F_SETSIG`). The node opens the path
itself instead, and the client asks before the read, after it and before the unlink, and compares the change time.

## Removing exactly the file that was read

Linux cannot unlink a name on the condition that it has a given inode. The file is renamed to a private name, checked there,
and then unlinked or renamed back. One window remains, a few system calls wide: an `open` that has resolved the
name before the rename, and reaches the lease only after the last check. A plain check and unlink after a failed rename
[lost files](bugs/bug-114-move-loses-unsent-bytes.md).

Eight producers ran for 12 s against a watch with `move` and `settle_s = 0.01`, once for each version, on a loaded machine:

| Producer | 1402ec3 | Now |
| --- | --- | --- |
| Opens for appending, waits 5 ms, writes a line and closes | 182 of 1,998 lines lost | 0 of 2,158 |
| Exchanges a new file into the same name, and discounts the one that it displaces | 3 of 843 files lost | 0 of 353 |

The second row is too small to prove the fix; the argument above does that. A first version of that trial used a plain rename
and showed large losses for both versions, which were only the producer overwriting its own unread files.

## Writers that reopen a file

No observation shows that a closed file will not be opened again. Requiring a marker by default would be safe, but
`command > outgoing/file` would then never be sent. The default is a compromise: 30 s instead of 2 s for a file that is written
in place, and four times the longest pause once it has been reopened. A renamed or marked file waits 1 s, so careful
producers got faster. The 30 s is a judgment, not a measurement. A longer pause loses no byte, but releases the file in parts.

A marker counts only if it is not older than the file's last write, so a marker that is left over cannot release a rewrite. It is
removed after its files, so a crash in between leaves them covered.

## The node's own files

A list of paths misses other nodes on the host, copies of keys, hard links and bind mounts. Directories are therefore recognized
by what they contain, among the ancestors of the opened file and of each alias that `/proc/self/mountinfo` gives. Keys and
configurations are recognized by their contents. A file with several links is compared with the linked files of the state directory.
A store [marks its inodes](bugs/bug-214-hard-link-to-store-file.md). A hard link to a file in another node's spool is not found.

## Repeated IDs

The ID for a second content with the same name, size and time included the inode and the change time, so each `chmod` released
a duplicate. It now includes the content hash. The satellite's history saves a watch without `move` from sending again, but a watch
with `move` always submits, and ignores its index, because neither shows that the store still has the file.
