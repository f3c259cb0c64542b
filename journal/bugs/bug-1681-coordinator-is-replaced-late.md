# Bug 1681: a dead coordinator was replaced after up to four rounds

**Found.** By a reviewer, a model, in the fix of [bug 1384](bug-1384-elections-on-a-lossy-chain.md). The manual promises two rounds.

**Cause.** That fix added the variation of the announcements' latency to the election timeout.

**Fix.** It is reverted. An earlier revert had failed `RecoveryTest` for a coordinator, with 0.848 of the bound in second 29, which is 19 s after the fault and the run's last.
That was an error of the test. The ground reports a stream's decoded bytes, with their original times, only once it has the stream's header. The test ended the simulation with its last
scored second, which so lacked the bytes of streams whose header was still on its way. The same run has 0.950 in that second if it continues. Of 16 seeds, 3 failed in that second with the revert, and 2 without it.
The test now has an unscored drain of 3 s. Its scored seconds, limits and seeds are unchanged.

**Cost.** Bug 1384 is open again.

**Test.** `CoordinatorIsReplacedAfterTwoRoundsDespiteVaryingLatency`.
