# A floor under each share: measured, not adopted

Figures are worst share ratios from `simulate --no-payload`, with 150 satellites at scale 0.02 unless a small scenario is named.
One run varies by about 0.04. `experiments/share-floor.patch` applies to cdf3268, and has every option as an environment variable.
[immediate-start.md](immediate-start.md) continues from here, and adopts another floor.

## Problem

Traces of the worst windows of `quarter_throttled_region` showed two losses of similar size.

1. A tenant's file on a fast satellite has a share of 5 to 17 MB/s for a second or two, and gets a third of it in the first second.
   The throttled region's exits carry 3 MB/s for all tenants together.
2. The accounts repay that loss from the only place where capacity is contested, which is the throttled region. Other tenants there got half of
   their share for tens of seconds, with a credit near 0: the common credit was voided in every round, and that turned their shortfall into nothing.

The missing invariant is that a tenant pays only a bounded part of its share for another's loss. A debt was bounded, but voiding was not.

## Options

Every row but the first has the four small changes of the next section.

| Option | Seeds 1 to 4 | Mean | Seeds 5 to 8 | Mean |
| --- | --- | --- | --- | --- |
| Before | .671 .724 .703 .741 | .710 | .792 .667 .709 .941 | .777 |
| **The small changes alone (the first three are kept)** | | | .780 .656 .700 .893 | .757 |
| Refund: grants that come after a flow's end are not charged | .740 .773 .706 .752 | .743 | .721 .691 .723 .907 | .760 |
| A floor of 0.9 | .777 .786 .699 .759 | .755 | | |
| That and the refund | .795 .819 .735 .681 | .758 | .808 .717 .758 .958 | .810 |
| Those with a floor of 0.82; of 0.97 | .648 .799 .712 .689 | .712 | .815 .721 .750 .974 | .815 |
| Floor and refund, and spare data counts as owed | .733 .767 .723 .717 | .735 | | |
| ..., and a tenant has a separate target at each level | .682 .799 .725 .692 | .724 | | |
| ..., and a credit is relative to the recent share | .664 .813 .747 .723 | .737 | | |
| ..., and twice the spare rate | .754 .753 .780 .723 | .752 | | |
| ..., and queues of 0.25 instead of 0.45 (efficiency .892, not .898) | .772 .806 .767 .723 | .767 | | |

The refund gained nothing over eight seeds, so it was dropped. With floor and refund, the means of other scenarios stayed within the noise:
`narrow_mesh` .798 to .797, `saturated` .893 to .892, `degraded` .907 to .904, `separate_planes` .787 to .786 and `cut_off_region` .821 to .816.

The floor also slows every repayment. Of seven marginal random fleets, it makes 62 pass (.728 before), and 143 and 145 fail, both with .799.

## Decision

The floor is not adopted. It gains about 0.04 on `quarter_throttled_region`, which still fails, and `grid_duty30` needs the quick repayment that it
prevents: four loss seeds fall from .782 .770 .738 .741 to .732 .704 .713 .726 with the floor alone. It also needs a sixth loop, a field in each account, and
the last change of the next table. A floor that yields to a tenant whose path is about to end was not tried.

## Small changes

| Cause | Change | Effect |
| --- | --- | --- |
| An idle fleet forgot the limit on express bursts | The limit outlasts its round | `express_burst` .778 to .846 |
| Data without an allocation ignored the link's window | It obeys the window, as relayed excess does | .778 to .849; with both .892; with the floor too .857 |
| A debt scaled the demand of a tail, which then shrank by a few percent a round | It scales the tenant's recent share | With the two above and the refund, the small p99 on `narrow_mesh` falls from 9.4 to 2.0 s |
| Rounds counted on a dead downlink for its whole fade allowance | A fading link with 0.2 s of queued packets is not usable | `credit_after_link_failure` with the floor: .775 to .860. Four seeds of `fading_torus` are unchanged |

The last row gains nothing without the floor, so it was not kept. It explains why the floor had failed that scenario in [fair-relay-queues.md](fair-relay-queues.md). It had passed only because a
credit for the dead link bought capacity on the slow one.

**Wrong guesses.** That a target for each level would isolate the throttled region: the tenants that lose on fast satellites need that repayment.
That the accounts' errors were the main loss. A check of the neighbor's queue for express data, and a debt limit of 4.5 s, did nothing for `express_burst`.

## What remains

- With the floor, the worst windows contain, or end with, the first second of a large file on a fast satellite. In one, 5 MB of the
  minute's 30 MB of share were lost in the last second. Only a start without a round can deliver those.
- Flooded control messages take about 7% of each throttled exit at this scale, judging by the reverse direction. The region's data gets 0.89 of their capacity.
- Not built: accounts of the bytes that arrive, and a bit that makes relays serve a tenant's excess last.

## Random fleets after the change

On bf99c57, 941 of the fleets with seeds 1 to 1,000 pass, against 943 on 314ba21. The changes of this entry and of splits-and-merges.md
repaired their small cases, and gained nothing on that set. Fleet 126 went from passing to 0.795, fleet 62 from 0.73 to 0.68, and fleet 63 from 0.46 to 0.34.
`degraded_small_buffers` gives the same results as `degraded` at scale 0.02, so that scale does not test small buffers.
