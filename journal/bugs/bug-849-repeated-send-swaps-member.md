# A repeated `fleet send` completed its product with another file

**Found by** the tester of the command fixes, a model. A log file took the place of a band that was finished after it.

**Cause.** The fix of bug 416 guessed the members from their change times. Birth times would fail for a file that a rename replaces.

**Fix.** The first attempt stores its file IDs in the state directory. Without that listing, a directory with too many files leaves the product incomplete.

**Cost.** One synced file for each product, of 33 bytes a member, which stays while the product is incomplete.

**Test.** `test_repeated_send_replaces_no_member_by_a_later_file` and `test_repeated_send_omits_an_older_file_of_a_moved_directory`.
