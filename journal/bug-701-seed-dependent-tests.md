# Bug 701: two tests passed only on some seeds

**Found.** Both were recorded in this journal, and failed once other fixes changed the timing.

**Cause.** `RecoveryTest` judged each second by its decoded bytes. These fell to 0.88 in seconds in which innovative symbols arrived at the
full rate, with and without repairs. On fleet 75, late announcements caused false elections.

**Fix.** The test judges each second by its innovative symbols, and the period after the recovery by its decoded bytes, at 93%. A ground
node's limit is 4 s instead of 10. After a late announcement, a member waits for the full validity for a minute; fleet 75 rose from 0.783 to
0.814 in one run.

**Cost.** A coordinator that dies in that minute is replaced after four rounds, not two.

**Test.** `RecoveryTest`, with three seeds for a ground node, and `FleetSampleTest` for seed 75.
