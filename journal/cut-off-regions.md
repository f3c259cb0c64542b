# Short backlogs and cut-off regions

Figures are from `simulate --no-payload --scale 0.02` on seeds 1 to 8, one run each, usually of the first 60 to 110 s.
A worst share ratio moves by 0.015 between similar builds, and by 0.03 or more with a cut. Commit 34e9c67 has the variants
as constants. `cut` is `cut_off_region` with the outage at 15 to 75 s. The *burst ratio* is decoded bytes over share in the
seconds in which a tenant's demand is within its share, which the score normally ignores.

## Problem

`cut_off_region` scored 0.45 to 0.69. Cut-off data makes a tenant count as backlogged, so the score then covers its short
bursts elsewhere, and the first seconds after the return. It exposed what the other scenarios hid: on `saturated`, tenants
with a standing backlog got 1.03 of their share and tenants with bursts 0.65 to 0.9. The burst ratio on `nominal` was 0.59.

**Wrong guess:** that data in cut-off relays was the main loss. Traces of prices, fractions and the root's sums showed more:

| Finding | Evidence | Change |
| --- | --- | --- |
| Routes to a lost fleet root circled for 7 s, despite hold-downs | Fractions were frozen for 9 s; one flow got 0.1 of its share | The distance to a lost root may grow by only one hop in two round trips |
| A double-counted sum was accepted, and the correct ones were then skipped | 897 satellites in force for 2 s | A new count needs three sums that agree |
| A returning region had every fraction at 1 and every price at 0 | All of its data was due at once; latency rose to 4 s | It keeps its price, and divides weights while isolated |
| The reference level stayed at its lower bound for 20 s on `nominal` | 130 to 160 MB/s admitted against 88 of downlinks, so no flow had a lead | A fleet-wide price offset |
| One report repaired one generation, because each repair lengthened the timeout | 600 kB took five rounds and 9 s | The margin grows after the report |

## Each change alone

| `cut`, seeds 1 and 2 | Worst share ratio | Burst ratio | Kept |
| --- | --- | --- | --- |
| None | 0.625, 0.615 | 0.56, 0.68 | |
| Long backlogs yield 2 s | 0.708, 0.729 | 0.67, 0.69 | At 0.7 s |
| Hold demand at every price | 0.677, 0.596 | 0.64, 0.68 | Yes |
| Demand horizon of 0.4 s | 0.795, 0.661 | 0.62, 0.71 | At 0.7 s |
| Repair margin from the flow's backlog, not the satellite's | 0.697, 0.586 | 0.60, 0.66 | Yes |
| Fractions do not rise just after a return | 0.717, 0.581 | 0.54, 0.70 | Yes |
| Keep the price through an isolation | 0.763, 0.675 | 0.67, 0.72 | Yes |
| Postpone stranded data by the length of the outage | 0.629, 0.572 | 0.60, 0.64 | As a fixed lead |
| A separate pacing clock for due data | 0.706, 0.526 | 0.59, 0.72 | No |
| All eight | 0.776, 0.731 | 0.89, 0.89 | |
| And the rule for a lost root | 0.835, 0.857 | 0.89, 0.86 | Yes |

Resuming returning flows with a lead, together with the fixed lead for stranded data, raised what the smaller tenants get
in the first two seconds after the return from 0.68 to 0.74 of their share (mean of eight seeds, higher on each). It did not
measurably change the worst window.

## The cost, and a factorial run

Faster bursts take back capacity that had inflated the other ratios. A flow that fills its own crosslinks suffers most,
because it cannot catch up: `nominal` fell to 0.87, 0.88 and 0.84 on seeds 1 to 3. Making data due once it has crossed a
saturated link restored 0.90, 0.92 and 0.90, for 0.07 of the burst ratio.

Single comparisons were then too noisy, so 20 factors were varied together in 32 orthogonal settings, each on six scenarios
(`nominal` twice, `small_flood`, `policies`, `narrow_mesh`, `cut`).

| Factor | Mean effect on the worst share ratio | Burst ratio, `nominal` | Hops | In the product |
| --- | --- | --- | --- | --- |
| Neighbor's queue of 100 ms, not 65 | +0.007 | -0.04 | +0.2 | 80 ms |
| An early round after a price jump | +0.007 | 0 | +0.2 | Yes |
| Data is due after a link at 70% utilization, not 90% | +0.006 | -0.05 | +0.1 | 88% |
| Demand horizon of 0.65 s, not 0.4 | +0.005 | -0.01 | -0.6 | 0.7 s |
| Due data paced at 2x, not 1.5x | +0.005 | -0.04 | +0.5 | 1.5x |
| Window of 3.5 round trips, not 2.5 | +0.003 | 0 | 0 | Yes |
| ADMM penalty of 0.3, not 0.5 | +0.003 | 0 | +0.7 | 0.4 |
| Yield of 1.5 s, not 0.7 | -0.003 | +0.01 | -0.1 | 0.7 s |
| Lead drains at 0.75 of the share, not 0.85 | -0.005 | +0.01 | 0 | No |
| Hold demand until 0.1 s remains, not 0.25 | -0.008 | 0 | +0.1 | 0.35 s |

The other ten were within 0.005 of no effect.

## What failed

- **A fixed yield, or deadlines at a batch's finish time.** Flows with tiny shares starve when no other flow has a lead:
  0.665 on `cut`. The yield now shrinks with the flow's recent rate.
- **Express data yields to due bulk data.** Small p99 on `nominal` rose from 0.5 to 2.9 s.
- **An express bucket that empties without a path.** No gain at the return; small p99 on `narrow_mesh` rose from 4 to 33 s.
- **A lower bound of 0.04 on the reference level**, in place of the offset. The cost of a hop then counts up to 2.7 times, which
  failed the controller's test of weighted shares.
- **Late data goes by fewest hops.** Medium p99 on `steady` rose from 3.9 to 7.2 s.
- **Relays raise their rates to drain their queue**, the earlier design. A drain time of 0.1 s gave 3 more hops and twice the
  latency (with a wider definition of due), and no rule at all was as good as 0.3 s once due data may leave the plan. Removed.
- **Accepting any sums until the first scales exist.** A count of 76 then blocked the fleet's for 2 s, prices overshot by 4, and
  `policies` lost 0.014 of efficiency. Sums from a fleet more than twice as large are accepted instead.
- **Due data on every link toward the ground.** On `narrow_mesh` it returned across the bottleneck. The reporting runs with real
  processes showed it (0.911 at scale 0.01). On seeds 1 to 3, efficiency was 0.912; with links excluded that carry planned inflow of
  88%, 30% or 1% of their capacity, 0.921, 0.922 and 0.923. The product excludes them from 10%. **Wrong guess:** the early rounds'
  control traffic; without them it was 0.911.

## What remained

[backlog-start.md](backlog-start.md) continues from here, and changes some of the constants above.

The worst window of a cut ends a second or two after the return, for a tenant that had little other traffic in it. The region
gets about a third of its share in the first second and two thirds in the next: by estimate, sessions, routes and a plan take 0.5 s, and eight
hops another 0.4 s. On nine tuning runs of the last candidate, the ratio was 0.68 to 0.88, and four were under 0.80.

On a lightly loaded mesh with an isolated domain, a window can contain nothing but the first second of one file, whose share is
all four crosslinks: 12.5 of 23.6 MB arrived. Rounds of 100 ms did not help (0.58 to 0.81 against 0.61 to 0.82).

## Behavior in detail

These rules hold in 0.4.0. The manual has only their summary.

**Usage of separate groups.** A narrow uplink carries fewer of these replies, which
stay valid for longer. Each minimum rate is exchanged in the same way. A group whose links cannot carry its part states what it carries, and leaves the rest to the others.
