# Bug 964: a damaged staged file is released and acknowledged

**Found.** By `simulate-faults --seed 116501`, one of 60,000 seeds on 6ea6233. It breaks promises 1 and 3. It has not been shown on
real processes.

**How it shows.** The store has read errors, and both ground nodes are killed. At 6.3 s a bit of the staged file flips, and then bits of
two `claim_` records and an election record. The file is released at 9.5 s with another SHA-256.

**Cause.** Not traced. Earlier builds pass the seed, but their random draws differ, so it may or may not be a regression.
The best lead: `ReadBack::verify_segments` keeps its progress after a read error, and so trusts segments that it read before the flip.

**Test.** `StagedFileWithAFlippedBitIsNotReleased` is expected to fail. No fix has been tried.
