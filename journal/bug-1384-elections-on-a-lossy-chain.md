# Bug 1384: needless elections on a lossy chain

**Found.** Recorded in [splits and merges](splits-and-merges.md). The last of 16 satellites with 20% loss started 2 to 12 elections a minute.

**Cause.** The election timeout was two periods, whatever the variation of the announcements' latency.

**Fix.** It also covers eight mean deviations of that latency, up to the announcement's validity of four periods. With four deviations, one of 12 runs still had an election, and with eight none.

**Cost.** On a path with varying latency, a lost coordinator is replaced up to two periods later. The mean share ratio of 91 difficult fleets was 0.805 without the change and 0.810 with it.

**Still open.** That cost breaks the promise of two rounds, so `CoordinatorIsReplacedAfterTwoRoundsDespiteVaryingLatency` is expected to fail.
An attempt to undo the change failed `RecoveryTest` for a coordinator (0.85 instead of 0.90 in one second), whose cause was not traced.

**Test.** `LinkCasesTest.RetransmissionsOnALossyChainCauseNoElection`. On the current mesh, its seed also passes without the change.
