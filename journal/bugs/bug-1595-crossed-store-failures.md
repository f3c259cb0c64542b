# Bug 1595: files waited although each store had a working ground node

**Found.** By the fourth tester of the history, a model. Two ground nodes each lost a different one of two stores, and half of the files stayed `queued`.

**Cause.** A station ranks a ground node by one state for all its stores, so it chose between the two by the file's address, which never changed.

**Fix.** A source derives another address after each deferral.

**Cost.** While such failures last, a file needs two tries on average, 3 s apart.

**Test.** `test_deferred_file_reaches_the_ground_node_whose_store_works`.
