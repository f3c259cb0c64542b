# Bug 923: a slow clock took the oldest file's eighth

**Found.** By the tester of the history, a model. Beside a satellite that was an hour behind, the oldest file got nothing.

**Cause.** Rounds compared the satellites' own acceptance times.

**Fix.** Announcements carry the wall time, and each satellite converts to the lowest coordinator's. An age would have changed every summary
each second.

**Cost.** Five bytes in an announcement. Files within 2 s of each other may swap.

**Test.** `TenantRateTest.OldestFileGetsAnEighthBesideASatelliteWhoseClockIsBehind`.
