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

## Merges without timers

A trace of `separate_planes` 1 showed 1.4 s from a new link to the first grant: 0.45 s for the link, and then one wait for a period
each before the report, the complete summary and the round. The coordinators at a link to an unknown satellite now publish three
complete summaries, and the first state from the other group starts a round early. In a connected fleet neither applies, so `RecoveryTest` holds.

One grid's ratio changes by 0.06 with any perturbation, so `grid_duty30` alone decides nothing: `kReportRounds = 2` gave it 0.865, and
32 grids a change of -0.001. The table has mean changes of the worst ratio, with twice their standard errors. The options are
environment variables in `experiments/split-merge-options.patch`, which applies to 46459cb. A is the first seven together: .831 against .785.

| Option | Measured as | Gain | Kept |
| --- | --- | --- | --- |
| Complete summaries at a merge | Removed from A, 128 grids | .020 ± .008 | Yes |
| Early rounds | The same | .015 ± .007 | Yes |
| No margin before a crosslink's planned end | The same | .009 ± .009 | No |
| An early round ends the previous grants | The same | .004 ± .007, for .008 of efficiency | No |
| Only a node's first link extends a candidacy | The same | .003 ± .007 | No |
| A round waits one lead for summaries, not one period | The same | .002 ± .006 | No |
| New neighbors get no copy of a stale announcement | The same | -.002 ± .007 | No |
| Complete summaries always | Added to A | .004 ± .008, for 27% more control bytes | No |
| An election after one period and one lead; half the candidacy; twice the fallback rate | Added to A, each | Within .001 | No |
| Rounds of 100 ms; of 50 ms | Alone, 32 grids | .014 ± .019; .023 ± .027 | No |
| A debt ends with its tenant's path; a lost path earns a credit | Alone, 32 grids | -.014 ± .015; -.072 ± .036 | No |
| Discovery every 100 ms, and each handshake packet twice | Added to A, `separate_planes` 1-4 | .001 | No |

The product, without and with the change. Seeds 44 to 46 and the 72 grids were not tuned on.

| Scenario | Without | With | Ideal protocol |
| --- | --- | --- | --- |
| 72 grids: efficiency; share; runs under 0.80 | .927; .770; 41 | .938; .801; 21 | About .90 |
| `grid_duty30` | .764 | .783 | .918 |
| `separate_planes` 1-4 | .697 .824 .793 .530 | .734 .831 .777 .603 | .855 .872 .804 .736 |
| `separate_planes` 44-46 | .731 .719 .670 | .752 .695 .632 | .804 .868 .846 |
| `cut_off_region` 1-4 | .886 .884 .861 .765 | .887 .874 .868 .732 | .920 .922 .931 .916 |
| `cut_off_region` 44-46 | .889 .895 .909 | .876 .865 .910 | .914 .928 .924 |

So the gain is confined to small groups. Their control traffic rises from 1.7 to 2.3 kB/s a satellite.

## What remains

- **The start of a file.** In the worst window of `cut_off_region` 4, the tenant's files arrive on a mostly idle mesh. One of 44 MB has a
  share of 23 MB/s and waits 0.55 s for its grant, while spare routes reach at most one downlink for each port. No split is involved.
- **Link setup.** On `separate_planes`, a planned crosslink becomes active after 0.16 s, and after up to 0.6 s with losses.
- **Late repair.** A variant that starts the early round at the first report, not a quarter of a lead later, scored the same on the grids
  (.809). On fleet 362 it got 0.597: 30 kB of a file that was sent by 70 s were granted again only at 124 s. Why the source repaired
  so late was not found. The product does not reach that state on this seed, but nothing prevents it.
- **False elections.** On fleet 75, a lossy chain, a distant member starts an election about once a second. A timeout that includes
  the latency or its deviation did not raise the share (.756 and .792, against .804).
- **Random fleets.** Before this change, 9 of the 164 scored fleets of up to 60 satellites among seeds 1 to 200 missed promise 4. Of the
  eight that were read, five have churn and three have static links. On fleet 63, the far satellite's shares fall for seconds after its link starts.
