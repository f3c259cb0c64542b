# `usage` lost the entitlement of a replaced ground node

- **Found by:** a tester of the delivery fixes, a model, who replaced the ground node of one of two regions by one with another ID.
- **Symptom:** `ENTITLED` was 63.5 of 80.7 MB.
- **Cause:** a group of satellites counted the largest sum of one node. The shared record adds consecutive sums, but not regions.
- **Fix:** a group counts the largest total of sums whose periods are disjoint. Two periods within 10 s count once, because nodes sample one short share at
  different moments.
- **Cost:** a share that is shorter than the difference between two nodes' clocks, if that exceeds 5 s, can count twice. The shared record already did so, depending
  on the order of the writes. The records of such a share equal those of a replacement. `ShortShareCountsOnceAlthoughTheClocksOfTwoNodesDiffer` is expected to fail.
- **Tests:** `SumOfAReplacedGroundNodeAddsToThatOfItsSuccessor`, `HandoverBetweenUnconnectedGroundNodesLosesNothingOfItsSlot` and
  `ShortShareCountsOnceAlthoughTwoNodesSampleItInDifferentSeconds`.
