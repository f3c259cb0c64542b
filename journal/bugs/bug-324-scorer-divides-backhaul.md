# Bug 324: the scorer repeated the mesh's mistakes

**Found by** the testers of the tools, the network and the shares, all models. With four downlinks to one station and data on one satellite,
24% of the share scored 0.95.

| Cause | Fix |
| --- | --- |
| Each downlink was scaled by backhaul / sum of downlinks, whatever the demands | A station is a vertex, and its backhaul is its arc to the sink |
| A minimum rate was divided equally between a tenant's flows, so the part of a slow satellite, or of a domain without that rate, was lost | If that division leaves a minimum rate unmet, the rate becomes a flow at its own vertex, with arcs to the tenant's satellites. Their common capacity is the lowest that still meets the rate |
| The entitlement had the term `weight * level` also while minimum rates were unmet. That gave a share of 0.26 B/s, and a false violation | The weight applies only above level 1 |

The last fix leaves a connected flow without an entitlement, so a graph search now decides whether it has a path.

One vertex per tenant for the weight as well would be simpler. It was rejected because docs/tenants.md splits the weight between a tenant's satellites.
Fixed minimum rates per flow fail where two tenants' minimum rates share one of several bottlenecks.
The first version's arc capacities preserved only the sum of all minimum rates. The tester of the fixes showed 4.2 : 1.8 where 3 : 3 is right, so
infeasible rates now shrink in proportion first.

**Cost.** About 20 further minimum cuts for each unmet minimum rate in an interval.

**Tests.** Six cases of `ShareTest`, with shares computed by hand from docs/tenants.md.
