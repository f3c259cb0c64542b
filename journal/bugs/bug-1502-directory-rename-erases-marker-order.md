# Bug 1502: the rename of a directory let its marker cover a later file

**Found.** By the tester of the watch's fixes, a model, while reading, and reproduced by a developer, a model. With `completion = "marker"`, a file that followed `pass/.done` within one clock tick was sent after `mv pass renamed`.

**Cause.** The order of bug 1205 was kept by name, both in memory and in the index, and the moved marker declared all files of its tick.

**Fix.** An entry keeps its event's number through the rename, and the saved order names inodes. A moved marker declares no file that this order puts behind it. Orders that were saved by name still apply.

**Cost.** One more hash for a file of its marker's tick.

**Tests.** `test_order_of_a_marker_and_a_file_outlasts_the_rename_of_their_directory` and `test_order_that_an_earlier_version_has_saved_applies`.
