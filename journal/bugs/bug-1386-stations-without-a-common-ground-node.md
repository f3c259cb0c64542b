# Bug 1386: stations without a common ground node send a file again

**Found.** Recorded in [partial backhauls](../partial-backhaul.md).

**Cause.** A segment's symbols must meet in one ground node, but the mesh spreads them over all downlinks, and nothing connects the two groups of ground nodes.

**Attempts.** The reverted offers of [bug 1382](bug-1382-overlapping-stations-split-segments.md) needed a common node, and left this case at 7,926 repair symbols.
Taking one of the two downlinks out of the simulation ends all repair, and 11 MB take 12 s instead of 26 to 34 s. The nodes cannot make that choice safely: the groups
hear nothing of each other, and a station that withdrew would strand the satellites that reach only it. Using both without repair needs a route for each segment,
while the rounds rely on one destination.

A prototype of that sent each stream on one of a satellite's downlinks, chosen by its ID. The test's case then had no repair, and took 14 s instead of 26.
But with complete backhauls the same file took 12.3 s instead of 6.3, which breaks the promise that one file can use every downlink. It also cannot join the downlinks of two satellites. It was dropped.

**Still open.** No data is lost. Link every station with every ground node.

**Cost.** None.

**Test.** `StationsWithoutACommonGroundNodeCauseNoRepair` is expected to fail.
