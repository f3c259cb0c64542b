# `usage` halved the entitlement of unconnected ground nodes

- **Found by:** the tester of the clients, a model, with two satellites that each had their own station and ground node, and one store.
- **Symptom:** `SIZE` was 60 MB, and `ENTITLED` 29 to 33 MB.
- **Cause:** each slot of 5 minutes kept the largest of the nodes' sums, which assumed that one node hears all satellites.
- **Fix:** each process also records a sum for each group of satellites, with its members. A reader merges the groups of a slot that share a member, takes
  the largest sum of one node in each, and adds those. All groups with a link to an unheard node are merged too, because they may be one. The earlier record
  remains as a lower bound, for older nodes and readers.
- **Rejected options:**
  - Adding the sums of nodes whose sets of satellites are disjoint falls back to the maximum in each slot with a handover.
  - A sum for each station, such as a group's lowest downlink, counts twice whenever two nodes have different reports. That would make the usual
    fleet, whose answer is right, wrong.
- **Second fix:** [consecutive periods](bug-1339-entitlement-of-a-replaced-ground-node.md) add up, and a node records a period for each contact, so alternating ones
  do too. A period ends when the node stops hearing the group, not when a share pauses: nodes that hear the same shares at different times would count them twice.
- **Still open:** overlapping contacts count only the larger sum. Two nodes that record the same rate from 0 to 200 s and from 100 to 300 s have seen either 300 s of
  shares, or 200 s with clocks that differ by 100 s. The records are identical, however fine. `OverlappingContactsOfTwoGroundNodesLoseNothingOfTheirSlot` is expected to fail.
- **Cost:** one more record for each process and day, which is rewritten every 10 s while a tenant has a share, and which `usage` reads. It has a line for each
  tenant and contact. Repeated contacts that are shorter than the difference between two nodes' clocks can count twice, as a single one already could.
- **Tests:** `SatelliteThatReturnsToItsGroundNodeLosesNothingOfItsSlot`, `RecordHasAPeriodForEachContactAndEndsWithTheirTotal`, `NodeThatKeepsHearingASatelliteHasOnePeriod`,
  `test_entitlements_of_unconnected_ground_nodes_add_up`, `OnlyGroupsWithoutACommonSatelliteAddUpAcrossGroundNodes`
  and `GroupWithALinkToAnUnheardNodeMayExtendBeyondItsMembers`.
