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

**Second round.** A new tester broke the first fix in three ways. `mv a/* b/` renewed a stale marker, so only a rename from
another kind of name within the tree now creates a marker (`test_moved_marker_does_not_cover_a_later_write`). An ambiguous marker
was sent and removed without its files, and now stays (`test_ambiguous_marker_stays_with_its_files`). Each append to a marker
scanned its target, which now happens once for each read of events
(`test_marker_that_grows_with_each_file_does_not_stall_the_watch`). `rsync -a` copies a hidden marker before the files, so such a
product needs a new marker.
