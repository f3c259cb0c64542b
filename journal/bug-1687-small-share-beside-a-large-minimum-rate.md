# Bug 1687: a small share beside a large minimum rate is missed in rare runs

**Found.** By the fixer of the mesh, a model, who ran the simulator's tests with six other seeds. In one, `AMinimumRateCountsUdpPayload` left the other tenant 0.63 of its share.
Counting from seed 1, the 33rd run is the first to miss promise 4, with 0.69. Of 300 runs, 32 miss it, and the worst gets 0.57.

**Cause.** The share is what a minimum rate of 9 Mbit/s leaves of a link of 10 with 2% loss, so a small error in the capacity is a large one in the share.
`NeighborTable` reports a capacity again only when its estimate differs by 4%, so an early error below that is permanent. In run 33, the rounds used 1,143 kB/s throughout, while the
link's estimate was about 1,172. They granted the small tenant 34 kB/s. The queue's feedback did use the other 29 kB/s, but divided them by target rate, so the large tenant got nearly all.

**Prototype.** `NeighborTable::update_capacity` also reports an error of over 1% that has lasted for 3 s. None of the 300 runs then missed the promise; the worst got 0.86.
Fleet 90127 of [bug 1389](bug-1389-remaining-share-violations.md) kept it in all six runs of its test too. Together with the prototype of bug 1688, the tests of the link, the controller, the
simulator and the fleet trials passed, except for three expected failures that no longer failed. On 51 unseen fleets of up to nine satellites, the mean share ratio (0.926) and efficiency (0.953) were
the same, as were the two violations. The additional reports were not counted, and neither larger unseen fleets nor real processes were run.

**Still open.** The prototype was not merged, because the mesh's behavior was frozen for the final measurements.

**Cost.** None.

**Test.** `SmallShareBesideALargeMinimumRateIsMetInEveryRun` is expected to fail.
