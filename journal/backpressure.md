# A strong baseline: backpressure with fair queueing

## Problem

`ecmp` uses only the nearest stations and has no fair queue, so beating it says little. The honest rival of a control
plane is what neighbours can do alone: backpressure, which is throughput-optimal with unbounded queues, and weighted
fair queueing on each link.

## Design

Each satellite has one queue for each tenant, and reports the lengths to its neighbours every 10 ms. A tenant's data may
use a link if its *pressure* exceeds one *step*. The pressure is A x the difference of the tenant's queues, plus B x the
difference of all queues, plus one step for each hop saved. Start-time fair queueing selects among those tenants. A source
fills its tenant's queue to the *admission limit*: a part of the relay buffer, divided by one more than the active tenants.

It uses fleet-wide weights only: no minimum rates, no domain terms, and no priority beyond a satellite's own order.

## Attempts

All runs have 600 satellites at scale 0.02, without payload, on seed 1, and each is a single run. They predate
cut-through relays, and carried the tenant class in another header field.

First `saturated` for 12 or 20 s, scored on the second half. The share is that of the worst backlogged tenant.

| Attempt | Efficiency | Share | Hops |
| --- | --- | --- | --- |
| Textbook: A = 1, B = 0, steps of 4 symbols, batches of 16, half of the buffer | 0.954 | 0.34 | 53 |
| A hop bias of 0.5 or 2 steps; steps of 1; half of the data in flight counted | 0.953 | 0.31-0.34 | 52-54 |
| 0.25, 1 or 2 times the buffer | 0.953 | 0.41, 0.16, 0.15 | 57, 49, 35 |
| Steps and batches of 8; of 16 | 0.950; 0.949 | 0.35; 0.16 | 17; 9.4 |
| Of 16, with a hop bias of 0.25 | 0.948 | 0.26 | 12.2 |
| Of 16, without the link's window | 0.949 | 0.17 | 9.5 |
| Also, no data to a queue at its admission limit (kept from here on) | 0.949 | 0.25 | 9.1 |
| A = 0, and B = 0.25, 0.5 or 1 | 0.949-0.951 | 0.10, 0.17, 0.26 | 5.2, 6.9, 10.2 |
| A = 0, B = 0.5, a tenth of the buffer, without that limit | 0.892 | 0.16 | 4.4 |

Then the candidates for 60 s. Cells are efficiency / share ratio / hops.

| Candidate | `saturated` | `nominal` | `huge_files` | `narrow_mesh` |
| --- | --- | --- | --- | --- |
| A = 1, B = 0, steps of 8 | 0.947 / 0.43 / 11.8 | 0.945 / 0.70 / 14.1 | 0.877 / 0.77 / 12.5 | 0.856 / 0.43 / 8.5 |
| A = 0, B = 0.5 | 0.949 / 0.17 / 7.1 | 0.944 / 0.15 / 8.0 | 0.846 / 0.77 / 7.6 | 0.889 / 0.28 / 6.1 |
| The same, and a step is 2% of the admission limit, not 5% | 0.949 / 0.18 / 6.8 | 0.945 / 0.13 / 7.0 | 0.892 / 0.88 / 7.6 | 0.893 / 0.29 / 6.1 |
| A = 0.5, B = 0.25 | 0.947 / 0.39 / 9.5 | 0.945 / 0.61 / 12.3 | 0.916 / 0.90 / 11.7 | 0.888 / 0.45 / 7.2 |
| **The same with 2% (chosen)** | 0.947 / 0.38 / 9.0 | 0.946 / 0.63 / 10.5 | 0.921 / 0.91 / 9.4 | 0.889 / 0.44 / 7.2 |

On the unseen seed 21, with cut-through relays and the final code, `saturated` gives 0.918 / 0.33 / 6.7. Whether the seed
or the relays cost the 0.03 was not determined, so the constants may deserve another round.

## What this shows

- **Most of the goodput needs no control plane.** Backpressure reaches 0.89-0.95, and the prices 0.93-0.95 on other seeds
  of these scenarios. What a control plane buys is fairness and latency: the chosen baseline's median small file takes
  10 s on `saturated` and 1 s on `nominal`.
- **Fair queues on each link do not give fair totals.** The likely cause is that a tenant's queue of about 50 symbols
  holds a gradient over only three hops, so a tenant on few satellites cannot reach distant stations. Longer queues made
  it worse, probably because they exhaust the credit that all tenants share. Neither cause was isolated, and larger relay
  buffers were not tried.
- **Wrong guess:** that a small step is harmless. A batch that is larger than the step reverses the difference that moved
  it, so data made 53 hops. Efficiency did not show it, because the crosslinks had room.
