# Another fleet's store displaced the right one

**Found by.** The tester of the fault seeds, a model.

**Symptom.** A new ground node with a new station announced another fleet's store. If that was adopted or older, all nodes
preferred it. A new store also rarely had the creation time 1.

**Cause.** Nothing tied a store to a fleet. A worker could also open a store before the first poll had passed it the time and the
known stores.

**Fix.** A ground node signs `identity/owner`, and refuses a store that has neither a trusted signature nor a known identity.
Comparing lineages in the merge was rejected: an adoption must replace stores of two lineages after a partition. The supervisor
passes the time and the known stores in its constructor.

**Cost.** After a new CA, or an upgrade in which every node loses its state, the store needs one `store adopt`.

**Tests.** `test_fleet_without_a_store_refuses_that_of_another_fleet` and
`StoreSupervisorTest.StoreThatOpensBeforeTheFirstPollHasItsCreationTime`.
