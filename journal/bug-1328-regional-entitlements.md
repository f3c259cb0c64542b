# `usage` halves the entitlement of unconnected ground nodes (open)

- **Found by:** the tester of the clients, a model, with two satellites that each had their own station and ground node, and one store.
- **Symptom:** `SIZE` was 60 MB, and `ENTITLED` 29 to 33 MB.
- **Cause:** each slot of 5 minutes keeps the largest of the nodes' sums, which assumes that one node hears all satellites.
- **Not fixed.** These designs were compared by reasoning, and none was built:
  - Adding the sums of nodes whose sets of satellites are disjoint falls back to the maximum in each slot with a handover.
  - A sum for each station, such as a group's lowest downlink, counts twice whenever two nodes have different reports. That would make the usual
    fleet, whose answer is right, wrong.
  - A sum for each group of satellites, with its members, never counts twice. It needs a new record for each node, with a line for each tenant, group and slot.
    This one is left to try.
- **Cost:** none.
- **Test:** `test_entitlements_of_unconnected_ground_nodes_add_up`, which is expected to fail.
