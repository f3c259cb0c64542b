# Bug 1004: the temporary name of a marker was taken for a marker

**Found.** By a new tester of the clients, a model. A producer appended checksums to `.pass.done`, and renamed it to `pass.done` last. The
watch released and removed the unfinished file, and `pass.done` arrived with only its last line.

**Cause.** Every name with the marker's suffix was exempt from `ignore`.

**Fix.** A name that is ignored both with and without the suffix is no marker. It could cover only an ignored entry. `.done` stays a marker,
and so does `pass.done` under the pattern `*.done`.

**Cost.** None.

**Test.** `test_hidden_name_of_an_unfinished_marker_is_ignored`.
