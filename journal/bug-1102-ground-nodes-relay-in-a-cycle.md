# Bug 1102: two ground nodes relay files to each other without end

**Found.** By `simulate-faults --seed 532122`, one of 40,000 seeds. Three files were unfinished 120 s after the last fault.

**Cause.** Two fixes met. With 412, a ground node that a station does not select gives up its files. With 509, a station also avoids a slow
path. When each of two stations avoided another node, each node passed the data on to the other, for five minutes.

**Fix.** A node gives up its files only while its own store has a fault. Otherwise all nodes compute the same owner.

**Cost.** None known.

**Test.** `GroundRelayTest.NodesThatStationsAvoidForTheirPathsAgreeOnTheOwner` failed before the fix.
