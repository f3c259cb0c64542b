# Bug 1382: stations with different ground nodes split segments, although they shared one

**Found.** By the third tester of the history, a model, with real processes. Files took 15 to 84 s instead of 8, with 1.25 to 1.49 times the bytes.

**Cause.** A ground node that hears one station knows only that station's nodes, so it decoded symbols whose owner was elsewhere.

**Failed attempt.** A ground node offered each station the nodes that it reached through the others, and relayed their traffic. The tester's case then took 7 s.
But that broke fleets that had worked (bugs [1391](bug-1391-relay-offers-split-segments.md) and [1392](bug-1392-relay-through-a-slow-station.md)), so it was reverted.
A fix needs all stations to know all ground nodes and the rates of the paths to them, which is a routing protocol.

**Still open.** No data is lost. Link every station with every ground node.

**Cost.** None.

**Test.** `StationsWithOneCommonGroundNodeCauseNoRepair` is expected to fail.
