# Feeding a tenant's shortfall back

Tools and notation: [control-rounds.md](control-rounds.md).

## Problem

Shares were open-loop. In the first full run of `saturated` at scale 0.01, the tenant with the most flows got 1.8 times its share, because
each tiny flow overshoots a little, and a tenant with few flows got 0.82. `small_flood` broke the promise.

## Design

The fleet-wide sums also carry, per tenant, the shares of its backlogged flows and what they actually sent. The root integrates each
tenant's shortfall against the fleet's average into a factor on its terms: 1% in 3 s per 1% of shortfall, decaying over 20 s, within 0.5
to 2. Comparing with the average cancels what all tenants lose alike. The bounds limit what a tenant that cannot send does to the others.

| Simulate at scale 0.02, worst share ratio | Without | With (lower bound 0.8) |
| --- | --- | --- |
| `saturated` | 0.869 | 0.926 |
| `small_flood` | 0.793 | 0.889 |
| `narrow_mesh` | 0.841 | 0.844 |

Efficiency did not change. At scale 0.01, a lower bound of 0.4 took the first 70 s of `saturated` from 0.822 to 0.911.

## What failed

Nothing tried here helps `narrow_mesh`, probably because a tenant's shortfall there is at a bottleneck where it has no competitor to take
capacity from.

| Change | Result |
| --- | --- |
| Twice the gain | `narrow_mesh` 0.840 against 0.844 |
| Decay over 100 s | `narrow_mesh` 0.858 against 0.875 |
| Counting satisfied flows and data in flight too | `narrow_mesh` 0.873 against 0.875, and on seed 2 0.888 against 0.880; `nominal` 0.895 against 0.903 |
| Slowing a node's other links to keep its saturated link busy | `narrow_mesh` 0.834 against 0.841 |

## The limit on `narrow_mesh`

The median tenant's ratio cannot exceed the efficiency, 0.925 there, so the target of 0.88 leaves 0.045 for the worst of 30 tenants in
the worst of 91 windows. Per-second records show where that tenant loses: for one to three seconds each time that one of its files ends or
starts, until its fraction and the plan have followed. After the changes of [cut-off-regions.md](cut-off-regions.md):

| Change | Efficiency / share, seed 3 | Change | Efficiency, first 40 s of seed 1 |
| --- | --- | --- | --- |
| None | 0.926 / 0.876 | None | 0.925 |
| Scale 0.06, so that control traffic matters less | 0.928 / 0.876 | No mixtures ahead of feedback for bulk data | 0.926 |
| Rounds of 100 ms | 0.927 / 0.876 | `--coding none` | 0.926 |
| A neighbor's queue of 10 symbols, not 24 | 0.925 / 0.883 | Twice the window | 0.927 |
| Due data stays close to the plan | 0.928 / 0.885 | Pacing at 1.8x | 0.928 |

None exceeds the noise at this scale, so none was kept; the last row on the left mattered at scale 0.01 (see that entry). The compensation now decays over 40 s, and a flow within its share is charged what it sends, not
what it demands: alone, a decay of 80 s and that charge each took `policies` seed 1 from 0.859 to 0.888.
