# Bug 1683: a policed backhaul was not found among links that send in turns

**Found.** By the second tester of the mesh's fixes, a model, with real processes: 1.9 of 8 Mbit/s beside a policer of 2 ([bug 509](bug-509-estimates-and-slow-paths.md)).

**Cause.** The links' losses were compared only in intervals with loss. With one file at a time, the other link was idle in all of those.

**Fix.** After 32 gaps, intervals without loss count too, for 30 s. The tester's case, with three other sets of file IDs, gets 7.1 to 7.4 Mbit/s instead of 2.2 to 3.0.

**Still open.** With the tester's own file IDs, a trace shows no data on the other link in all 85 s, and it still gets 1.9 Mbit/s.
The station then sees the same as behind a policer that is common to all its backhauls.

**Failed attempt.** Taking the loss of the only sending link for its own gave 7.25 Mbit/s in that case, and cost nothing in six minutes with two policed paths. But it also
separates the links behind a common policer, which fails `CommonPolicerSeparatesNoBackhaulsThatSendInTurns`. Such a station would keep changing its ground node, and each change discards the incomplete segments.

**Cost.** If a common bottleneck appears only during one link's turns, the station can avoid that ground node ([bug 1686](bug-1686-common-congestion-avoids-a-healthy-backhaul.md)).

**Test.** `PolicedPathIsFoundAmongBackhaulsThatSendInTurns`. `PolicedPathIsFoundWhileTheOtherBackhaulIsIdle` is expected to fail.
