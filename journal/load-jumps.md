# A sudden load with a slow solver

Figures are from `simulate --no-payload --scale 0.01` on an overloaded machine. They do not depend on its load, but it limited the number of runs.

## Problem

With 6,000 satellites, seed 611 had a worst share of .771, and .722 on 0cbdb5b5. Seed 301 had .823 before the debt of starts and [the shortfall's floor](shortfall-floor.md), so I suspected those two. The trace showed neither.
The worst tenant lost 12 MB in the first five seconds, of 38 in its minute, and the relays held 735 MB, or 1.7 s of all downlinks. Counting the sent bytes by kind found four defects, all older than those changes.

| Defect | Evidence | Change |
| --- | --- | --- |
| **The members discarded the first loaded round.** Its solution took over two periods, which started an election. The coordinator's next announcement ended that, and reset each member's round number past the solution | The first second had 61 MB of grants, and 1,384 MB on the spare and start routes of an idle round, for downlinks of 440 MB/s. With 600 satellites and a solver that slows only under load, 590 members ignored that round | A member keeps its number if the announced one continues it. The spare data of that small case falls from 127 MB to 2 |
| Each tenant's start had a limit, but their sum had none | 45 tenants in 10 domains were granted 11 times the downlinks' rate, and queued 7 s | A domain's starts together take at most 0.15 of the bottleneck, and all domains' at most three times it |
| The period followed the solver's time with a moving average | Plans for 0.55, 0.82 and 1.08 s each applied for 1.5 s, and granted files that had ended | A solution that takes over twice the average and twice `round_period_ms` replaces the average |
| A plan corrected a queue over 10 s, although its feedback takes under 3 | The first queue lasted 15 s. Starts later kept one of 0.67 s | Half of that time |

**A wrong guess.** I fixed the last three first, on small fleets whose solver is slow even when idle, so they cannot show the first defect. With only those three, the queue of seed 611 was 801 MB.

## Results

The small fleets have 180 satellites in 15 domains, 16 tenants, `core_slowdown = 1000` and polls of 5 ms. Their score is the lowest ratio among tenants with 10 s of backlog, which is stricter than the promise.

| | Before | After |
| --- | --- | --- |
| Small fleets, 8 traced seeds, the last three changes: mean | .871 | .886 |
| 16 untraced seeds, all changes: mean; lowest | .853; .700 | .882; .789 |
| Their promised ratio: mean; lowest | .904; .872 | .909; .877 |
| 6,000 satellites: efficiency / worst share | .939 / .722, seed 611 | .941 / .854, untraced seed 721 |

The last three changes were not measured apart, and the last row compares two seeds. A run of 6,000 satellites takes 56 CPU minutes.

## Short backlogs in `faults`: not solved

The simulator gives seed 614 .790 with polls of 10 ms. Its tenant's backlogs last one to ten seconds, on one or two satellites whose links limit them. Each start loses 0.6 to 0.9 s of a share of 12 MB/s:
a report, a round, an activation delay of 0.37 s and a queue of 0.27 s. A dozen starts are the 100 MB that it lacks, of 632. Its grants already equal its share, and its bytes are fixed, so **a credit cannot repay it**.
That rules out keeping the advance of a link-limited tenant, which I therefore did not build. Only the queue's part can be saved. `experiments/shortfall-advance.patch` has these options.

| Option | Seed 614, traced | 216 untraced random fleets | Six small fleets with bursts |
| --- | --- | --- | --- |
| A backlogged tenant is owed only its share of the promise, not the higher one of its round | .793 | | |
| That, and a shortfall lets data overtake the queues | .825 | -.0010 ± .0006 | |
| That, from a shortfall of 2 s instead of 1 | .800 | -.0016 ± .0009 | +.003 |
| Only a tenant without a backlog overtakes | .793 | | +.004 |

None improves untraced seeds beyond the noise, so none was adopted. With a real node's polls of 1 ms, [the same seed has .836](shortfall-floor.md#real-processes).

## The small files' p99

On seed 721, the slowest hundredth of the small files of `narrow_mesh`, `degraded` and `policies` belong to one tenant each, and 58 of those 59 were on board at second 0. Files that arrive after second 10 have a p99 of 0.57, 0.44 and 0.15 s.
So the miss is the time in which one tenant drains its initial small files, which [the bound computes without the cuts](shortfall-floor.md#small-files-in-a-narrow-mesh).

## Figures that these runs replaced

Commit 8162c0a, seeds 611 to 613 or only the first: efficiency / worst share / small files' p99 / its least.

| Scenario | Results |
| --- | --- |
| `urgent` | .945 / .933, .924, .931 / 7.9, 23, 25 / 6.4, 19, 20. Its urgent files: 6.3, unfinished, 15 / 4.8, 14, 13 |
| `narrow_mesh` | .930, .932, .938 / .891, .902, .916 / 3.2, 6.1, 3.6 / 1.4, 2.8, 1.6 |
| `nominal`; `policies`; `degraded` | .946 / .884 / 0.14 / 0.02; .946 / .930 / 2.6 / 1.9; .943 / .929 / 9.3 / 5.7 |
| `huge_files`; `small_flood` | .947 / .938 / 0.15 / 0.01; .942 / .899 / unfinished / 66 |
| 3,000 satellites | .944 / .896 / 21 / 18 |

The manual's new runs of 600 satellites have da4098ac with the [usable rates](usable-rates.md) and the last three changes above. Those of 3,000 and 6,000 also have the first.

## What remains

1. Repeat 6,000 satellites on seed 611, each other scenario on two more seeds, `full_size`, and `faults` with real processes and polls of 1 ms on an idle machine.
2. Repeat the 1,000 random fleets. A run from seed 950001 with up to 20 satellites was stopped after its largest 161, before the change of the round numbers. None violated the promise.
3. A solution of over two periods still causes a needless election. The coordinator should repeat its announcement while it solves.
4. An idle round offers its spare capacity to every satellite, which can put 150 kB into each relay at once. Only local rounds divide it.
5. Fleet 90127 missed the promise in one run of eight, and now in none of 30, so its known issue is closed. I did not find the change that did that, and its ratio is only .82 to .86.
6. No common cause of the other known issues on promise 4 was found.
