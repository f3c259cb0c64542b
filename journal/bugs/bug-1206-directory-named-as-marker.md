# Bug 1206: the hidden directory `.done` was sent

**Found.** By the tester of the clients, a model. A producer archived its sent files there, and each was released again.

**Cause.** A marker's name was exempt from `ignore`, whatever the entry's type.

**Fix.** A directory is no marker.

**Cost.** None.

**Test.** `test_directory_with_the_name_of_a_marker_is_ignored`.
