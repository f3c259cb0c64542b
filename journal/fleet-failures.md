# Why random fleets failed

## Problem

On 1a1a3d0, 59 of the fleets with seeds 1 to 1,000 failed. Each was classified by comparing, second by second, the links' estimates
with their true capacities, and a tenant's true share with its bargained share, its grants and its decoded bytes. About 35 were traced.

Changes were compared on the 181 *marginal* fleets: those that failed, or had a share ratio under 0.87 or an efficiency under 0.92, and take under 70 CPU
seconds. A gain is the mean change of the worst share ratio, with twice its standard error.

## Causes

| Cause | Fleets | Change | Gain alone |
| --- | --- | --- | --- |
| Channel loss was taken for congestion | 5, 45, 63, 136, 210, 389, 811, 947 | [congestion-control.md](congestion-control.md#channels-that-lose-more-than-10) | .011 ± .008 on 157 of them; efficiency .929 to .937 |
| A backlog of small urgent files spent 8% of the downlinks on redundancy | 31, 207, 745, 830 | An urgent file is protected for 1 s | .006 ± .003; efficiency .937 to .942 |
| One tenant's early repairs could take a tenth of its whole satellite's bytes, which was 40% of its own | 676 | The limit is for each tenant | .760 to .918 there; none on average |
| A new route waited 1 to 2 s for the credit of the old one | 677 | A withdrawal takes four hold times | None on average; see [long-simulations.md](long-simulations.md) |
| A tenant's last bytes lay in a relay that was cut off, and their repair waited 27 s | 617 | Without a backlog, a symbol is lost once one that was due 5 s later has arrived | .654 to .856 there; none on average |
| A debt is repaid at 10-30% of the share, in a window with few backlogged seconds | 11, 143, 145, 317, 383, 404, 482, 986, 994 | See below | |
| A path or a backlog lasts only a few rounds | 106, 243, 343, 848, 936, 967 | None | |

The late repair probably also explains fleet 362 in [splits-and-merges.md](splits-and-merges.md), which did not recur. Data that returns from a cut-off relay raises
the timeout to as much as 30 s, and the congestion margin adds up to 12 s. A satellite that sends nothing else still waits that long.

The latency of `small_files_killed` and `large_files_killed` is unchanged: p99 0.14 to 0.13 s, and 1.88 to 1.86 s.

| Fleets that pass; violate promise 4; miss the efficiency | Seeds 1 to 1,000 | Seeds 1,001 to 2,000, not tuned on |
| --- | --- | --- |
| 1a1a3d0 | 941; 42; 23 | 918; 55; 31 |
| With the five changes | 965; 28; 1 | 950; 36; 9 |

## Debts

**Wrong guess:** a debt of 3 s costs a window 5%. Promise 4 also scores a window in which the tenant has a path for only 3 to 10 s.

| Option, on the accounts of 1a1a3d0 | Gain | Mean of `quarter_degraded`; of `quarter_saturated`, seeds 1 to 4 |
| --- | --- | --- |
| A limit of 3 s | | .879; .889 |
| 1 s | .017 ± .006 | .870; .883 |
| 0.3 s | .030 ± .009 | .838; .868 |
| 3 s of the lower of the share and its moving average | .015 ± .005 | .873; .879 |
| A target of at least 0.85 of the share | .014 ± .007 | Not run |
| Half the backlog that is granted at once | .002 ± .002 | Not run |

## What failed

| Attempt | Result |
| --- | --- |
| Repairing overtaken symbols during a backlog too | `credit_after_link_failure` falls from .915 to .718 |
| No early repair before the peak lateness; none at all | .001 ± .002; .003 ± .002 |
| Dividing unneeded credit equally (`experiments/equal-spare-credit.patch`) | .000 ± .003, and a source gets less to send with |
| An early round for a new downlink; for any change of links | .001 ± .005; .001 ± .004 |
| No margin of half a period before a planned end | .002 ± .003 |
| A fading link with 0.1 s of queued packets is not usable | No change |

**Wrong guess:** that churn, the commonest trait, was the commonest cause. Most of those fleets failed for a lossy link or for urgent files.

The failures of the weights property were not traced. Messages round weights, so scaled ones perturb a run, and the failing seeds change with every build.
