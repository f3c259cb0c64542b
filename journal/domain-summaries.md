# Keeping link state within its domain: measured, not built

## Problem

Each summary lists its domain's satellites with their links, queues and flows, and crosses the whole fleet. The requirement is that
link state stays within a domain, and a satellite's control traffic grows with the fleet.

## Where the bytes go

Control bytes that one satellite sends, in kB/s, counted by field as each message is encoded. One run each of seed 1 at scale 0.02,
from second 5 to 25. The counters are in `experiments/split-merge-options.patch` (`BYTES=1`).

| Part | `quarter_saturated`: 150 satellites, 5 domains | `saturated`: 600 satellites, 10 domains |
| --- | ---: | ---: |
| Summaries: flows | 10.3 | 27.2 |
| Summaries: satellite IDs, queues, timing and usage | 4.5 | 12.9 |
| Summaries: accounts | 2.7 | 6.1 |
| Summaries: **links** | **0.6** | **2.4** |
| Announcements without their summaries | 2.1 | 3.8 |
| Allocations | 2.7 | 4.7 |
| Reports | 1.6 | 2.4 |
| Everything, with routes and framing | 25.0 | 60.4 |

**Wrong guess:** that the links are the cost. A summary has only changes, and links seldom change, so they are 4% of the bytes. Flows
and queues change in every round. Hiding the links alone meets the requirement and saves almost nothing.

## Designs

None was built, so the savings are estimates from the table and from `saturated` at second 10. Of its 1,131 crosslinks, 276 join two
domains, and 552 of the 600 satellites have such a link. The files over 50 MB that have arrived by then form 871 flows, and 239 pairs of a
domain and a tenant.

| Design | A summary holds | Estimated kB/s at 600 | What it loses |
| --- | --- | ---: | --- |
| Today | Every link, queue and flow | 60 | Nothing: shares are exact after one exchange |
| An equivalent graph of the border satellites | The cuts between them, and the demand behind each | 55 or more | No satellite disappears when 92% are on a border, and exact cuts between k terminals need more edges than the domain has |
| One vertex for each domain | Capacity to each neighboring domain and to the ground; demand by tenant | About 25 | Cuts inside a domain, and a domain that is itself split. Both sides of a border must also agree on which of its links carry the rate, which takes a second exchange |
| The same, with one vertex for each level of the domain's last solution | As above, for each group of satellites behind one cut | About 30 | A new cut is seen one round later; the second exchange remains |
| Prices at the borders | A price for each border link | About 3 | Convergence takes many rounds ([border-coupling.md](border-coupling.md)) |

## Decision

The summaries stay as they are, and the requirement is **not met**. The design with one vertex for each level is the candidate. Its second
exchange adds a crossing of the fleet to each round, and the delay of a round is what still fails promise 4
([splits-and-merges.md](splits-and-merges.md)). It should follow a start of new flows that needs no round.
