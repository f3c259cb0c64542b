# Two time scales

## Problem

Every coordinator solves the whole fleet, so the solver's time is inside the control loop. After [the faster solver](faster-solver.md), a core five times slower than a server's needs
0.8 s at 6,000 satellites, and the worst share there was .372. The losers have backlogs worth a few seconds of their share. Each waits two or three rounds for its first grant, and no account can repay that.

A study of a541ae8 had these options, at 600 satellites with solves of 1.2 s. The base had an efficiency of .933 and a worst share of .30.

| Option | Result |
| --- | --- |
| One planner for the fleet | .926 / .32 |
| A period of 1.7 s, not 2.4 | .935 / .35 |
| A new file starts at its share without a route | .932 / .32 |
| A prototype of two time scales | .945 / .89 and .946 / .84. With a fast solver, it cost .03 of the worst share |
| That at 6,000 satellites, with domains of one plane; of 5 planes by 12 slots | .921 / .52; .934 / .76 |

The prototype never ran with faults, partitions or minimum rates.

## Design

The fleet's solution becomes a *plan*. Every round period, each coordinator solves one small minimum-cost flow on its members' newest reports:

- The planned rates of the incoming borders must pass. The outgoing ones are free up to their planned rates. Beyond those, they cost more than any tenant's tier, plus the neighbor's distance, so only transit data and new backlogs exceed them.
- A tenant's target is what the plan granted it in this domain. A shortage is divided in proportion, and files go in their usual order. The plan's early rates carry over.
- A tenant that the plan found without a backlog starts at 1.5 times its weight's level, free of charge, because the plan does not count that time as owed either.
- The next summary has the difference from the planned grants, so the accounts repay it. It also subtracts what the local rounds will grant until the next plan is solved.

A late plan stops nothing: local rounds continue for four periods. If a coordinator dies, the lowest other one sends the plan itself to that domain, and the members repeat their last local round until then.
A live domain ignores such a copy through an existing rule, because its local rounds have higher numbers and later times. Members of 0.3.0 follow local rounds unchanged. Coordinators of 0.3.0 prevent them.

## What the random fleets found

The first version repeated the prototype's gain on the Walker shells. On 79 random fleets with solves of 0.8 s, it was worse than one time scale: 19 violated promise 4 against 16, and one had an efficiency of .506.
A start is unreserved. A tenant with 800 times the others' weight could start at many times the fleet's capacity, and fill the queue of another domain.

| Change, on ten failing seeds | The three worst shares | Note |
| --- | --- | --- |
| The first version | .161, .225, .533 | |
| **A start takes at most 0.15 of its bottleneck** | .623, .725, .781 | |
| No start at all | .446, .694, .736 | |
| **A queue takes at most a fifth of the local tenants' rates** | .588, .780, .795 | The domain with the downlink no longer pays alone for the others' starts |
| Transit data never exceeds a border | .583, .700, .775 | Not kept |
| No local surplus beyond 1.1 times the plan | .588, .709, .712 | Not kept |

The last four rows each change the second. With both kept changes, 9 of the 79 fleets violate promise 4.

## Comparison

Efficiency / worst share, with 0.8 s added to each solution (`experiments/local-round-switches.patch`). The fleets have 150 satellites, scale 0.01, polls of 3 or 4 ms and 90 s. Seed 102 was not traced.

| `quarter_` | One scale, 101 | Two, 101 | One scale, 102 | Two, 102 |
| --- | --- | --- | --- | --- |
| `saturated` | .940 / .71 | .947 / .90 | .946 / .61 | .948 / .87 |
| `narrow_mesh` | .920 / .69 | .922 / .81 | .942 / .76 | .939 / .89 |
| `long_fades` | .920 / .64 | .935 / .88 | .916 / .58 | .927 / .85 |
| `cut_off_region` | .940 / .67 | .947 / .84 | .938 / .69 | .944 / .92 |
| `throttled_region` | .933 / .54 | .942 / .80 | .892 / .48 | .922 / .69 |
| `separate_planes` | .884 / .64 | .921 / .71 | .906 / .70 | .924 / .79 |
| `nominal` | .936 / .64 | .944 / 1.00 | | |
| `degraded` | .930 / .95 | .944 / .98 | | |

On 70 new random fleets of up to 40 satellites (from seed 710001), with cut-offs, minimum rates and domain terms, the violations of promise 4 fell from 18 to 12, and those of the efficiency from 12 to 9.
What remains there is mostly rings and chains under churn, where a new path still waits for a plan.

With real processes and the same added time, 60 satellites kept all five promises through 35 node faults (.912 / .801). Three tenants kept equal shares within 1% under new coordinators with members of 0.3.0.

The large fleets have `core_slowdown = 5`, compact domains, scale 0.01, polls of 4 ms and 62 s. Each is one run of an untraced seed, and takes 45 to 70 CPU minutes.

| Satellites, seed | One scale | Two | Target |
| --- | --- | --- | --- |
| 6,000, 301 | .918 / .372 | **.939 / .823** | .93 / .80 |
| 3,000, 302 | .936 / .882 on [another seed](file-order.md#results) | **.947 / .877** | .94 / .85 |

The run with 6,000 had the final constants, but selected local rounds by a switch, and lacked the takeover of a dead coordinator's domain. No node fails in it.

At 600 satellites with `core_slowdown = 5`, which needs no local rounds, `full_size` (seed 9151) has .948 / .851, and `urgent` (seed 303) .947 / .932.
The latter's urgent and small p99 are 29.3 and 34.9 s, where the shares allow 23.5 and 31.3 s.

**With a fast solver, local rounds lose.** The first version lowered the worst share from .936 to .920 on `quarter_saturated`, and from .908 to .896 on `quarter_narrow_mesh`, and lengthened the small files' p99 by a third.
The plan is then as fresh as a local round, and only the plan's parts fit together. Running them whenever slow links lengthen the period gained nothing either: 146 of 151 random fleets passed both ways.

## Decision

Each design is better on one side of a measured time, so that time selects: local rounds start when a coordinator's solutions take three quarters of its local period, and end at half. At 600 satellites they stay off.
The period no longer has to be twice the solver's time. Nothing else could be deleted: the start credit and the start routes still serve the single scale, and the summaries feed the plan.

The simulator does not charge a local round, which takes about 0.13 ms for 60 satellites on a server. It runs on the node's thread, so domains of over 256 satellites prevent local rounds.

## What remains

[A later entry](shortfall-floor.md) has further runs of the large and the random fleets.

1. Repeat the large fleets on more seeds, and with faults. `large` and `giant` in `benchmarks/mesh` are those scenarios. The 600-satellite profiles keep their domains of two planes.
2. Random fleets still miss their target with a fast solver. Of 404 with up to 40 satellites (from seed 720001), 10 violate promise 4, and the target is 1%. Most have churn, and none was traced.
   Seed 720084, with a slow backhaul, has .581 / .317. [The review](local-rounds-review.md) has its cause and its fix.
3. A new border link, or a merge, waits for the next plan. A local round could use it at once if the neighbor announced its distance. That is the likely cause of the failures on rings with a slow solver.
4. Every coordinator still solves the plan. One planner with a standby would free the others' cores, and remove the flooded summaries and the digests. It saves no delay.
5. Let `simulate-fleets` draw a solver time, so that local rounds are in the random tests. `LocalRoundsTest` covers them without data packets. Their limits were calibrated without that time.
6. The small files' p99 with a slow solver is still two to five times its least. A small file of a tenant that is backlogged in another domain waits for a plan once its express budget is used.
