# Bug 1687: a small share beside a large minimum rate is missed in rare runs

**Found.** By the fixer of the mesh, a model, who ran the simulator's tests with six other seeds. In one, `AMinimumRateCountsUdpPayload` left the other tenant 0.63 of its share.
Counting from seed 1, the 33rd run is the first to miss promise 4, with 0.69.

**Cause.** Not traced. The share is what a minimum rate of 9 Mbit/s leaves of a link of 10 with 2% loss, so a small error in the capacity is a large one in the share.

**Still open.** No fix was built for this case. [Bug 1389](bug-1389-remaining-share-violations.md) has the failed attempts for a share that is the difference of two similar capacities.

**Cost.** None.

**Test.** `SmallShareBesideALargeMinimumRateIsMetInEveryRun` is expected to fail.
