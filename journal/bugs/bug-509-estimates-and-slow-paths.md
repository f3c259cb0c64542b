# Bug 509: an idle link kept a low estimate, and one slow backhaul slowed a station

**Found.** By the tester of the network, a model. A new file got 0.37 of its downlink, and a healthy ground node 0.21 of 3 Mbit/s.

**Cause.** Only data gave rate samples, and rounds avoid a slow link. Each ground node gets an equal part of the data.

**Fix.** A link below its plan repeats a train of three packets. A station avoids, for five minutes, a ground node whose path has a queue
and under half of an equal part. Comparing the advertised capacities failed, because the shared window makes them equal. A policer above the
smallest window slowed all backhauls through their shared window: the other three got 7% of their rate. A link with eight times another's
gaps, in the same intervals of 100 ms, now gets its own window until its loss is like the others'. That was simulated only.

**Later.** The second tester of these fixes, a model, found that links which send in turns are never compared: with a round trip of 60 ms, real processes got 1.9 of
8 Mbit/s. [Bug 1683](bug-1683-policer-among-backhauls-that-send-in-turns.md) continues with that.

**Cost.** Trains take at most a tenth of an idle link. An avoided node's incomplete segments are sent again. With the trains, seven
processes behind a kernel shaper of 20 Mbit/s delivered 16.4 to 17.7 Mbit/s, and 16.5 to 17.8 before.

**Test.** `LinkCapacityTest.IdleLinkFindsThatItsBottleneckHasGone` and `TenantRateTest.SlowPathToOneGroundNodeDoesNotLimitTheStation`. The
two tests that 6e82011 deleted are restored, but pass without these fixes. `PolicedPathDoesNotSlowSeparateBackhauls` shows the policer.
