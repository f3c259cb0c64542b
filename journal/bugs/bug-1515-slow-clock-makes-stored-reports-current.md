# Bug 1515: after a restart with a slow clock, the reports of dead nodes were current

**Found.** By the tester of the histories, a model. A ground node that started with a clock 300 s behind showed all stored reports as 1 s old.

**Cause.** Each stored time that was ahead of the clock became the present.

**Fix.** If the newest report is ahead of the clock, all times move back by that difference, and the reports are stale until their nodes report again.

**Open.** The age omits up to the clock's error of the downtime. No fix is possible from the node's state: a start after 200 s with a clock 300 s behind has the same file and clock reading as an immediate start with a clock 100 s behind.

**Cost.** After such a start, live nodes are `STALE` until their next report.

**Test.** `SlowClockMakesNoStoredReportCurrent`. `AgeIncludesTheDowntimeDespiteASlowClock` is expected to fail.
