# Bug 701: two tests passed only on some seeds

**Found.** Both were recorded in this journal, and failed once other fixes changed the timing.

**Cause.** `RecoveryTest` judged each second by its decoded bytes. These fell to 0.88 in seconds in which innovative symbols arrived at the
full rate, with and without repairs. On fleet 75, late announcements caused false elections.

**Fix.** The test judges each second by its innovative symbols, and the period after the recovery by its decoded bytes, at 93%. A ground
node's limit is 4 s instead of 10.

**Undone.** After a late announcement, a member waited four rounds instead of two. That weakened a promise, and gained nothing measurable:
16 seeds of fleet 75 gave 0.820 with it, 0.813 without, and 0.822 at eda05ab.

**Open.** On a lossy chain, retransmissions delay an announcement by more than a round, so no timeout of two rounds can tell it from a
death. The late announcement deposes the candidate. `LaserLinksOfSeveralNodes...` keeps its overflow limit only on some seeds. Messages round weights, so
scaled ones give another run, which can differ by more than the weights property allows.

**Test.** `RecoveryTest`, with three seeds for a ground node, and `FleetSampleTest` for seed 75. `CoordinatorIsReplacedAfterTwoRoundsEvenAfterALateAnnouncement`.
`RetransmissionsOnALossyChainCauseNoElection`, `LaserLinksLimitTheirOverflowWithAnySeed` and `ScalingAllWeightsChangesNoShare` are expected to fail.

**Second reading.** Two reviewers, both models, found the changed `RecoveryTest` looser than its predecessor. It again requires 90% of the
decoded bytes in every second after the original limits, besides its new assertions.
