# The first second of a backlog

This continues [cut-off-regions.md](cut-off-regions.md). Figures are from `simulate --no-payload --scale 0.02` on seeds 1 to 8.
Commit 0de1c8b has the variants as constants. Two small scenarios made iteration quick: `solo` is eight 2 GB files, one at a time
on an idle mesh, and `return` replays the backlog of `cut_off_region` from 16 s before the region returns. The *burst ratio* here
is the mean of the ten lowest tenants' worst 60 s ratio on `nominal`, backlogged or not.

## The roofline

Take the recorded shares of `cut_off_region`, and an ideal protocol that delivers 0.957 of every share in every second, except
that returning flows get nothing for a delay:

| Delay, s | 0.15 | 0.3 | 0.5 | 0.8 | 1.2 |
| --- | --- | --- | --- | --- | --- |
| Lowest ratio of eight seeds | 0.92 | 0.88 | 0.83 | 0.76 | 0.71 |

So 0.80 on every seed needs the whole fleet to shift about 60% of its downlinks within 0.6 s, handshakes included, and no other
loss in that minute. That is physically possible. We lose the equivalent of about 1.4 s.

On an idle mesh, a window can hold only the first second of one file, whose share is four crosslinks and so ten downlinks.
Propagation alone (6.5 hops and the backhaul, 60 ms) allows 0.90.

| `solo` | First second, of the share |
| --- | --- |
| Before this entry | 0.43 |
| One domain for the whole fleet | 0.49 |
| Polls every 2 ms, not the testbed's 10 ms | 0.62 |
| Both | 0.65 |
| No coordinators: border exchange every 10 to 80 ms | 0.59, and it oscillates |
| Surges (below), at 10 ms polls | 0.55 |

Even a source that is its own coordinator reached only 0.6, because each hop stores a whole handoff, repairs it, and waits for
a poll: about 35 ms. Reaching 0.80 would need cut-through forwarding and a plan that exists before the file does. I did not
build that.

## What traces showed

| Finding | Evidence | Change |
| --- | --- | --- |
| A plan needs a round trip to the coordinator, and another at each border | Two downlinks in use after 0.4 s | Surges, and an early report of a border price jump |
| The tail of a file circled between a fading plan and a fewest-hops route | 146 hops and 1.3 s for 8 symbols | Rows that return to a node take the fewest hops: `steady` medium p99 3.8 to 3.5 s |
| Routes to the ground circled in a cut-off region | It knew of its isolation after 4 s, and kept sending meanwhile | The limit for a lost root applies to them too: 1.3 to 1.5 s on two other seeds |
| A returning satellite's unknown boundary prices followed its own price | 3.7 to 7.4 in 60 ms | They start at the settled price: worst ratio on `return` 0.550 to 0.587 |
| A returning region filled the relays at once | Sources sent 280 MB/s into 88 of downlinks; data was 1.2 s overdue and made 15 hops | Gradual admission: +0.02 in each of two pairs. A negative lead, so that overdue data cannot starve a source |

## Two factorial runs

Each varied 16 factors in 32 orthogonal settings. A worst ratio on `return` has an error of about 0.01 here.

| Factor | Worst on `return` | Share, `nominal` | Share, `narrow_mesh` | Efficiency; hops, `steady` | In the product |
| --- | --- | --- | --- | --- | --- |
| Surges | +0.013 | +0.002 | +0.003 | +0.018; +0.7 | Yes |
| Early report of a border jump (21% more control bytes) | +0.004 | +0.002 | +0.003 | +0.002; -0.5 | Yes |
| A negative lead of up to 1 s | +0.033 | 0 | +0.001 | +0.001; 0 | 0.5 s; at 1 s, short backlogs no longer overtook |
| Deadlines 1.5 s earlier for a tenant with little activity | +0.022 | -0.016 | +0.003 | -0.003; -0.1 | 0.8 s |
| Fractions follow unconfirmed sums | +0.001 (+0.010 on the four worst tenants) | -0.001 | -0.002 | +0.001; 0 | Yes |
| Due data may use 5% of an unplanned link, not 15% | +0.007 | 0 | 0 | +0.002; 0 | 8% |
| A link is saturated from 70%, not 88% | +0.001 | +0.002 (+0.018 in a later pair) | -0.004 | 0; 0 | 75% |
| A 40% larger share for a tenant with little activity | +0.018 | -0.009 | -0.004 | -0.001; 0 | No |
| A neighbor's queue of 12 symbols, not 24 | +0.015 | -0.005 | -0.003 | 0; 0 | No |
| Handoffs of 12 ms, not 30 | -0.016 | -0.002 | +0.001 | +0.008; +0.1 | No |
| ADMM penalty of 0.55, not 0.4 | 0 | -0.008 | +0.004 | 0; -0.7 | No; at 0.5, two tests of weighted shares fail |
| Returning flows of such tenants go express | -0.083 | +0.002 | 0 | +0.001; 0 | No |

Earlier deadlines are a real trade-off. Over six seeds of the whole scenarios:

| Advance, s | 0 | 0.8 | 1.5 |
| --- | --- | --- | --- |
| `cut_off_region`, mean worst ratio | 0.716 | 0.736 | 0.770 |
| Burst ratio | 0.78 | 0.85 | 0.86 |
| `nominal` share ratio | 0.890 | 0.886 | 0.881 |
| `small_flood` share ratio, two seeds | 0.918 | 0.890 | 0.880 |

## Wrong guesses

- That express treatment would hurry the return. It was the worst factor, probably because express data has no window and the
  first routes all lead to the same few links.
- That looped data could simply become express. Small p99 on `steady` rose from 0.6 to 1.7 s.
- That the shorter isolation would raise the score by itself. It did not (0.69 against 0.71).

## What remains

The reporting seeds of `cut_off_region` scored 0.845, 0.837 and 0.859 at 5d87b50; seed 12 fell to 0.788 at 6129de9. They are milder than
the tuning seeds. Six of those scored 0.78, 0.86,
0.58, 0.75, 0.83 and 0.61 shortly before the last changes. On seed 8 the loss is at the cut: the fleet root is in the region, so
fractions follow after 2.5 s, and 1.3 MB that had entered the region waits for the repair margin.

After the reporting runs I tried eight more variants on seeds 1 to 3, and changed no constant.
[share-dynamics.md](share-dynamics.md) continues from here.
