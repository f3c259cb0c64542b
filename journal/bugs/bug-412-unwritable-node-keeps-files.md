# A ground node that could not write kept files

**Found by.** The testers of the store and of the request history, both models.

**Symptom.** A read-only node took files back without end. A node without its store kept half of the files of a station that
reached only it.

**Cause.** Reading another node's ledger record counted as a write. The relay counted the node itself as an owner whatever its
state.

**Fix.** Only a stored segment or a release is a write. A node is no owner while one of its stations lists other nodes without it,
so a total outage changes nothing.

**Cost.** None.

**Tests.** `StoreHealthTest.ReadingTheRecordOfAnotherNodeDoesNotEndAStall` and
`test_ground_node_without_a_store_relays_the_files_of_a_station_that_reaches_no_other`.
