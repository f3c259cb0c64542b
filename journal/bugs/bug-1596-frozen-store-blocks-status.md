# Bug 1596: a frozen store blocked a ground node's `status`

**Found.** By the fourth tester of the clients' history, a model. During `fsfreeze`, `status` exited with 4 for every delivered file. It was a
regression of the fix of bug 116.

**Cause.** Every read of the copy ID updated the time of `origin`. And the test for a present file went through `GuardedStore::open_release()`, which
always fails, so in a copy of the store each first `status` hashed the file and wrote a proof.

**Fix.** Only the opening and the periodic check of a store update the times. `status` opens the file through the backend. A satellite's query still
verifies the content before a receipt.

**Cost.** An `open` or a request for each `status`. In a copy, `status` does not notice damaged content until a satellite asks for the file.

**Test.** `tests/system/test_frozen_store.py`.
