# Late rounds, splits and merges

**Problem.** At 1357db8, promise 4 failed under long fades and in fleets that split and merge. Traces of the worst windows showed
that tenants get about what the rounds see, and that rounds learn of a file or a path 0.5 to 1.7 s late.

Pairs are efficiency / worst share ratio from `simulate --no-payload`, with 150 satellites at scale 0.02 unless a small scenario is
named. One run's share varies by 0.03, and by 0.1 on `separate_planes`. "Grids" is the mean of 16 random 5 x 6 grids whose crosslinks
are up for 6 s of every 20. Rows marked P are from the notes of earlier prototypes. The small scenarios are in `tests/testbed/simulator/scenarios`.

## What each change gained

| Cause | Change | Without | With |
| --- | --- | --- | --- |
| A group with a new coordinator counted its own flows as remote | Its downlinks identify it | `usage_counted_twice` .781 | .913 P |
| The part without the coordinator repeated an old round | An election after two periods | `election_after_split` .810 | .899 P |
| Grants for a failed link became credit | At most one share is credited | `credit_after_link_failure` .712 | .909 P |
| A separated satellite flooded the group that it joined | Routes state their weight | `fallback_overload` .864 | .936 |
| Link changes waited for a sample | They are reported at once | `grid_duty30` .777 | .802 |
| New files waited for a sample | The same | `long_fades` 1, 3: .905, .827 | .901, .843 (noise) |
| All members waited for the farthest | Each starts when its allocations arrive | `grid_duty30` .731 | .802 |
| One fade delayed a control message | Two paths | `long_fades` 1, 3: .931/.859, .938/.817 | .937/.901, .942/.843 |
| One path supplied each downlink | Fading links prefer 35% of a downlink | .927/.900, .930/.765 | The same |
| A fade emptied a bottleneck's queue | It is up to 0.4 s longer | .925/.883, .931/.846 | The same |
| Rounds waited for every domain | Not for one over a period away | `separate_planes` 1-4: .919/.700 | .926/.719 |
| That rule was bistable: a long period made a distant domain near | The wait is at most 1.5 of the domain's own periods | `distant_domain` .763 | .878 |
| A group without a path went idle and missed the loss of its coordinator, which cost 1.5 s at the next contact | Rounds run while data waits; a probe lasts two periods | Grids .741 | .757 |
| After a merge, the first summaries were deltas without a base | Small groups send complete ones, for 0.9 kB/s more | Grids .757 | .771 |
| A candidate collected reports for two activation delays | One | Grids .770 | .794 |

Not measured alone: a deposed coordinator consumed its successor's reports (`deposed_coordinator`); allocations and announcements
that had waited in an outage counted as new; a merged group used the outdated usage table of its other half.

Coordinators of different solver versions ignore one another's summaries. Letting one version serve all would have needed a change to 1357db8.

## What failed

| Attempt | Result |
| --- | --- |
| Never waiting for summaries | `cut_off_region` loses 0.009 of efficiency |
| Ending a candidacy once no link leads to an unknown satellite | Grids .757 against .761 |
| Exchanging usage in every round | Grids .770 against .772 |
| No hold-down of routes; a debt limit of 1 s | Grids .768; .774, against .770 |
| An activation delay without its two factors | `separate_planes` loses 0.003 of efficiency |
| Complete summaries in a connected fleet too | They cannot speed up a merge there. The run of `RecoveryTest` with them had one second at 0.82, shortly after a grant moved to another satellite; the cause was not traced |
| Flooding allocations (P) | Triples the control traffic |

**Wrong guesses.** That lost control messages explain the efficiency under fades: most of it was the single data path. That a faster
usage exchange would help.

## What remains

`separate_planes` still misses promise 4 on three of four seeds. On seed 4 the worst window is one file of 1.7 MB: its link comes up at
90.80 s, the first round sees it at 91.32 s, and 1.4 MB would have to be on the ground by 92.00 s. Only a start without a round could do
that. On seed 1, a debt makes a tail of 30 kB last for seconds. Summaries that keep link state within a domain were not built.

The complete summaries of small groups were taken out again because of that test, and `grid_duty30` then misses promise 4 (0.76).
