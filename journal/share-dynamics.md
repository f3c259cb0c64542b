# Shares under changing load and a changing tree

This continues [backlog-start.md](backlog-start.md). Figures are from `simulate --no-payload`, one run per seed, on seeds 1 to 8.
Seed 12 of `faults` was the failing test, so I traced it and ran it with the candidates: it is no longer an untuned seed.
Commit b5a3336 has the early variants as constants.

- `square` is 62 s of `faults`: one tenant has 28 long flows, and the others' files arrive in 7 s of every 13.
- `solo` is `steady` at 70% load, plus a 1.5 GB file every 4 s. Its figure is that file's first second, over its share.
- `few` is 70 s of `nominal` with four stations.

## Idle downlinks on `faults`

The root's sums showed 12 to 25 MB/s admitted against 44 of downlinks, for 7 s. The reference level was at the top of its range,
and prices of 4.5 fell by 0.3 a second: the common price integrates the fleet's excess supply, at about 2 s of capacity per unit.

| Change, alone unless stated | Efficiency on `square` | Kept |
| --- | --- | --- |
| None | 0.900 | |
| Sources may build a lead of 6 s, not 3 | 0.900 | No |
| Ten times the range, while the plan fills the downlinks | 0.902 | Yes |
| Momentum on falling boundary prices; twice as much | 0.908; 0.917 | No; it slowed bursts |
| Rounds of 100 ms | 0.921 | No; twice the rounds |
| The range, and the error against planned downlink rates, not capacity | 0.906 | No; `nominal` lost 0.01 of share |
| The range, and twice the gain for errors beyond 10% | 0.921 | |
| The last two, and a proportional term | 0.926 against 0.924 | No |
| 2.5 times the gain, for deficits only; for both signs | 0.922; 0.928 | Both signs |

**Wrong guess:** that the larger range was enough. Prices rise faster than they fall, so the level drifted to the new top within
140 s, and seed 12 scored 0.83 to 1.04. A decrement of all exchanged prices holds the level near its nominal value:

| 220 s of `faults`, worst share ratio | Seed 1 | Seed 5 | Seed 6 | Seed 12 |
| --- | --- | --- | --- | --- |
| No decrement | 1.10 | 0.97 | 0.92 | 0.84 |
| 0.03 per e-fold of the level (chosen) | 1.29 | 0.99 | 0.94 | 1.38 |
| 0.1 | 1.23 | 0.99 | 0.94 | 1.34 |

Its cost is that backlogged tenants now use capacity that bursts found idle: the medium file median rose from 3.2 to 3.4 s.

A constant factor of 2.5 made the loop oscillate between 0.25 and 6 times the capacity over 250 ms links. The large gain now only omits
the margin of two periods from the loop delay, so it approaches the small gain as the delay grows. Forbidding the price offset
while the downlinks are not planned full delayed the start of `nominal` by 5 s, and was removed.

## The loss of the fleet root

Two traces of `cut_off_region` showed the whole fleet failing for 4 s, each from one wrong sum.

| Finding | Change |
| --- | --- |
| During the election, fractions were reset to 1, as if most tenants had ended. The fleet admitted 3 times its capacity, and data waited 5 s | Sums from half the fleet or less wait for 15 sums |
| A count of 1,705 was accepted as a larger fleet, and the correct 480 then counted as a fragment | Such a sum applies once, but confirms no count |

| Election, eight seeds | Seconds until the sums cover 400 satellites |
| --- | --- |
| Before | 1.7 to 3.3 |
| No doubling of the hold-down; a hold-down of 12 round trips | 1.7 to 2.7; 1.8 to 2.1 |
| The hold-down applies only to the lost root | 1.3 to 2.5 |
| That, and 12 round trips (the product has 11) | 1.1 to 1.7 |

## Two faults with few downlinks

**Surges sustained one another.** With 600 satellites and one or four downlinks, the controllers raised prices beyond 20, and shares
fell to 0. Commit dc147bb does so too; its test had passed only because of the order of start-up. On `few`, data made 39 hops.

| Surges | Four downlinks: total share over capacity, 6 to 15 s | `solo` | Hops on `few` |
| --- | --- | --- | --- |
| Unlimited | 0.00 | 0.49 | 39 |
| None | 0.76 to 1.22 | 0.44 | 10.6 |
| Damped to 0.8 | 0.86 to 1.25; with one downlink it once fell to 0.08 | | |
| For one round period in five (chosen) | 0.81 to 1.27 | 0.47 | 10.9 |

**A source stopped for 18 s** once that was fixed. Its relayed data was always more than 0.5 s overdue, which was the limit of its own
lag. The limit now grows as a flow falls under half of its share: 0.796 to 0.930 on `few`. A threshold of 0.75 gained nothing.

## Tenants with cut-off data

The compensation took a new flow's initial lead for a surplus, and cut its share to 0.78. Short activity now prevents a reduction.

| Change | Mean worst ratio with a cut | Cost | Kept |
| --- | --- | --- | --- |
| No reduction at short activity | 0.832 to 0.848, with a cut of 52 s | None seen | Yes |
| Earlier deadlines for returning flows of such tenants | 0.793 to 0.812 | None without a cut | Yes |
| Also a 50% larger share | 0.815 to 0.829 | Fails the test that a return does not multiply a share | No |
| Both for such tenants at all times | Seven seeds from 0.85 to 0.87 | `nominal` 0.889 to 0.858 | No |
| Fractions rise by up to 3 in a step, not 1.5 | Not measured alone | `nominal` 0.882 to 0.890 | Yes |
| Sums in every round period | +0.029, then -0.014 | Twice the sums | No |
| Ten times the allowance for repairs, with a shorter margin | Unchanged; +0.008 on the four worst tenants | Non-innovative 0.09% to 0.10% | The allowance |

| `solo` | First second | Kept |
| --- | --- | --- |
| None | 0.48 | |
| Higher pacing gains, windows or shares; earlier deadlines; rounds of 100 ms | 0.47 to 0.49 | No |
| A short terminal queue on links with spare capacity; more mixtures ahead of feedback | 0.48; 0.49 | No |
| A third of the handoff size for due data | 0.54 | No; 0.012 lower with a cut |
| Those three, and surges from 0.1 | 0.56 | No |
| Polls every 5 ms | 0.61 | No; it is the testbed's setting |

The source sends at 80% of its share from the first 50 ms. The first hop takes 74 ms and each later one about 30, so the downlinks
reach that rate after 0.55 s. Even with 2 ms polls, five seeds of `isolated_domain` scored 0.33 to 0.84.

## What remains

Six tuning seeds of `cut_off_region` score 0.86, 0.85, 0.79, 0.81, 0.83 and 0.74. On the last, a tenant's whole minute is the five seconds
after the cut, which include the election and the repair of data that had entered the region.
