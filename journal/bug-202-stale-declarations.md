# Bug 202: an old marker or rename released a partial file

**Found.** By the tester of the clients, a model. A backdated file or a `chmod` of the marker made an old marker count. A rename
cut `settle_s` to 1 s. The review added a rename that survived a write whose inotify event was dropped.

**Cause.** "Finished" was a property of a name, not of one version of the file.

**Fix.** A declaration names a fingerprint (`declarations.cpp`). By timestamps alone, a marker counts only if its birth or
modification follows the change time of the file. A marker whose creation or rename the node sees declares the earlier files at
once, so a following `chmod -R` strands nothing. An overflow voids every declaration that is not yet confirmed, including those
behind the overflow event: the kernel queues only one. A rename never shortens the settle time.

**Cost.** A file whose attributes change after its marker, unseen by the node, needs a new marker, and raises the alert. An
overflow strands all renames that were in the queue, not only the dropped ones.

**Test.** `test_old_marker_does_not_cover_a_later_write`, `test_rename_does_not_cover_a_write_whose_event_was_dropped`,
`test_rename_does_not_shorten_the_settle_time`.
