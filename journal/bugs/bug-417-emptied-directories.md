# Bug 417: a moving watch kept every emptied directory

**Found.** By an earlier review, by a model: 200 delivered products left 200 directories and inotify watches.

**Cause.** Only files were removed.

**Fix.** The removal of a file also removes the directories that it has emptied, up to the one that a marker has declared
finished.

**Cost.** A producer that reuses a marked directory must create it again.

**Test.** `test_moving_watch_removes_the_directories_of_a_marked_product`.

**Second round.** A directory that arrives with files, by a rename from outside the tree or from an ignored name, is finished like a
renamed file, unless its producer then adds a file. The node remembers that only until it stops.
Tests: `test_moving_watch_removes_an_emptied_directory_without_a_marker`, `test_moving_watch_keeps_a_renamed_directory_that_its_producer_still_uses`.

**Open.** A directory that is filled in place, without a marker, stays. A producer that is done with it, and one that writes its next
file there tomorrow, have made the same system calls so far. Removing it, at once or after a timeout, fails the second one's `open`, which
loses its data. `test_moving_watch_removes_a_directory_that_was_filled_in_place` is expected to fail.

**Second reading,** by another developer, a model: the argument holds. Linux cannot create a removed directory again for the producer's `open`, and
nothing tells the node whether a producer remembers its path. Keeping it loses nothing: once the inotify watches
run out, new directories are reported and scanned.
