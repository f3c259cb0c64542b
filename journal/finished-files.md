# What proves that a file is finished

**Problem.** Three guesses released half-written files: 30 s of quiet in a watch, the end of a pipe, and a lease on overlayfs,
which does not see a shared mapping. Each earlier repair had added a better guess (`unfinished-files.md`, `final-review.md`).

| Input | Options | Choice |
| --- | --- | --- |
| Watch | Require the key `completion`: an upgraded satellite would not start. Default to `"rename"`: that takes any closed file after a second. Infer a rename from `ctime > mtime`: `chmod` looks the same | A rename that the node has seen, or a marker. Anything else waits and raises the alert. A configured `settle_s` is the user's statement |
| Pipe | Search `/proc` harder: `cat missing \| send -` has ended before `send` starts. Trust a parent that is no shell: wrong for `ssh`, and for a program that closes the pipe after an exception | `--exec` or `--assume-finished`. The search of `/proc` is gone |
| Lease | Add overlayfs to the list of exceptions: the next stacked file system fails again | A list of the file systems where a lease is proof |
| `--move --product` | Remove nothing until all is accepted: a product larger than the spool never leaves | The satellite remembers the count, and a repetition reuses it |

**Cost.** By default, a file that was renamed while the node was down, or in the instant before a new directory got its inotify
watch, waits until an operator acts. The disk holds no evidence of that rename. The manual therefore says to set `completion`.

## Caveats of the manual

| Caveat | Outcome |
| --- | --- |
| `send --move` reports no answer for a file that is gone | Fixed. If the name is gone, `send` waits for the node and reports the transfer. It takes `.crossflow-removing.` off a name that the node left, and a later `send` delivers such a file under its real name |
| A file changes during an HTTP upload | Unavoidable. The node receives only bytes, and a mixture of two versions is also a possible file. Only the client can tell, and it says so by withholding the last byte, as `send` and the example do |
| A repeated `send` is delivered twice | Unavoidable without a key. A retry and a second equal measurement are the same request, and merging them drops a file silently. `--file-id` and `--product` are the key |
| A touched or renamed watched file is delivered twice | The same argument: after a restart, `touch` looks like a rewrite with equal bytes, and a rename like a new product. Each release is whole and has its own ID |
| A lost index forgets final transfers | Any copy can be lost. The answer is then "not found", never a wrong state, and the ground's ledger still has the outcome |
| Content and index are both destroyed, a backup replaces the spool, or a disk ignores syncs | Unavoidable on one disk: what remains is a valid earlier state |
| A node that cannot write its binding file | Unavoidable. Without a writable place outside the volume, an empty mount point is identical to a first start. `/etc/fstab` and `state_mount_point` supply the fact instead |
| Failed and conflicting files keep their space | The copy may be the only one, so promise 2 forbids a timeout. An intact original now replaces a failed copy, and the ground can resend or discard the rest |
| Hidden files and empty directories are skipped | Kept. A hidden name is how `rsync` says "unfinished", and each skipped entry is listed |
