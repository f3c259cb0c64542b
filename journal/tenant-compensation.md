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
