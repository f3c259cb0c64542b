# A watch takes a file on its producer's statement

This replaces the default mode of [unfinished files](unfinished-files.md).

## The problem

The default mode, `observed`, took a file if the running node had seen its rename. That made the history of inotify events part of the
decision, and each gap in that history a bug: an overflow, a restart, a directory that was not yet watched, a read between the two events of a
rename. The fixes added three inotify instances, a model of rsync's temporary names with nine English words as exceptions, and saved orders of
events. The watch grew by 137% to 2,795 lines, and had nine known issues, four of which released partial files.

The explicit mode `rename` had none of these checks. With `move`, an interrupted `rsync --partial --times` had 2.1 of 10 MB released and removed.

## The decision

`find_statement()` decides a file from its name, its status, the markers and the records. An event only names an entry to examine.

| Mode | Statement | What it requires of the producer |
| --- | --- | --- |
| `checksum` | A marker lists the file's SHA-256 | Nothing. The order of files and marker is free |
| `rename` | The name is not ignored | No unfinished file ever has a final name |
| `marker` | A marker exists | It writes the marker last, and removes it before it writes again |
| `close` | No writer, and no change for `settle_s` | No longer pause |

### What `rename` can mean

`rsync --partial` breaks the requirement: it renames a partial file to its final name. With `--times`, it first sets the modification time to 0.
That is a statement, and it is on the disk. So the time 0 holds a file back in every mode but `checksum`. FAT stores 1980-01-01 instead.

| Option | Result |
| --- | --- |
| Hold the time 0 back (chosen) | The case releases and removes nothing, also across a restart. A finished file with the time 0 waits too, with an alert |
| Hold back every time before 1980 | Simpler, but stops every file of a payload computer whose clock was never set |
| Recognize rsync's temporary name | Needs the event, which is the design that this replaces |
| Require a read-only mode, or an extended attribute | `rsync --perms` and `--xattrs` can copy those too, and every existing producer would stop |

Without `--times`, or with `--inplace`, the partial file has the name, mode and times of a finished one. No rule can tell them apart, so only
`checksum` is safe with any rsync. That remains a known issue of `rename` and `close`, with an expected-failure test.

### The order of markers

My first version dropped the order, except that a file must not be written after the marker's change time. Two reproductions of earlier bugs
showed what that costs: `chmod -R` renews a stale marker, and so does a backward step of the clock. Both would release a partial file. So one
comparison of timestamps stays, as a safeguard that can only hold a file back. The order by events, within a clock tick, is gone. Two things got worse:

- A marker that was written before its files and then only renamed waits, with an alert. On the disk, it equals a stale marker after `chmod`.
- A stale marker covers a write to an unsent file whose producer then backdates it. The earlier rule caught that by the change time, and needed events to let a `chmod` pass.

### Checksum markers

Each line releases its own file. The marker follows once all its files are taken, so a partial marker can never release a partial file. A marker that is
cut off exactly after a line, has no writer and has a real modification time looks complete, and is sent as it is. Its later lines then arrive in a second marker.

- *All or nothing* would need one record for each marker, not each file. But one damaged file would hold back the others, and a producer that appends
  lines would strand its marker, because the earlier files are gone.
- *Removing the files after the marker's acceptance* needs no record, but needs space for a copy of each, so a full volume would not drain.
- *Chosen:* rsync copies `SHA256SUMS` before the files, so an absent file is either moved or not yet there. A record, which is synced before the
  spool can rename the file, distinguishes the two. It is erased with the marker, so an equal marker waits for its own files.

My wrong guess: I looked the marker's lines up when its submission ended. The event of its removal had erased them by then, and its records stayed.

### The upgrade

Reading `observed` as `rename` would release the files that a marker's producer writes in place. So an unset mode takes only what a checksum
proves. `fleet set` reaches only keys of the top level, hence `watch_completion`. It can name directories, because two producers can differ.
The records and file IDs are unchanged, and the renames that 0.3.0 has recorded still count.

### One event still counts

A moving `rename` watch removes an emptied directory that arrived by a rename. The disk does not show that, and without it such directories
accumulate. It decides no file, and a lost event leaves an empty directory.

## Cost

A moving watch took a renamed directory of 20,000 files of 1,000 bytes, on tmpfs. These are the node's CPU seconds in three alternating runs, on a machine with other load.

| Version and mode | CPU seconds |
| --- | --- |
| 0.3.0, `rename` | 9.9, 12.5, 11.6 |
| `rename`, which now logs each removal | 13.0, 14.5, 13.2 |
| `checksum` | 16.3, 15.7, 15.2 |

The watch has about 2,300 lines, and the target was 1,300. I had guessed that the inference was most of it. It was about 1,100 lines. Checksum markers and the new rules added about 600, and
the records, file IDs, status, `fleet send-watched` and the submission, which decide no completion, remain.

## Removed and changed tests

| Test | Promise | Now |
| --- | --- | --- |
| `test_watch_temporary_names.py`: `test_partial_file_of_rsync_without_times_waits`, `test_change_of_mode_during_rsync_does_not_finish_its_file`, `test_partial_copy_from_below_an_ignored_directory_waits`, `test_partial_copy_from_an_unwatched_directory_waits`, `test_stalled_copy_that_was_read_waits_on_a_volume_without_birth_times`. Both `test_rename_of_rsync_counts_only_with_the_original_time` | `observed` holds a partial copy without `--times` | The mode is gone. `test_checksum_marker_holds_the_partial_file_of_any_rsync`, and for the default `test_watch_without_a_mode_takes_only_checksum_markers_and_has_a_fault`. The first name stays as an expected failure of `rename` |
| Its other ten tests, and `test_watch_on_fuse.py` | `observed` misses no rename, and its extra inotify instances are bounded | The mode and the instances are gone. `test_statement_that_is_made_while_the_node_is_down_counts`; `test_file_is_sent_although_the_event_of_its_rename_was_dropped` now passes |
| `test_watch_event_order.py`: the ten tests of a marker's order, and `test_read_between_the_events_of_a_rename_finishes_no_later_file` | Events order a marker and a file within one clock tick | Not promised: the producer must not write while a marker exists. Across ticks, `test_old_marker_does_not_cover_a_later_write` |
| Its seven tests of a directory's rename, `test_rename_does_not_cover_a_write_whose_event_was_dropped`, `test_rename_does_not_cover_a_later_file_of_that_name` | A write voids an observed rename | The mode is gone |
| Its last two tests | A directory is no marker; a slash in `ignore` | Moved to `test_watch_declarations.py` |
| `test_partial_file_of_rsync_waits` | The time 0 waits; a marker overrules that | `test_partial_file_of_rsync_with_times_waits`, with real rsync, in three modes. A marker no longer overrules it |
| `test_old_marker_does_not_cover_a_later_write[backdated_write]`, `test_marker_covers_only_earlier_backdated_files` (FAT) | A stale marker covers no backdated file | The first is `test_marker_that_its_producer_has_left_covers_no_backdated_write`. The second is **weaker:** the expected failure `test_marker_does_not_cover_a_later_backdated_write`. `test_old_marker_does_not_cover_new_contents` for checksums |
| `test_new_marker_counts_after_its_rename_and_through_a_change_of_mode` | Both count while the node runs | The second is `test_marker_counts_through_a_change_of_mode`, now also while the node is down. The first is **reversed:** `test_marker_that_was_written_before_its_file_is_reported` |
| `test_file_of_1980_is_sent_from_a_volume_that_stores_earlier_times` | The volume's type decides | **Reversed:** `test_file_with_the_earliest_time_of_fat_waits` on any volume |
| The three `test_default_watch_*` of `test_unfinished_files.py` | `observed` keeps a closed or touched file | `test_watch_without_a_mode_takes_only_checksum_markers_and_has_a_fault` |
| `test_watch_without_a_lease_needs_a_declaration_of_the_producer` | Without a lease, `close` also takes an observed rename | That part is gone. It rejects every such file, and names the remedy |
| `test_rewrite_that_changes_no_timestamp_is_noticed`, `test_rename_outlasts_a_new_mount`, `test_delayed_files_are_listed_and_keep_their_renames_through_a_restart` | `observed` holds a rewritten file | They run with `rename`, which sends it |
| Other tests that used `observed` | Unchanged | They run with `rename` or `marker` |

## What a review found

Real `rsync` and `tar` copied 20 files of 600 kB and their marker, and were interrupted up to three times. No file was partial or lost.

| Finding | Change |
| --- | --- |
| `rsync -r` and `cp -r` give each repeated copy a new time, and so a new ID. The 21 files were released 50 times with `move`, and 43 times without | The marker's record has the ID that was accepted, and the next copy prefers it: 21 releases |
| A stale `.done` covered a backdated rewrite of a file that was already sent | That needs no event. The watch records which marker has covered each kept file, and that marker covers no second version |
| A listed name could have 32 MB, so the limit of lines did not limit memory | A marker with a name above the limit of file names is rejected |
| A marker with CR line ends, or a space after a name, waited without a visible cause | CR ends a line, and the reason quotes the name |

With 100,000 files in ten directories, on a machine with other load (one run each):

| State | CPU seconds until steady | Steady CPU | Peak memory |
| --- | --- | --- | --- |
| No marker lists them | 2.2 | Below 1% | 33 MB |
| Listed, and not yet there | 1.9 | 0 | 50 MB |
| Listed, and the spool is full | 7.5 | 8% of a core | 95 MB |

A killed 0.3.0 had renamed, marked, closed, ignored and settling files. After the upgrade, no mode sent one twice, with or without `move`.

## Behavior in detail

These rules hold in 0.4.0. The manual has only their summary.

**The clocks of `fleet send-watched`.** It scans the tree, and succeeds once the statement is durable. If the satellite's clock is fast, a file must be older by that much,
and after a backward step, its change time can be in the future. In both cases, it is enough that the watch had seen the same version before the signature.
The satellite dates the signature early by the delay of the links, which is at most 1 s unless a longer delay lasts for five copies of the command and at least 2 s.

- With `move`, the node removes each file once the spool holds it, and logs `watch_file_removed` with the reason. It also removes an emptied directory
  that a marker is named after or, with `"rename"`, that arrived by a rename. Without `move`, it replaces a damaged or lost copy in the spool by its original.
- The file ID depends on the node's name and the file's absolute path, modification time and contents. A touched or renamed file is a new file,
  except that a repeated copy keeps its ID while its checksum marker waits.
- A symbolic link in the path of `directory` must belong to root or the node's user. No link below it is followed.
- A *checksum marker* has the format of `sha256sum`, with or without `--tag`, and names files relative to itself, within the tree. Its name ends
  in `.sha256`, `.sha256sum`, `SHA256SUMS`, `SHA256SUMS.txt` or `sha256sum.txt`, in either case, or in `.done`. A marker with contents is sent too, once each of its
  files is acknowledged, cancelled, evicted or expired. In the other modes, a file with the modification time 0 or 1980-01-01 waits, because `rsync --partial --times` marks a partial file so.
- The table has the keys of a watch, and `watches.acme=` removes it. The directory must be within `watch_directories`, without `..` or a symbolic link.
  The node creates it with the mode of its parent, so only separate parents keep two tenants' producers apart.
- `rejected`: A symbolic link, an unreadable file, an invalid name: Each scan tries it again, and the alert `CrossflowWatchBlocked` fires.
- `waiting`: A file with a writer, or without its marker: It is sent once it is finished. Signs of a failed copy also fire the alert. An operator can release it.
- `ignored`: A name that matches `ignore`, such as a hidden file; an empty directory: It stays until its producer removes it.

## What remains

1. **Products and metadata.** A checksum marker could make its files a product: `ChecksumMarker::files` has the count, and `CompletionStatement` is the place for a product,
   metadata, a priority or an expiry, which `Submission` would copy into its request. First require that such a marker is complete, as by its rename, because an appended one has a wrong count.
   That would also end the known issue that `releases deliver` can deliver a marker before its files.
2. **Fewer lines.** The five index files could be one table. `FileObservations` exists only to date `fleet send-watched`; a command that names the listed versions would replace it.
3. **CPU.** The watch examines the events of its own removals, and syncs its records for each batch of listed files. Neither has been profiled.
4. **Memory.** A keeping watch holds the lines of all its markers, up to a million. It could drop those of a marker whose files are all sent.
5. A producer that writes in place under a name that it has renamed before gets a partial file sent with `rename`, as in 0.3.0. Only `observed` had noticed that.
6. `crossflow status` counts a blocked file as "rejected" in its summary line, as it did before.
7. The record of an accepted ID is written after the acceptance. If the node crashes between the two, a repeated copy without timestamps is a new file.
   Reproduced, and a known issue. A worker thread derives the ID, so it would have to write and sync the record before its submission.
8. Reproduced, and a known issue: if the node crashes between a marker's removal and that of its records, an equal marker does not wait for its files. If they
   arrive after it, they stay on the disk as unlisted, until the marker is copied again. The marker's own file ID in each record would end that.
