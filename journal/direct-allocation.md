# Direct allocation instead of prices

The last commit with the price control plane is c91d1a8. Pairs are efficiency / worst share ratio by the reference scorer, from
`simulate --no-payload`. Each figure is one run, so a difference under 0.003 in efficiency or 0.03 in a share ratio is noise.

## Problem

Prices reached 0.95 on the scenarios that they were tuned on, but passed only 309 of 1,000 random fleets
([random-fleets.md](random-fleets.md)). One number carried fairness, urgency and path length, 17 loops corrected it, and a tenant's
share was split equally between its satellites, so priority could not work across them. A model showed that exact shares and one
minimum-cost flow do better, but it solved one consistent sample of the whole fleet, 0.2 s late.

## Distribution

| Option | Outcome |
| --- | --- |
| One planner for the fleet | Built as the reference: it is the same code with one domain. `saturated`, seed 1, 70 s at scale 0.02: 0.947 / 0.897. It is a fleet master |
| Every coordinator solves the same round from the same summaries | **Kept.** The same run gives 0.946 / 0.897. Rounds last 0.22 s and applied 0.39 s after publication, against 0.24 s with one planner |
| Unsynchronized rounds, or source routes | Not built. Each domain's schedule would be shifted by its own delay of about 0.3 s, which is more than the queue that hides it |
| Exact allocation inside a domain, and prices at its borders | Not built. A domain is one or two orbital planes, so up to half of its links are borders, and the prices would remain |

Flooding the summaries is the election, the failure detector and the route for reports at once, so two of the three distance
vectors went away. It costs traffic: a satellite sends about 45 kB/s on `saturated`, where prices needed 3 kB/s. That is 0.004%
of its crosslinks at full rate, and it makes the simulator about half as fast at scale 0.02.

## What the random fleets found

| Failure | Cause | Change | Result |
| --- | --- | --- | --- |
| A tenant got nothing for 40 s (seed 45) | A satellite's own grants preceded relayed data and filled the link | Grants wait their turn until they would expire | 0.00 to 0.89, with the next row |
| `backhaul_8_ground_nodes` | Each port of a station paced at the whole backhaul | One pacer for the station, and quotas on a throttled downlink | 0.77 / 0.10 to 0.954 / 0.947 |
| A tenant got 10% for a minute (72, 143) | It repaid an express burst of 90 s of its share | A burst is 1 s of the share, and a debt at most 3 s | 72 to 92 of 104 small fleets, with the rows above and the exchange of usage |
| Rounds were always incomplete on a long chain (52) | Converting times underestimated each hop by half a poll | The period also follows the measured wait | 0.78 / 0.78 to a pass |
| One tenant got a third (78) | A late round was sent in addition to its repetition | It replaces the repetition, and the lead follows the measured delay | 0.36 to a pass |
| Efficiency 0.72 on a chain (34) | Express data queued where no round could see it | Beyond 0.2 s it becomes ordinary data | 0.92 |
| A returning path was flooded (152) | Every satellite sent at the path's whole rate | Rounds give each a fraction in advance | 0.40 to 0.75, with a shorter queue for long rounds |
| A bottleneck link was a fifth idle (63) | Its data waited at the next hop and held its credit | That data is served first | 0.76 to 0.84 |
| Goodput fell to 15% after a coordinator died | A copy of its last announcement circled the mesh and deposed each successor | Nodes remember expired coordinators | No second under 0.90 |

**Wrong guesses.** That repaying a debt in full is fair: the promise is a lower bound in every window, so most of a debt must be
forgiven and the burst prevented instead. That a clamp on a tenant's target is harmless: once all tenants behind one link reach
it, the accounts no longer order them.

## What did not help

| Attempt | Result |
| --- | --- |
| A tenant without a backlog starts a file at its share, before any grant | `saturated` 0.874 to 0.843, and the medium median on `nominal` 1.9 to 2.5 s. `giant` went from 0.899 / 0.42 to 0.906 / 0.49. It is the commit before "Remove the start at the share again" |
| Twice the queue at bottlenecks | `saturated` 0.943 to 0.945, within the noise; `huge_files` 0.924 to 0.917 with 1.5 times |
| Preferring crosslink loads under 75%, not 90% | `huge_files` 0.924 to 0.923 |
| No spare routes | Worse, so they stay: the medium median on `steady` rises from 1.14 to 1.29 s |
| No ageing | The medium median on `saturated`, seed 1, falls from 12.3 to 10.2 s. That is what a large file's eighth costs |
| Limiting a crosslink to what 40% of the relay buffer can keep in flight, not 75% | `degraded` with 8 MiB buffers, 20 s at scale 0.1: 0.850 to 0.867. Not taken, because it was not measured on fast links with the default buffer |

## Results

Single runs of seed 1, scored by `score_run`, at scale 0.02 unless stated. The rows marked * are from the first
landed build and were not repeated after the fixes.

| Run | Efficiency | Minimum share | Also |
| --- | ---: | ---: | --- |
| `saturated`, 70 s * | 0.946 | 0.897 | With one planner: 0.947 and 0.897 |
| `saturated`, 150 s | 0.943 | 0.874 | 6.1 hops (the model: 6.16). Medium median 10.7 to 12.3 s: **misses 5 s** |
| `nominal`, 70 s * | 0.944 | 0.953 | |
| `huge_files`, 70 s * | 0.934 | 0.924 | |
| `small_flood`, 70 s * | 0.946 | 0.957 | |
| `narrow_mesh`, 70 s * | 0.924 | 0.839 | |
| `degraded`, 70 s * | 0.927 | 0.726 | With 8 MiB buffers at scale 0.1: 0.85, which **misses 0.88** |
| `steady` | | | Medium p99 2.4 to 2.9 s: **misses 1.8 s** |
| `giant`, scale 0.01 | 0.899 | 0.42 | **Worse than the prices**, which were reported at 0.94 and 0.65. Control takes 0.37 cores |
| `nominal` on 643 processes, scale 0.005 | 0.931 | | Small p99 0.33 s |

Promise 4 is not met everywhere:

- On `giant`, a file starts about 3 s late.
- Random fleets: 949 of 1,000 pass, and 309 with the prices. 40 of the 51 failures have changing links, such as
  rings and chains that partition every few seconds (seeds 36, 75, 152, 243, 343). Seed 370, with 0.07, has simultaneous bursts
  on a slow path.
- The case `grid_duty30` has a minimum share of 0.74 to 0.79. It expects 0.85, and the prices gave 0.81.

Not measured: medians of three seeds at scale 0.1, `fast_crosslinks`, `huge_beside_small` at 600 satellites, and idle
CPU. Control traffic is about 45 kB/s per satellite, where the prices needed 3 kB/s.

## Short backlogs

Runs of 70 s hid a miss, because most tenants still have their initial backlog then. At full length and scale 0.01, seed 11 gave
0.658 on `narrow_mesh` and 0.613 on `degraded`, where the prices give 0.816 and 0.717. The traces of seed 11 showed the cause, so
it is no longer an unseen seed; constants were chosen on seeds 1 to 3 and on the random fleets. A standing backlog gets its
share. The losers have many backlogs of 1 to 3 s, and each waits about 1.3 s for its first grant and its transit.

Kept: a backlog of a few leads is granted at once, and a long lead no longer covers the slowest member fully. Full length, scale 0.02:

| Run | Before | After |
| --- | --- | --- |
| `degraded`, seed 2 | 0.939 / 0.822 | 0.942 / 0.833 |
| `degraded`, seeds 3 and 11 | | 0.942 / 0.824 and 0.939 / **0.669** |
| `narrow_mesh`, seed 1 | 0.919 / 0.691 | 0.923 / **0.731** |
| `narrow_mesh`, seed 11 | | 0.924 / **0.746** |
| `small_flood`, seed 11 | | 0.947 / 0.914 |
| `saturated`, seed 1 | 0.945 / 0.874 | 0.945 / 0.877 |

| Not kept | Result |
| --- | --- |
| Granting 2 s of the share at once, whatever the lead | With over 30 tenants, the small ones exceed their shares and the largest falls to 0.65 (fleets 4, 7, 28, 283) |
| Quotas that expire after one round, not two | About 0.005 more efficiency, but a tenant of fleet 216 gets nothing |
| A lead of 0.9 delays on small fleets too | Two simulator tests fail |
| Starting at the share before any grant, with a limit four times as high | The mean of the 12 worst tenants on `degraded` falls from 0.845 to 0.816 |
| Shorter rounds, shorter queues, faster repayment, a preferred load of 70% | `narrow_mesh` stays between 0.71 and 0.78 |

Still open: the small-file p99 on `narrow_mesh`, seed 11, is over 60 s, against 11 s with the prices. Its cause was not traced.

## Unseen seeds, and the choice of the default

Seeds 31 to 33 at scale 0.02 ([figures](../docs/performance.md)) are worse than the tuning seeds suggested: all six runs of `degraded` and
`narrow_mesh` violate promise 4, at 0.68 to 0.798. The prices keep it on all seven load scenarios of seed 31, with 0.855 or more.
So the default has regressed on two of the seven scenarios.

It stays the default because neither mode keeps the promise, and the prices fail more often and more severely elsewhere: on 691 of 1,000 random
fleets, and with an efficiency of 0.19 on a backlog of small files. The next attempt should remove the wait for the first grant, which
the prices never had: a new flow read its rate from its satellite's price. A round could publish that level for each satellite.
The figures of the last release are in `git show 1402ec3:docs/performance.md`.

## Behavior in detail

These rules hold in 0.4.0. The manual has only their summary.

**Rare events.**

| Event | Effect |
| --- | --- |
| A relay is left with a queue of over 5 s | That data takes only spare capacity and 5% of the relay's rate, so the grants continue |
| A link returns a satellite's own data to a queue of over 1 s | That data is its tenants' demand again |
| Links fade repeatedly | Rounds supply each downlink over several paths, and keep a longer queue in front of it |
| A domain is more than about a round away | The others use its newest summary and do not wait |
| Groups merge | The coordinators at the new link publish complete summaries. While the period is at its minimum, the first report or summary from the other group starts a round early |
| A merge brings a second coordinator to an idle one | The idle one is probed, and must announce itself within two rounds |
| A node restarts, or two have the same key | Each process is a new member, because its ID includes a random number |
| A message is malformed | It is counted and ignored |

**The limits of the accounts.** Promise 4 is a lower bound in every minute, including one in which a tenant repays. A debt is therefore limited to 2 s of the share, and it
slows the tenant without stopping it. An express burst is repaid from 15% of the share. A credit that all backlogged tenants have in common is void, because nobody could repay it.
A narrow cut cannot repay a whole fleet's errors, so its flows have a **floor**: 0.9 of their share, times the part of the fleet's capacity that
lies outside the cut. A credit of over 1 s also advances a tenant's deadlines by up to 1.5 s, so its data overtakes the queues.

- All data goes to one destination, so minimum cuts give the Nash bargaining solution exactly. The cuts divide the satellites into groups, and
  each group's flows fill its capacity in proportion to their weights. A minimum rate is split equally between a tenant's flows, or as equally as
  still meets every tenant's total. A tenant's total is its **share**. Only that total matters for
  fairness, so one minimum-cost flow chooses how the tenant uses it, separately for each domain that has its own terms:
- The result is a **grant** for each flow and a **quota** for each link. No path length changes the order of files. An **early rate** is one more cheap arc, for a flow
  that must not wait for shorter files. A flow is link-limited if its satellite's links need over 0.4 of the time in which its tenant finishes.
- Downlinks that share a backhaul need not be in one round. Each satellite therefore tells its station the weight, minimum rate and demand behind its downlink,
  and the station bargains between these **claims**. A downlink without a backlog is offered its proportional part, but takes only what it uses from the others.
- A round's inputs are half a second old when it applies, and every new file waits that long. The **account loop** therefore compares what
  each tenant has sent with its shares, and the next rounds repay the difference. Bytes count as demand until they are expected at a station.
- Promise 4 also holds in a minute in which a tenant repays, so a debt is limited to 2 s of the share, and never stops the tenant.
  A narrow cut cannot repay a whole fleet's errors, so its flows have a **floor** of up to 0.9 of their share. In any cut, the floor
  rises with a tenant's recent **shortfall**, and is its whole share once it is 2 s behind.
- A small file: Express: the fewest hops, ahead of other data: A burst of 1 s of the share, and 3 s of the downlinks for all satellites together. The **express loop** stops a tenant that sends over a fifth of its share that way.
- A new large file: Up to 16 **start routes** in the capacity that the round left. Each batch has a label, which leads it past the nearest downlink to one of that label: The routes' rates, until a round can have granted the file.
- Other data beyond the grants or quotas: The **spare routes** to the nearest downlinks with capacity: The spare rate, and a short queue at the neighbor.
- Any file on a satellite without an allocation: The fewest hops, from a distance-vector protocol: The satellite's last known part of the route, the link's window, and a short queue at the neighbor.
- Each coordinator floods an **announcement** every round. Nodes pass on only those of a domain's lowest live ID, which is the
   whole election. The port on which an announcement arrives first is the route to its coordinator.
- A satellite whose links, queue or demand have changed sends a **report** along two routes. A new link, a lost link and a
   doubled backlog are reported at once. A capacity has changed when its estimate differs by 4%, or by 1% for 3 s.
- The announcement carries the domain's **summary**: the changes in its links, queues and demand, with the domain's own terms
   for each tenant. Only coordinators read it. One that has missed a summary asks for a complete one.
- A coordinator solves the round when it has every summary or its time is up, and sends each member its allocation along two paths.
   Coordinators compare digests of their inputs, and count a round whose inputs differed as incomplete.
- The **timing loop** makes a round last `round_period_ms`, or longer if the summaries or the solver need it. Clocks need not agree.
  Rounds stop 5 s after the last demand, and an idle fleet sends one announcement for each domain every 20 s.
- When the solver needs three quarters of `round_period_ms`, as for thousands of satellites, its result is only a **plan**. Each coordinator then solves a **local round** every `round_period_ms`,
  on its own members' newest state, within the plan's rates for its borders and tenants. A tenant without a backlog starts at once, until its starts exceed its share by 2 s. The accounts repay other differences.
  This needs domains of up to 256 satellites that their own crosslinks connect. `fleet status` warns of a split one.
- A coordinator runs version 0.3.0: All use its costs: hops can outweigh a file's size, only the oldest file has an early rate, and a shortfall gives no floor.
- A new file or path takes 0.3 to 1 s to reach the rounds, which can cost a share.
  Start routes hide that delay only where downlinks are idle ([measurements](immediate-start.md)).
- `build/release/control_benchmarks` times a round. The [journal](direct-allocation.md) has the measurements behind this design.
