# Bug 1417: a receive-only pass is unused beside an uplink with another ground node

**Found.** By the tester of the mesh's fixes, a model, with real processes: none of 40 files in 40 s, against 34 before the fix of [bug 1383](bug-1383-open-loop-to-a-dead-station.md).

**Cause.** Beside an uplink, that fix requires a reply through the station's tunnel. Without a common ground node there is no tunnel.

**Attempt.** Sending open loop without a reply passes this bug's test, but brings back bug 1383 and fails its test.
Before it sends, the satellite hears the same from a dead station as from this one. A fix needs a new message from the ground, or repairs that avoid open-loop links. Neither was built.

A second prototype sent open loop without a reply for a part of every 10 s. No part satisfies both tests, because it sends as much to the dead station as to this one:

| Part | Mbit/s in this case; the test needs 1.5 | With a dead station; the test allows 0.31 |
| --- | --- | --- |
| 0.2 | 0.79 | 0.79 |
| 0.5 | 1.30 | 1.27 |
| 0.8 | 1.78 | 1.75 |

**Open.** The fix of bug 1383 stays, because that bug let one station's failure stall a working downlink in any fleet. This one needs stations without a common ground node,
as in 0.2.0, and loses no data. Link both stations with one ground node.

**Cost.** None.

**Test.** `ReceiveOnlyDownlinkWorksBesideAnUplinkWithAnotherGroundNode` is expected to fail.
