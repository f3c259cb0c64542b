# Operating a fleet: a new user's trial, and 600 satellites

## The trial

From the unpacked packages and the manual: four satellites, two stations and two ground nodes from one inventory, with one of four links
blackholed for 5 s of every 7 s. Through the ground nodes alone I ordered and followed files, changed a priority, cancelled a file of a satellite
that was cut off, uploaded to all, rotated a key, added a tenant with a MinIO bucket and a webhook, and billed it. The `deliver` unit's command and
environment ran by hand, not under systemd.

| Stumble | Fix |
| --- | --- |
| `fleet priority` said that no satellite had a file that `status` had just shown. A search was sent once, and probably met a failed link | A search for an ID repeats every 400 ms |
| A product that telemetry omits could not be listed, or commanded without `--node` | Both ask the satellites, which takes 1.5 s |
| The manual did not say how to see a product's status | It does |
| A refused `fleet send` did not name the allowed directories, which nobody can look up on board | It does |
| `usage` with `--since` after `--until` printed an empty bill | An error |

I also wrote an inventory, three plan formats, a node table, a station list, an AWS profile and a webhook secret in 277 ways that people and
spreadsheets save them. One was misread: a "Total" row became a station. It is now refused, and a typographic minus sign is accepted.
For `links.csv`, only the counts of links and nodes were compared.

## 600 satellites

**Question.** Is telemetry at most 5 s old, does a command return within 2 s, and a query within 0.2 s, with 643 real processes?

Telemetry gets 0.1% of a link, so a scaled run also scales its budget, but not its size. No affordable run has both the real link rates and the
real load, so `measure_operations.py` ran once with each. Seed 45, 8-core virtual machines, single runs; each cell is the median and the maximum in seconds.

| Run | Hosts | Gbit/s | Age | Slower command | `fleet` queries | `status FILE` | `usage` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Real rates, `steady` with a fiftieth of its bytes | 8, placed | about 0.3 | 1.0, 4.0 | 0.17, 0.61 | 0.04, 0.10 | 0.03, 0.05 | 0.09, 0.17 |
| `saturated` at scale 0.05 | 8, placed | 1.2 | 1.7, 5.7 | 0.47, 1.3 | 0.11, 0.21 | 0.09, 0.73 | 0.24, 0.42 |
| The same, with the backhaul between hosts | 8 | 0.43 | 8.6, 48 | 0.80, 3.7 | 0.05, 0.07 | 0.46, 1.6 | 0.09, 0.13 |
| Before these changes: `saturated` at scale 0.02 | 4 | 0.7 | 2.7, 14 | 0.59, 2.5 | 0.05, 0.10 | 0.38, 0.49 | 0.36, 0.80 |
| Before: real rates, `saturated` with a fiftieth of its bytes, load average 32 | 4 | 1.6 | 1.1, 10 | 0.23, 1.2 | 0.05, 0.47 | 0.05, 0.64 | 0.50, 6.6 |

"Placed" puts the stations and ground nodes on the first host. In the second run, 29 of 18,600 ages exceeded 5 s. In the third, the hosts' network
limited the backhaul; my explanation is that the budget followed its measured capacity. `status FILE` needs a round trip through the mesh
whenever no list of the last 5 s has the file, and 1.6 s if its satellite is cut off and the ledger has no outcome. Two further runs gave no
figures: I stopped one too early, and one timed out behind the limited backhaul.

## Ten times the usual size

`measure_features.py`, once, on one such machine:

| Feature | Time |
| --- | --- |
| An inventory of 6,403 nodes | 4.2 s |
| An upload of 100 MB | 3.3 s |
| `fleet send` of a product of 1,000 files | 1.2 s |
| `fleet priority` of that product, unlisted among 17,000 files | 2.6 s |
| Delivery of 17,000 files to a directory and a webhook | 85 s, or 17 times the fleet's rate |
| `usage` of 300 tenants | 0.05 s |

## Deliveries under faults

`audit_deliveries.py` killed the satellite, the station, both ground nodes, MinIO, both deliver processes and both webhooks three times in each of
30 fleets. Its checks found no violation in 5,457 files. In two further runs one tenant's bucket hung throughout, while a relay and a ground node failed.
The other tenants' webhooks came at most 0.77 s after the release, and the lowest share ratios were 0.93 and 0.83.
