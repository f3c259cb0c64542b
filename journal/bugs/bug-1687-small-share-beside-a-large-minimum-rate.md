# Bug 1687: a small share beside a large minimum rate is missed in rare runs

**Found.** By the fixer of the mesh, a model, who ran the simulator's tests with six other seeds. In one, `AMinimumRateCountsUdpPayload` left the other tenant 0.63 of its share.
Counting from seed 1, the 33rd run is the first to miss promise 4, with 0.69. Of 300 runs, 32 miss it, and the worst gets 0.57.

**Cause.** The share is what a minimum rate of 9 Mbit/s leaves of a link of 10 with 2% loss, so a small error in the capacity is a large one in the share.
`NeighborTable` reported a capacity again only when its estimate differed by 4%, so an early error below that was permanent. In run 33, the rounds used 1,143 kB/s throughout, while the
link's estimate was about 1,172. They granted the small tenant 34 kB/s. The queue's feedback did use the other 29 kB/s, but divided them by target rate, so the large tenant got nearly all.

**Fix.** `NeighborTable::update_capacity` also reports an error of over 1% that has lasted for 3 s. None of the 300 runs then missed the promise; the worst got 0.86.
Fleet 90127 of [bug 1389](bug-1389-remaining-share-violations.md) improves, but is not cured: 3 of 24 runs miss the promise instead of 9 of 12, and the mean is 0.809 instead of 0.778.
No passing test of the link, the controller, the simulator or the fleet trials fails with it. It was not run with real processes.

Each cell has the figure without the change, and then with it. The fleets are the unseen seeds 130001 to 130383 with up to 60 satellites. The other rows use `--scale 0.02`, and compare with 33cb766.

| Runs | Mean of the worst share ratio | Violations of promise 4 | Efficiency | `control_fraction` |
| --- | --- | --- | --- | --- |
| 324 random fleets | 0.9234, 0.9234 | 7, 7 | 0.9537, 0.9536 | 3.50%, 3.51% |
| Eight scenarios of 150 satellites, seeds 71 and 72 | 0.871, 0.871 | 1, 1 | 0.9375, 0.9376 | 2.83%, 2.91% |
| `saturated`, 600 satellites, seed 71 | 0.880, 0.863 | 0, 0 | 0.9481, 0.9478 | 6.34%, 6.63% |
| `degraded`, 600 satellites, seed 71 | 0.893, 0.892 | 0, 0 | 0.9475, 0.9476 | 6.64%, 6.92% |

The standard error of the share's difference is 0.0005 in the first row, and 0.004 in the second. There, single runs differ by up to 0.024 in both directions, so the fall of `saturated` may be noise.
The control traffic's rise is not: it shows in 14 of those 16 runs.

**Cost.** Control traffic rises by 3% with 150 satellites, and by 4 to 5% with 600. Efficiency is unchanged.

**Test.** `SmallShareBesideALargeMinimumRateIsMetInEveryRun` runs the 300 seeds. `ShareBetweenTwoSimilarCapacitiesIsMet` is still expected to fail, and now looks for a miss in 30 runs instead of 6.
