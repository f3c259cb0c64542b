# Bug 964: a damaged staged file is released and acknowledged

**Found.** By `simulate-faults --seed 116501`, one of 60,000 seeds on 6ea6233. It breaks promises 1 and 3. It has not been shown on
real processes.

**How it shows.** The store has read errors, and both ground nodes are killed. At 6.3 s a bit of the staged file flips, and then bits of
two `claim_` records and an election record. The file is released at 9.5 s with another SHA-256.

**Cause.** The read-back kept its progress after a read error. It read segments 0 to 3 until 5.9 s, and only segments 4 and 5 at 9.5 s.
The flip in between kept the change time, as decay on a disk does. The 30-minute limit on such a gap was also missing for a
publication that is resumed, which passed no time. Both were in eda05ab.

**Fix.** A verification is one pass without an I/O error, which restarts it. A segment still counts as lost only if three consecutive
passes fail at it. A resumed publication passes the current time
(`ReadBackIntervalTest.ResumedPublicationStartsAgainAfterALongInterval`).

**Failed attempt.** At first every error restarted the pass. A tester showed that a large file then never finishes on an S3 server that
answers SlowDown every few seconds (`ReadBackFinishesAlthoughTheStoreIsOftenUnavailable`).

**Cost.** After an I/O error, the file is read again from its start. Counted, not timed.

**Test.** `StagedContentTest.ReadBackStartsAgainAfterAReadError` failed before the fix. The seed passes.
