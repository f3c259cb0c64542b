# A restored report counts no unlisted transfers

**Found by** the third tester, a model, in the fix of bug 1265. After a ground node's replacement, `fleet status` showed three open transfers for a silent satellite, but `fleet transfers` had no row and an `unlisted_count` of 0.

**Cause.** The record in the store omits the lists of transfers, and omitted their count too.

**Fix.** The record counts all open transfers of each summary as unlisted.

**Cost.** A few bytes for each satellite in the record.

**Test.** `test_replaced_ground_node_counts_the_transfers_that_it_cannot_list`.
