# Bug 606: a marker arrived first, and delayed files were not listed

**Found.** By the tester of the clients, a model. A checksum marker was released 4 s before its file, and `status` listed one of
five delayed files.

**Cause.** The marker waited only for the acceptance of its files, and the shortest file is sent first. The entry was recorded
only with the first log line.

**Fix.** A marker with contents waits until the spool has no open or failed transfer of the tenant within its target. Every
refused file is recorded.

**Cost.** Such a marker arrives a round trip later, or in the next contact.

**Test.** `test_markers_release_files_and_products`, `test_delayed_files_are_listed_and_keep_their_renames_through_a_restart`.
