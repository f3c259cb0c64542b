# Bug 1513: the marker of a staged directory covered a file that followed its rename

**Found.** By the tester of the fixes of `send`, a model. After `touch pass.tmp/.done` and `mv pass.tmp pass`, a file that was begun in the same clock tick was released, in 15 to 18 of 20 rounds.

**Cause.** The watch knew that the file followed the rename, but neither it nor the marker had an event's number, so equal timestamps counted as covered.

**Fix.** The marker gets a number with the rename, and each later file a higher one. A later marker gets none, so it still covers the files of its tick.

**Cost.** A file waits if that same marker is touched again within the tick, before the node has listed the directory.

**Test.** `test_marker_of_a_renamed_directory_covers_no_later_file`.
