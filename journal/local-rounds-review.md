# Review of local rounds and deadlines

This reviews [the two time scales](two-time-scales.md) and [the order by deadline](file-order.md). Figures are single simulations on a shared machine unless noted.

## Starts without a limit

A tenant that the plan finds without a backlog starts at 1.5 times its share, free of charge, in each domain. The summary subtracts what those starts will send. An arrival below that rate therefore never became a backlog,
and started anew under every plan: a tenant with files in N domains could keep 1.5 N shares. It needs no intent, only steady files on many satellites.

The first test passed, because its sudden arrival left a backlog that never cleared. An arrival that rose over a minute got 2.4 shares in two domains.

| Option | Assessment |
| --- | --- |
| Count a start as express data | Not built. One burst in many domains would stop the tenant's express files for up to a minute |
| A budget in each domain | Not built. The budgets add up as the starts do |
| Charge the credit | Not built. A debt ends at 2 s of the share, and no start looks at it |
| No start in the plan after an excess | Not built. Bursts in every second plan would keep half of the gain |
| **A debt of starts in the account** | The summaries carry the started bytes. Starts end while the tenant's use exceeds its share by over 2 s, and its data then becomes an ordinary backlog |

Cells are efficiency / worst share, with 150 satellites in five domains, scale 0.01, polls of 4 ms and 90 s. No constant was tuned on these seeds.

| Scenario, `core_slowdown` | Before | After |
| --- | --- | --- |
| `quarter_saturated` 511, 1,000, and a tenant of weight 2 whose arrival rises to about one share in each domain | .947 / **.665** | .947 / **.910** |
| `quarter_saturated` 511 and 512, 1,000 | .947 / .916, .948 / .921 | .948 / .920, .948 / .921 |
| `quarter_narrow_mesh` 511 and 512, 400 | .929 / .756, .934 / .842 | .929 / .761, .934 / .821 |

The small files' p99 is unchanged in the last two rows. `quarter_narrow_mesh` 511 violates promise 4 with either version.

## Flapping

The solver's time has a hysteresis, but local rounds also needed a plan's period above their own, which has none. In one domain with solutions of 120 to 180 ms, the mode switched 61 times in two minutes,
and the members counted missed rounds. Equal periods now suffice, and it switches once.

## Smaller defects

- **The largest plain stream header had 451 bytes, and a symbol at MTU 576 has 448.** The ground reads a plain header from the first symbol only. It takes the longest names, a streaming upload and a new epoch.
  No receiver of any version reads the epoch, so it is now another field of 32 bits. The header has exactly 448 bytes, so any new field must be optional.
- `--deadline 27-03-01T12:00:00Z` meant the year 27, so the file was overdue at once. An offset of `+99:00` was accepted too.

## What held

| Trial | Result |
| --- | --- |
| A tenant with imminent deadlines, overdue files and a full spool, in both modes | The other tenant keeps its share within 2% |
| One slow coordinator beside a fast one; pauses of 1 to 30 s of either | All domains run local rounds, and the shares return |
| 1,000 reports with the extremes of every field of a flow | Finite grants, no link above its capacity, and recovery. The mutated messages lacked the new summary fields, and now have them |
| 150 satellites with 58 node faults and local rounds | All five promises, .915 / .883. One thread and two write the same record, except for CPU time and heap, because the solver's time is a model |
| Real processes: 26 deadlines by CLI and API | Zones and past dates work, and the others get an error that names the value. A watch has no deadlines |
| Real processes: a satellite of 0.3.0 | It takes seconds, and refuses a time with the list of its parameters |

## Random fleet 720084

Its efficiency fell to .52 because the station moved the traffic away from healthy ground nodes. One large file fills a slow uplink, so its owner has the only long queue.
Commit b1b9937b, which came from the full-size runs, fixes it, probably by its rule that a node which fills the uplink is not outrun. Variants of that fleet show the extent. Cells are the efficiencies of eight runs, with one to five large files.

| Ground nodes | 0.3.0 | Before that commit | With it |
| --- | --- | --- | --- |
| 3 | .946 to .948 | .949 to .950 | .947 to .950 |
| 7 | .935 to .942 | .541 to .725 | .932 to .944 |
| 16 | .907 to .921 | .373 to .506 | .871 to .923 |

Of 352 new random fleets (from seed 810001 with up to 12 satellites, and from 820001 with up to 6), nine fail, and ten fail with 0.3.0, which include those nine. No worst share fell by more than .07, and one efficiency by more than .012.
The first 162 also ran before that commit and showed nothing, so this sample does not find a defect that needs seven ground nodes behind a slow uplink.

## What remains

1. Repeat the run with 6,000 satellites (.939 / .823), which predates the debt of starts. Its worst tenants live on starts.
2. A first burst in N domains still gets 1.5 N shares for about two plans, within 0.15 of the bottleneck in each. The debt only prevents the next one.
3. Sixteen ground nodes behind 1.5 Mbit/s lose up to .04 against 0.3.0. One such run had 2,500 detoured symbols and 700 repairs, against 80. A station whose own uplink is full should probably take no detours.
4. The ground compares its release time with a deadline from the satellite's clock, so a wrong clock gives a wrong `LATE`. The file's order does not suffer if the deadline is in seconds.
5. Local rounds did not run on real processes in this review, because no setting slows the solver. When they end, their last period's corrections wait until they start again.
