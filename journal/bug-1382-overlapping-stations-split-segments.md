# Bug 1382: stations with different ground nodes split segments, although they shared one

**Found.** By the third tester of the history, a model, with real processes. Files took 15 to 84 s instead of 8, with 1.25 to 1.49 times the bytes.

**Cause.** A ground node that hears one station knows only that station's nodes, so it decoded symbols whose owner was elsewhere.

**Fix.** A ground node offers each station the nodes that it reaches through the others. The station then gives their traffic to that node, which relays it.
Traffic that has come from a ground node ignores the offers, so they add no cycle. The tester's case now takes 7 s, and sends each byte once.

**Cost.** One message for each change of a partial backhaul, and the relayed part crosses three backhauls. The common ground node and the stations must be upgraded.

**Test.** `LinkCasesTest.StationsWithOneCommonGroundNodeCauseNoRepair`.
