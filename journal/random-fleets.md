# Testing allocation on random fleets

## Problem

The price control held promise 4 on the scenarios that it was tuned on, and failed on a dozen hand-made neighbours of
them. A replacement could fail in the same way, so the test came first. docs/testbed.md describes it.

## The score

The old score failed a perfect protocol on a sliver of a contact, and its mean capacities formed paths that never
existed. The corrected one splits each second at its transitions. It agreed with the independent reference scorer, to its three
decimal places and in the number of windows, on 7 hand-made cases and on all 268 random fleets that were compared.

Splitting multiplies the solver's work by the transitions in a second. Its bisection therefore sums a flow once as soon as
the flow's demand limits it in all or none of the remaining range. That gain was not measured alone.

## How to keep fleets passable

| Option | Verdict |
| --- | --- |
| Limit each parameter by a formula | Kept for what is local: control traffic, fades, buffers and file headers. It cannot see 50 tenants behind one hidden bottleneck, or two cut-offs that leave a sliver, unless the limits make every fleet easy |
| Excuse windows after the run | Rejected without a trial. A bad run could excuse itself, and the score would differ from the published one |
| Score an ideal protocol first, and draw again if it fails | Chosen. It also defines a standing backlog from the scenario alone. 492 draws were rejected for 1,000 fleets, and 900 of those have a standing backlog |

The properties are false as first stated. One more link can connect a competitor, a higher priority delays the tenant's
other files, and under churn a file that is a moment late waits for a whole outage. So they compare probe files on
static links.

## The limits of a random fleet

These keep the costs that the ideal protocol omits small. A *setup time* is three path delays.

| Limit | Derivation |
| --- | --- |
| A link carries at least 85 packets a second | Feedback of 64 bytes every 50 ms then takes 1% of it |
| A crosslink has at least 12.8 kbit/s for each satellite of the fleet | Demand and link state of 16 bytes a second for each satellite then take 1% of it |
| An uplink has at least 0.25 Mbit/s, and 0.5% of its downlink | That carries 64 bytes of feedback for every ninth packet |
| A tenant's files average at least 32 kB | A name, a hash and the header of a short last packet take about 200 bytes, or 0.6% |
| Loss times the mean fade is at most 2 ms | The fraction lost in 60 s then has a standard deviation of sqrt(2 x 2 ms / 60 s), or 0.8% |
| A link that re-pairs lasts at least 25 setup times, and 50 on average | Starting to use it takes one path delay and one handshake, about 1% of its life |
| A relay buffer holds four round trips at the relayed rate, and at least 4 MiB | A relay keeps each packet for one round trip, and offers credit for one more. A loss doubles both |
| A chain or a ring has at most 50 satellites | Every path stays far below the limit of 200 hops |

A fleet of up to 64 satellites also compares two runs that differ in one detail. An idle tenant, scaled weights or one more byte
per file may change the share ratio by 0.05, and a tenant's bytes by 5% plus one second of its share. An extra link, urgent
priority or the extra byte may make six probe files take at most 1.5 times as long, plus 1 s.

## The price control on seeds 1 to 1,000

309 fleets pass. This is the protocol of commit 1402ec3, with infinitely fast storage.

| Failed / checked | Share | Efficiency |
| --- | --- | --- |
| All fleets | 642 / 1,000 | 327 / 900 |
| 2-9 satellites | 202 / 373 | 60 / 335 |
| 10-99 satellites | 393 / 567 | 234 / 512 |
| 100-600 satellites | 47 / 60 | 33 / 53 |
| Static links | 169 / 264 | 76 / 246 |
| One domain | 166 / 300 | 70 / 273 |
| More than 30 tenants | 212 / 237 | 60 / 203 |
| Slow downlinks | 186 / 243 | 136 / 218 |
| A slow backhaul | 98 / 131 | 52 / 123 |

The median share ratio is 0.60. In 128 fleets a tenant gets nothing for a whole window, for example on the static grid of seed 452.
The median efficiency is 0.934, the tenth percentile 0.63 and the first 0.21. No fleet violates another promise.

| Property | Failed / checked |
| --- | --- |
| An idle tenant | 38 / 166 |
| Scaled weights | 38 / 161 |
| One more link | 36 / 168 |
| A higher priority | 1 / 174 |
| One more byte | 35 / 178 |

## Wrong guesses

- **That churn and domains cause the failures.** Static fleets fail the share check exactly as often as all fleets, and
  those with one domain nearly so. The number of tenants predicts it best.
- **That packets set the cost.** A fleet of 600 satellites with 1 Mbit/s downlinks took 66 CPU seconds, against 1.7 for
  a fleet of under ten. With a quarter of the fleets above 100 satellites the mean was about 10 s. With 7% it is 6.6 s, so 1,000
  fleets take 6,555 CPU seconds.
- **That independent simulations scale with the cores.** 32 threads used 6 cores, because SQLite's memory statistics take
  one mutex for every allocation. Without them, 20 threads used 19.

## Behavior in detail

- `crossflow simulate-fleets --count 1000` generates a fleet and workload from each seed, and simulates it without payload.
  Fleets have 2 to 600 satellites, up to 40 domains, 300 tenants, 25% loss and 140 ms a link, with hidden bottlenecks and
  partitions. Most values are log-uniform. Slow fleets poll every 10 ms, which lowers their shares; `--poll-interval-ms 1` gives a real node's default.
- The product must keep all five promises, and reach an efficiency of 0.90 if the demand fills the links. So that a failure is
  the product's fault, a fleet is redrawn unless the ideal protocol reaches a share ratio of 0.87 and, where efficiency
  counts, 0.94. [The journal](random-fleets.md#the-limits-of-a-random-fleet) derives the fleets' limits, and lists the paired runs that small fleets compare.
