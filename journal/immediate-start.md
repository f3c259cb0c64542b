# Starting a file at once, and who repays its delay

Figures are worst share ratios from `simulate --no-payload` at scale 0.02, on the `quarter_` scenarios unless stated. One run varies by
about 0.03. `experiments/immediate-start.patch` applies to 0859a0f, and has every option as an environment variable.

## Problem

Traces of the worst windows, second by second, showed four losses.

1. **A link that had carried no data advertised its planned rate.** Rounds sent 30 MB toward exits of 3 MB/s, at the start and again in part at each new
   contact. A queue precedes every grant, so the region's tenants then got nothing for up to 10 s. The earlier attempts had not seen this.
2. **A new file reached only the nearest downlinks.** It got 4 MB of a share of 9 MB in its first second, although the mesh was idle.
   That one second cost up to 23% of a window.
3. **Tenants behind a narrow cut repaid the whole fleet's delays** ([share-floor.md](share-floor.md)).
4. **Granted data spent about 1 s between its round and the ground** on `narrow_mesh`, of which 0.4 s in planned queues. Its tenant had a
   credit at the limit, but already filled its own links.

## What each change gains

Each row adds to the one above. The cells are means of `throttled_region` seeds 1 to 7, and the second figure is that of the four worst tenants.

| Change | `throttled_region` | Its efficiency | Also |
| --- | --- | --- | --- |
| Before | .737 | .90 | `narrow_mesh` 2, 3, 8: .83 .73 .77. `cut_off_region` 4: .79 |
| A train of eight packets measures each new session | .714 / .765 | .910 | The peak queue falls from 30 to 9 MB, and the small p99 from 9.6 to 4.5 s |
| Start routes, and no debt for spare capacity | .750 / .807 | .931 | `cut_off_region` 4: .86. `steady` at 600 satellites: medium median 1.07 to 0.79 s, with the next two rows |
| A credit advances the deadlines | .773 / .822 | .931 | `narrow_mesh`: .85 .74 .81 to .86 .79 .83 |
| A floor that falls with the cut's part of the capacity | .804 / .841 | .931 | `grid_duty30` stays at .81 |
| A new file gets the whole advance | .804 | .933 | +.005 and +.032 in two factorial runs, with errors of .007 |
| A short backlog is no longer granted at once | .806 / .847 | .932 | `saturated` .886 to .907, and `nominal` .913 to .936, on three seeds |
| A debt is at most 2 s, not 3 s | .808 / .851 | .932 | Of 141 marginal random fleets, 22 violate promise 4, not 26. Before this entry, 29 did |

The train alone does not raise the worst ratio, because the second loss then decides it. The floor needs the rule that a fading downlink with
0.2 s of queued packets is unusable: without it, `credit_after_link_failure` falls from .905 to .795.

The first second of a credit gives no advance, because it fluctuates and reorders a flow's data. `RecoveryTest` for a ground node showed that with
one second at 0.89. That test is marginal without this entry's changes too: three of four other seeds fail it.

Start routes need no messages between rounds, and a hop limit ends any loop. A full fleet has none, so it pays nothing.
On an idle one, data makes one more hop (7.6 against 6.6), because it uses more distant downlinks.

## Result

The mean and the lowest of seeds 1 to 8, on which the changes were chosen. The first column is from 1a1a3d0. **Promise 4 still fails on three scenarios.**

| Scenario | Before | After |
| --- | --- | --- |
| `throttled_region` | .755, .70 | .822, **.77** |
| `separate_planes` | .748, .51 | .765, **.60** |
| `narrow_mesh` | .829, .73 | .840, **.79** |
| `degraded` | .859, .76 | .877, .84 |
| `cut_off_region` | .860, .79 | .877, .83 |
| `long_fades` | .883, .83 | .870, .84 |
| `saturated` | .891, .88 | .900, .87 |
| `nominal` | .913, .89 | .929, .91 |
| 600 satellites: `degraded` 45; `narrow_mesh` 46 | .724; .789 | .826; .813 |
| `credit_after_link_failure`, four seeds | .901 | .860 |

On `steady` 45 with 600 satellites, the medium p99 stays at 2.7 s, and **the small p99 rises from 0.4 to 0.7 s**. That was not traced.
In the worst windows that were traced on `throttled_region`, a file starts while another tenant's file fills the downlinks, so it has no start route.

## What failed

Differences are from factorial runs of 36 to 112 simulations for each scenario, with errors of .004 to .013.

| Option | Result |
| --- | --- |
| Start routes that displace 70% of allocated traffic, at the published level less the tenant's share | `throttled_region` -.033. With 30% on every fleet, `degraded` .854 to .786 |
| A floor of 0.6 for every flow | `throttled_region` +.034, `narrow_mesh` -.014, `grid_duty30` -.030 |
| A floor of 0.9 for every flow, with debts of 0.3 s | `grid_duty30` .62, `narrow_mesh` .76 |
| A separate target for each level | `narrow_mesh` -.022, and no gain elsewhere |
| No credit for transit unless the flow is limited | -.007 to -.020 |
| A limit on voiding; voiding without the advance, by the recent share | `throttled_region` .714 to .697; .786 to .619. Credits for transit exceed the real loss, and voiding removes that excess |
| An advance by the length of the backlog; by the jump of the share | Equal to the credit's; .02 lower on `narrow_mesh` |
| Queues of 0.3 instead of 0.45 | `narrow_mesh` +.013, `grid_duty30` -.018, and .002 less efficiency |
| Overdue data may use quotas a round early | No change |

**Wrong guesses.** That the floods explained most of `throttled_region`. That more accurate or more limited accounts would be fairer:
the tenants with short backlogs need the overpayment. Not built: accounts of the bytes that arrive.
