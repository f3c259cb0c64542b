# The order of a tenant's files

`full_size` has 600 satellites, crosslinks of 450 Mbit/s, downlinks of 500, 2,000 files on board and 100 s of arrivals at 17 Gbit/s. Rates and sizes below are unscaled.

## Problem

1. **Hops outweighed size.** A file of half the size was worth four hops. A study of a541ae8 found that waiting small files got 88%, 46% and 6% of the grants that they could use
   at 600, 1,500 and 3,000 satellites. At 3,000, those that arrived after second 20 had a p99 of 21 s, where 0.16 s is possible.
2. **The largest files ended last and alone.** `full_size` ended at 148 s on seed 9141, where the downlinks need 132 s. The busiest tenant sends its shortest files first. Its last ones had 3 to 4.5 GB,
   and a satellite's four links carry 210 MB/s of the fleet's 2,200.
3. **That run's worst share was 0.80.**

The guess was that 2 caused 3. The trace showed otherwise: the tail begins after the scored 100 s. The worst tenant had weight 4 and no standing backlog. Each of its files of 50 to 500 MB
filled its satellite's links for a second or two, and waited 0.55 s for its first grant. No account can repay a tenant that fills its links. That wait was longer than a real node's,
and [correcting the simulator](faster-solver.md#the-simulator) raised the share to .865.

A simulation of `full_size` takes five to twenty CPU minutes. The search therefore used a fluid model, which calls the real `solve_round` four times a second and applies its grants at once, in 3 s.
For a541ae8's order it ends seeds 9141 to 9143 at 147, 166 and 158 s, and the simulator at 148, 165 and 159.

## Size before hops

A rank, which is half a doubling of the size, now costs 256 hops, not 2. The study had tried 6 hops, and lost .009 of efficiency at 3,000 satellites with the old simulator's timing.
In the fluid model, a strict order only for files within a quarter second of the share cost 2% more hops, and a wholly strict one 4%. The latter needs no threshold, and the next rule needs it.

| Seed 46, 70 s, 10 ms polls; before, after | Efficiency | Worst share | Small p99, s | Medium median, s | Hops |
| --- | --- | --- | --- | --- | --- |
| `saturated` | .9457, .9454 | .919, .924 | 8.8, 6.6 | 18.3, 16.4 | 5.7, 6.0 |
| `narrow_mesh` | .9344, .9337 | .845, .828 | 36.3, 9.5 | 33.0, 31.5 | 5.8, 6.2 |

Both sides have the new solver and scaled summaries, and the second also has the next rule. A worst share varies by about .03 between runs.

## Link-limited flows start early

A flow's *link time* is its backlog over its satellite's links. Its *tenant's time* is the tenant's backlog over its share, but at most the whole fleet's backlog over the downlinks, because shares grow as others finish.
From a ratio of 0.4, the flow gets an early rate, which fills its links at 0.8. Only the solver changes: the rate is one more cheap arc, so the tenant's total stays, and the satellite still sends its shortest file first.

| Fluid model: the last file, s | 9141 | 9142 | 9143 |
| --- | --- | --- | --- |
| Before | 147 | 166 | 158 |
| The strict order alone | 147 | 164 | 158 |
| A discount of up to 12 ranks for such flows, with the old cost of a rank | 147 | 164 | 155 |
| The early rate, with the old cost of a rank, behind files of a quarter second of the share | 143 | 164 | 157 |
| The early rate and the strict order, behind files of 20 ms of the share; the tenant's time from its present share only | 137 | 154 | 145 |
| And from the fleet's backlog | 134 | 152 | 137 |
| Behind files of 1/64 of the flow's size instead | 134 | 152 | 148 |
| **Behind files of 1/256** | **135** | **152** | **138** |

- The first two attempts did almost nothing. The tenant's other files were only a few ranks dearer, and in a congested region the early arc must also outbid the rank differences of other tenants.
- A threshold relative to the flow's size leaves a 200 GB file behind all files of up to 780 MB, so it does not take half of a share for an end that is minutes away.
- An early rate of up to seven eighths of the share ended no sooner than half, and raised the small files' p99 from 0.9 s to as much as 6.6 s.
- The first version also started a file whose one link could carry the whole share. An existing test caught that. Links that carry three quarters of the tenant's mean rate now limit nothing.

On six seeds that were not traced, the model's end fell from 136 to 169 s (mean 150) to 126 to 146 s (mean 135). The medium files' mean latency rose from 30.0 to 31.7 s, and the small files' stayed at 0.4 s.

## Results

Single simulations with 1 ms polls. The figures in parentheses are a541ae8's with its own simulator, so the gain in shares is mostly that of the timing.

| Run | Efficiency | Worst share | Last receipt, s | Small p99; the least that the shares allow, s |
| --- | --- | --- | --- | --- |
| `full_size` 9141, scale 0.02, 32 ground nodes | .949 (.947) | .872 (.800) | 135 (148) | 0.40; 0.14 |
| 9142, `core_slowdown = 5` | .948 (.948) | .896 (.822) | Not drained | 0.32 |
| 9144, not traced | .948 | .902 | 132 | 0.48 |
| 9145, not traced | .949 | .890 | 146 | 0.31 |
| 9146, not traced, `core_slowdown = 5` | .948 | .896 | Not drained | 0.32 |
| 3,000 satellites, seed 45, 62 s, `core_slowdown = 5` | .936 (.931) | .882 (.72) | Not drained | 19.7; 17.7 |

The other runs have scale 0.01 and three ground nodes. The parentheses of the last row are the study's, for 70 s with the same corrections and slowdown. That run's slowest small files were on board at second 0.
Those that arrived between seconds 20 and 52 have a p99 of 0.17 s, not 21. On `narrow_mesh` above, the small p99 of 9.5 s is still three times its least.

Of the 172 random fleets of up to 40 satellites among seeds 400001 to 400240, four violate promise 4, and five did before. All four did before too, and the same two miss the efficiency.
The median of the worst shares is .934 against .933, and their 10th percentile .869 against .881.

## Starting at the share: not adopted

`experiments/share-start.patch` lets a new file of a tenant without a backlog leave at once, on every link, at the part of the share that the tenant does not use.
A probe tenant sent twenty files of 200 MB into the loaded fleet. Its links need 1 s for each.

| Polls | Variant | Mean latency, s | Decoded / share |
| --- | --- | --- | --- |
| 5 ms | None | 2.18 | .74 |
| 5 ms | Before the relayed data, on outward links; on all links | 2.17; 2.33 | .81; .78 |
| 5 ms | After the relayed data, on outward links; on all links | 1.98; 2.03 | .79; .82 |
| 5 ms | The last, and relays forward it beyond their quotas | 2.00 | .85 |
| 1 ms | None | 1.93 | .84 |
| 1 ms | After the relayed data, on outward links; on all links | 1.85; 1.95 | .88; .87 |

The source finished 0.6 s sooner, but the data then waited in neighbors that had no quota for it. On `full_size`, seed 9141, the worst share went from .865 to .869, and the traced tenant's fell from .893 to .869.
That does not justify a ninth send path. The missing part is routes, which a round for each domain would give.

## Deadlines and full spools

A deadline ordered only the files of one satellite, so a feasible one of 15 s took 45 s behind another satellite's shorter files. A spool that was about to refuse files waited like any other.
Both are now early rates. A flow reports the lowest constant rate that meets its deadlines, the time to the first, whether one has passed, and how full its spool is. Older coordinators ignore these fields.

| Cause, in order | Rate | Limit |
| --- | --- | --- |
| A deadline, the earliest first | Four times what it needs, aiming 2 s early | The whole share |
| A spool over three quarters full, the fullest first | Rises with the fill, up to the satellite's links | Half of the share, together with the next two |
| An overdue file | The satellite's links | |
| Limiting links | As above | |

Strict earliest-deadline-first across satellites was rejected without a trial. A tenant that gives every file a day would lose shortest-first and the spool rule, and overdue files would make the feasible ones late.
No cause overrides a priority, because a priority also says which data to lose first.

The file above now takes 9 s with real processes. On `deadlines` (60 satellites, a twentieth of the medium files), three untraced seeds missed 2, 2 and 5 deadlines before, and none after, with equal efficiency and shares within .01.
The small files' p99 fell from 1.2, 5.6 and 48 s to 1.2, 1.3 and 1.6 s, because they no longer wait behind a stalled file with a deadline on their own satellite.

**Outages** ran in a fluid model that calls the real solver every 10 s and loses refused files, because simulated clients retry. It has 600 satellites, ten times the bytes and two hours without the ground.
A study's bounds serve the oldest bytes first, or the fullest spool, which starved nearly empty ones. The threshold was chosen before any run: from 0 to 0.9, it changed seed 1 by 0.1 points.

| Refused bytes, %; p99, s | Seed 2 | Seed 3 | Seed 4 |
| --- | --- | --- | --- |
| Oldest first | 29.1; 7,170 | 29.5; 7,140 | 30.9; 7,200 |
| Fullest first | 22.8; 9,150 | 24.2; 9,060 | 23.2; 9,300 |
| Before | 28.6; 8,064 | 29.0; 8,174 | 30.0; 8,084 |
| **Now** | **23.9; 8,044** | **25.3; 8,069** | **25.0; 8,109** |

The deadline travels in the header of segment 0, and is stored with the release. It is not signed, so older verifiers still accept the receipt.

## Behavior in detail

- Within a priority, a **deadline** (`send --deadline`, in seconds or as a time) gets four times the rate that it needs, earliest first, up to the whole share.
  On its own satellite, the file precedes all without a deadline. A late file is still delivered. The ground's `status` and `usage` show the miss, and rely on the satellite's clock.
- Up to half of the share then goes to spools that are over three quarters full, to overdue files, and to large files that their satellites' links limit.
- The oldest file of the highest priority gets an eighth of the share once it has waited for 5 s, so a large file still finishes. It leaves half of its satellite's links to shorter files.
- A file of up to 10 MB goes **express**: it starts at once, by the fewest hops and ahead of other data. A tenant can send a
  fifth of its share that way, in bursts of one second of its share. A flood of small files travels like any other data.

## What remains

1. The wait for the first grant, 0.55 s with 5 ms polls, still decides the worst share at 600 satellites. [Local rounds](two-time-scales.md) did not improve on it there.
2. On its own satellite, a file with a distant deadline precedes all files without one, and the solver serves it slowly. Small files behind it then wait. Ordering by slack on the satellite would end that.
   A deadline also ignores the contact plan, so a satellite that is about to lose its path does not hurry. No metric or alert counts overdue files.
3. The link time ignores other tenants on the satellite, and neighbors that share links. The factor 0.4 covers both. The minimum cuts of the Nash levels could give the exact rate.
4. The last round of a file is still paced over a whole period, which adds about 0.1 s.
5. Trace the small files of `narrow_mesh`. The least latency ignores the satellites' own links, so part of the factor of three may be the bound's.
