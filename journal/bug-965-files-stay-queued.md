# Bug 965: a satellite's files stay queued after the faults end

**Found.** By `simulate-faults --seed 421116`, one of 60,000 seeds on 6ea6233. Files of `sat-2` have sent nothing 120 s after the last fault.

**Cause.** Not traced, and no fix has been tried.

**Test.** `QueuedFilesLeaveAfterTheLastFault` is expected to fail.
