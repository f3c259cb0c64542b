# Bug 1651: gaps in the hash of restored S3 objects (partly open)

**Found.** By the last tester of the record, a model, in the fix of [bug 1642](bug-1642-receipt-for-a-damaged-restored-object.md).

**Fixed.**

- If every read of `origin` failed while a session opened, the bucket counted as original, and a damaged object got a receipt. It now counts as a possible
  copy until a read succeeds. Test: `test_unreadable_origin_gives_no_receipt_for_a_damaged_object`.
- Each repeated query started another download, up to 16 at once. They now wait for the first. Test: `test_repeated_queries_download_a_restored_object_once`.

**Cost.** While `origin` has never been readable, queries for present objects read it again, and download the object if that fails. A waiting query occupies a store thread,
so large restored objects get their receipts largely one after another.

**Open.** All are delays, and only the last had an attempt. Undoing the hash would bring back a loss.

- An object that answers `HEAD` but cannot be read, as in an archive class, never becomes unresolved, because the download's error precedes the read of
  the resolution. Deleting the object ends that. `test_unreadable_restored_object_can_be_resolved_as_lost` is expected to fail.
- A node that is told to stop waits for a running hash. `test_ground_node_stops_during_the_hash_of_a_restored_object` is expected to fail.
- Since the second fix, the waiting queries repeat a failed download in turn, which delayed a stop by 241 s instead of 15. Letting them fail with the first
  download still left 3 downloads of 4, untraced, and was dropped. `test_waiting_queries_repeat_no_failed_download` is expected to fail.
