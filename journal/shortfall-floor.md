# A floor for a tenant that has fallen behind

Figures are worst share ratios from `simulate-fleets` with up to 40 satellites, on a shared machine. `experiments/share-options.patch` has the traces, and every option as an environment variable.

## Problem

15 of 724 scored fleets from seed 900001 violated promise 4. All 15 have churn or cut-offs, and none of the 235 static ones failed. For the worst window of each, a trace split the ratio into three factors:
the share that the rounds *knew* over the true one, what they *granted* of that, and what was *decoded* of the grants. Headers limit the first to 0.95. Each fleet is listed under its lowest factor.

| Factor | Fleets | Causes in the traces |
| --- | --- | --- |
| Known, .64 to .88 | 900084, 900991, 900228, 900658, 900507, 900943, 900862, 900346 | A new path reaches the rounds late, and an election takes 1.5 s. On 900228, the link's congestion control takes 19% loss for overflow, and halves the capacity for 8 s |
| Granted, .81 to .86 | 900525, 900901, 900360 | The tenant repays others' credits, or queues precede its grants |
| Decoded, .64 to .88 | 900005, 900587, 900562, 900517 | Data waits at a failed link, or most of the share lies in the window's last seconds |

Two defects were general.

1. **Repayment had no end.** On 900525, a tenant with small files had a credit that its links could never carry. The part of all credits that is common becomes void in every round, and that erased the others' shortfall.
   Three tenants stayed at their floor of .83 for the whole run, which is .79 after headers. With a constant credit in one cut, the solver gave the other tenant under half of its share for a minute.
2. **One interruption counted as a fade.** On 900587, a cut-off of 3 s taught a downlink to wait 8 s. When it failed, the rounds kept filling it for that long. One outage also lengthened all planned queues for a minute.

## Options

The *tuning set* is the 54 quicker fleets under .86, with other seeds for the losses. Its mean is .80. The first screen varied 17 options in 20 orthogonal runs, so each effect has a standard error of about .002.

| Option | Effect |
| --- | --- |
| A fall of the share takes only 0.4 of the advance back | **-.016** |
| A debt limit of 1 s, not 2 | +.006 |
| An outage of both directions teaches no fade allowance | +.004; +.14 on 900587 |
| A link has fades only after two outages | +.003 |
| The floor rises with the tenant's credit | +.003 |
| Rounds of 100 ms; half of the fallback rate; voiding by the recent share | +.002 each |
| Queues after part of the floors; quicker probes of a stalled link; no margin before a crosslink's end; more deadline advance | Within .001 |
| Half of the express limit; repayment in two rounds; shorter queues; data leaves a dead link after 0.6 s; a larger credit limit | -.001 to -.003 |

The first row was the surprise. I expected that tenants lack credit for late paths, but more credit makes more victims than it saves. The credit cannot show who is behind, because it is relative to the others.
So the account got a second number, which never becomes void: the *shortfall* is the recent sum of 0.97 of the share minus what was sent, and never negative. The floor is the shortfall over 2 s, up to the share.
Shares are jointly feasible, so these floors are too.

| Variant | Effect on the tuning set |
| --- | --- |
| The shortfall floor | +.019 |
| Added to the cut's floor instead | +.014 |
| From the first: 1 s; 3 s; a ratio of 1.02; of 0.88 | -.005; -.004; -.010; -.009 |
| A limit of 1.25 or 1.6 shares; the owed rate instead of the share; the lower debt limit | Within .001 |
| No advance | -.008 |
| A shortfall weighs more for a tenant with a low recent share | +.003. Dropped: a debt then lingers, and two tests of convergence failed |
| A new backlog starts with a shortfall | +.004. Dropped, as within the noise |

A tenant whose express burst is blocked has no shortfall, because the queues that replace its grants hold its own data. An existing test found that.

## On unseen seeds

**The tuning set overstated the gain at least fivefold.** It was selected by the old code's low scores, so any other mechanism looks better on it, even with other losses. The product has the floor and both rules for fades.

| Seeds 930001 to 931000 | Before | After |
| --- | --- | --- |
| 705 scored fleets: under .80; under .85 | 12; 39 | 12; 34 |
| Their mean ratio; efficiency | .923; .955 | +.0010 ± .0005; unchanged |
| The 60 quicker fleets that are lowest by the sum of both versions, twice with other losses: under .80; under .85 | 22; 54 | 16; 49 |

The gain is small, at two standard errors. The changes stay because they cost nothing, and end two states that could last for ever or for 8 s. Fleet 80151, whose share falls while it has a debt, now keeps the promise.

Queues that precede the grants recur in the traces. Moving old data to the stranded queue after 0.6 s instead of 3, and returning it at 15% of the rate, gave +.002 ± .002 on the last row's runs, with 18 under .80. It was not kept.

Two of the 12 earlier violations had a whole minute of backlog in their worst window, and none of the later ones has. Eleven of those have churn or cut-offs.

**The poll interval matters more than any option.** Slow random fleets poll every 10 ms, so 30 hops add 0.3 s to each report, allocation and packet. The ideal protocol pays none of that, and a real node polls every millisecond.
With 1 ms, the 60 fleets of the last row gained .024 ± .005, and 4 violated the promise instead of 7. The default of `simulate-fleets` stays, so that its counts remain comparable.

## Small files in a narrow mesh

Their p99 is two to three times the scorer's least latency, which serves a tenant's shortest files at its whole share. On seed 601, it is 8.3 s against 3.0.
The 40 slowest files belong to one tenant, and were on board at second 0. In an early round, 3.9 MB of its small files were behind cuts in which its bargained rate was 0.38 MB/s, of a share of 1.21. That takes 10 s, which is what the last one took.
Of the other 0.83 MB/s, 0.2 lay behind cuts without any of its small files, and the rest can move only by a swap with another tenant, whose small files have the same claim.

With a floor of the whole share for every tenant, so that this one repaid nothing, the p99 was 7.1 s. The target of 4.8 s thus needs other tenants' shares or a new order between tenants. The scorer's bound should include the cuts.

## One time scale or two

With local rounds forced on, the same 60 fleets changed by -.001 ± .003, and 11 violated the promise instead of 7. [Earlier runs](two-time-scales.md#comparison) with 150 satellites lost .012 to .016, and a third on the small files' p99.
With a slow solver, one time scale gets .37 where two get .82. So both stay, and the solver's time selects. The search for something to delete found only the owed rates, without which the tuning set changed by -.002 ± .003.
They must stay while a coordinator of 0.3.0 can take part, because all coordinators must solve alike.

## Real processes

| Run, seed 614, scale 0.01, on a machine with a load of 40 to 200 | Efficiency / worst share |
| --- | --- |
| `quarter_saturated`, with a sleep of 0.8 s in the solver. Each of the five coordinators ran over 350 local rounds | .945 / .886 |
| `saturated` | .943 / .890 |
| `faults`; with the shortfall of the owed rate, below | .934 / **.716**; .933 / **.742** |

The five cases of `test_rolling_upgrade.py` pass. The violation on `faults` is not new, and the simulator reproduces it: the earlier code gets .744 with polls of 10 ms, and both versions get .80 with 5 ms. With 1 ms, the later one gets .836.
The tenant has a quarter of the fleet's capacity, in backlogs of a few seconds that its satellites' links often limit. It cannot be repaid then. But each fall of its share takes the advance back, and it repays that debt at a floor of .71.
Its shortfall stayed small, because that counted the share and not the owed rate. Meanwhile a tenant with a standing backlog got 1.62 of its share.
A floor of .9 in every cut gave .750. **The shortfall now counts the owed rate,** which changed the 120 runs of unseen random fleets by -.000 ± .002, with 18 under .80 instead of 16.

| `faults`, 84 s, polls of 10 ms | 614, traced | 615 | 616 | 617 |
| --- | --- | --- | --- | --- |
| A shortfall of the share | .934 / .735 | .896 / 1.034 | .923 / .931 | .901 / .877 |
| Of the owed rate | .935 / .786 | .894 / 1.047 | .920 / .951 | .899 / .896 |

## Other results

[The manual](../docs/performance.md#shares) has the runs with a slow solver. With 6,000 satellites, one of 163 tenants with 30 s of backlog violated the promise, and their tenth percentile was .874.
It got half of its share in the first ten seconds, and a third in the first two of a later file. Another seed had .823 before the debt of starts and this floor, so the runs do not show whether either has cost anything.

The oldest file's eighth of a share could fill the links of a slow satellite, whose small files then waited for minutes. It now takes at most half of them beside shorter files. The manual's simulated runs precede this change and that of the owed rate.

## What remains

[A later entry](load-jumps.md) continues the first two items.

1. `faults` 614 still violates the promise with polls of 10 ms, and 84 s of it take 2.5 CPU minutes. Try not taking the advance back from a tenant that its own links limit.
2. Repeat 6,000 satellites, seed 611, without the floor and without the debt of starts, at 63 CPU minutes each, and trace the first ten seconds. Run two more seeds of 3,000, and of the other load scenarios.
3. The random fleets of over 40 satellites did not run with this change. Select any tuning set by the scores of both versions, or by the fleets' traits.
4. Late knowledge of a path is the largest class, and no account sees it. A neighbor that loses its route to the coordinator could announce that at once. That would shorten elections, and let the timeout be long enough to end the needless ones.
5. Three of the known misses have causes in the link layer, and fleet 900228 adds a fourth: 19% loss in short fades looks like overflow.
6. The outage of two hours was not repeated. [Its figures](file-order.md#deadlines-and-full-spools) come from a fluid model that is not in the repository.
