# Bug 1391: relay offers made stations choose different owners

**Found.** By the tester of the mesh's fixes, a model, with real processes: 1.16 times the bytes, and 11 s instead of 7 s.

**Cause.** With the offers of [bug 1382](bug-1382-overlapping-stations-split-segments.md), one station diverted an address that another left at their common ground node.
The second was either older and ignored offers, or did not reach the offering node, as with the stations {0}, {0, 1} and {1, 2, 3}.

**Fix.** The offers are reverted. Withholding them while any station was older had cured only the first case.

**Cost.** Bug 1382 is open again.

**Test.** `ChainOfThreeStationsCausesNoRepair`, which had 8,962 repair symbols with offers.
