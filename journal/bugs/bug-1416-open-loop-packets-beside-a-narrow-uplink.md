# Bug 1416: a station discarded open-loop packets beside a narrow uplink

**Found.** By the tester of the mesh's fixes, a model, with real processes: 2 to 7 releases instead of 38, in 4 of 6 runs with an uplink of 4 kbit/s.

**Cause.** The satellite abandoned its tunnelled session. The station ignored its key offers until its own side was overdue, which took 20 s or more at that rate.

**Fix.** An authenticated offer also replaces a session that is not overdue, under three conditions. It comes from the session's peer. It is dated after the session's start
by more than the clock tolerance, which excludes a delayed offer. No control packet has arrived for 2 s since an offer caused a probe, which excludes one that is copied from another port.
In four runs of the tester's case, the station accepted at least 96% of the packets. Two of four runs without the fix accepted 31% and 43%.

**Failed attempts.** Accepting offers until the session has had an answer left 5 of 96 simulated cases with nothing accepted. Accepting every valid offer lets a delayed one end a working session.

**Cost.** The station still discards the first 2 to 3 s after the change, which are sent again later. A port whose peer has sent no control packet for 2 s can verify up to 50 offers a second.

**Test.** `StationAcceptsOpenLoopPacketsBesideANarrowUplink`, and `OpenLoopTakeoverTest`, with one case for each condition.
