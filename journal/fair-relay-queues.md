# Fair queues in the relays: measured, not adopted

## Problem

Only admission enforces a share, and promise 4 fails where a share jumps for a few seconds. Would fair relay queues fix that?

## Options

`experiments/fair-relay-queues.patch` applies to 1357db8. It has no tests and no wire negotiation. Its base has the short control
loop, the repairs of splits, an immediate start and a distance vector of delays. In it, short backlogs overtake by earlier deadlines.
Environment variables select the options (`KNOB` in the patch).

- **Floor:** a round first grants each tenant 0.92 of its share, less a surplus of at most 1 s. Credits get only the rest.
- **Fair queues:** start-time fair queueing by an 8-bit tenant label. A 9-bit deadline and a 6-bit generation size keep the framing at 64 bytes.
- **Hold:** relays report their excess queue along the planned paths, and sources with a standing backlog delay their grants.

Worst share ratios of single runs, with 150 satellites at scale 0.02. Differences under 0.03 are noise.
No option changed the efficiency on these scenarios by more than 0.01.

| Option | `throttled_region` 1 | 3 | 4 | `narrow_mesh` 3 | `degraded` 3 |
| --- | --- | --- | --- | --- | --- |
| Base | .739 | .777 | .774 | .776 | .845 |
| Floor | .828 | .791 | .820 | .788 | .846 |
| Floor, fair queues with equal weights instead of overtaking | .765 | .664 | .809 | .695 | .861 |
| The same, and an idle tenant gets a burst of 2,000 symbols | .840 | .629 | .741 | .573 | |
| Floor, fair queues that weight short backlogs, starts into longer queues, own short backlogs first | | .660 | .757 | .765 | |
| The same with the hold | | .744 | .761 | .761 | |
| That without fair queues | | .715 | .810 | .794 | |
| That with fair queues; queues drain before any grant, and excess suspends no quota | | .757 | .769 | .758 | |

## Decision

Fair queues gained nothing consistently, and often lost. The likely cause is that the standing queue falls on the tenant with
the highest rate on a link, which is the one whose share has just jumped.

The floor is the only clear gain, but it is not adopted yet: `express_burst` falls from .881 to .801, and
`credit_after_link_failure` from .828 to .759. Those causes were not traced.

## What the traces show

- Without the floor, a tenant behind a throttled exit got a quarter of its share for 6 s at a time.
- The base's mesh is full of queues. In the later variants the mean transit on `throttled_region` 3 was 1.3 s, and 0.9 s in the last row.
  Such queues also block the immediate start.
- A source's own granted data waits behind relayed data, and a flow got no grant for 4 s while its satellite held a relay queue.

**Wrong guesses:** that fair queues replace overtaking, and that the hold would empty the queues (transit 1.42 to 1.30 s).

**Not built:** queues weighted by the shares, the one-bit form, credit for each tenant, and accounts of arrived bytes.
