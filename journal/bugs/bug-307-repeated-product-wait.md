# A repeated wait for a product succeeds early

**Found by** the tester of the clients, a model. A second `send --move --wait --product` printed "no files to send" and exited with 0 while the ground had nothing.

**Cause.** The command waited only for the files that it had submitted itself.

**Fix.** It also waits for the members that the satellite lists. An event of another submission of the same file ID now causes a query, and no longer ends a wait.

**Cost.** None.

**Test.** `test_repeated_wait_for_a_moved_product_includes_its_earlier_members` in `tests/system/test_send_integrity.py`.
