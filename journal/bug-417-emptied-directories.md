# Bug 417: a moving watch kept every emptied directory

**Found.** By an earlier review, by a model: 200 delivered products left 200 directories and inotify watches.

**Cause.** Only files were removed.

**Fix.** The removal of a file also removes the directories that it has emptied, up to the one that a marker has declared
finished.

**Cost.** A producer that reuses a marked directory must create it again.

**Test.** `test_moving_watch_removes_the_directories_of_a_marked_product`.

**Open.** Directories without a marker stay. Removing them, at once or after a timeout, makes the next `open` of a producer fail,
which loses its data. `test_moving_watch_removes_an_emptied_directory_without_a_marker` is expected to fail.
