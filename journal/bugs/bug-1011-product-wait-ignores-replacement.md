# Bug 1011: `send --wait --product` reported a replaced member

**Found.** By a new tester of the fixes of `send`, a model. The command exited with 0 while a replacement was queued, and with 1 for a
complete product whose cancelled member had been replaced.

**Cause.** It waited for one transfer of each name, the one with the smallest file ID.

**Fix.** It waits for every member, except a cancelled one that a later member of its name replaces. Taking only the newest would let a
clock step hide an undelivered replacement.

**Cost.** A replaced member that is `failed` or paused must be cancelled before the command succeeds.

**Test.** `test_wait_reports_the_replacement_of_a_member`.
