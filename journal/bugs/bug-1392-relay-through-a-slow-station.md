# Bug 1392: relay offers diverted traffic through a slow station

**Found.** By the tester of the mesh's fixes, a model, with real processes: 5.3 and 6.0 of 10 Mbit/s, against 8.1 and 8.4 without offers.

**Cause.** An offer of [bug 1382](bug-1382-overlapping-stations-split-segments.md) stated no rate, so a station ranked nodes behind a backhaul of 1 Mbit/s like its own.

**Fix.** The offers are reverted. Offers that depend on a measured rate would move the owners of segments in flight whenever that rate changes.

**Cost.** Bug 1382 is open again.

**Test.** `SlowStationDoesNotLimitAnotherThatSharesAGroundNode` gets 3.2 of 4 Mbit/s, and got 2.8 with offers.
