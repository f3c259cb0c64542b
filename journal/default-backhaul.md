# One backhaul design for every fleet

[The backhaul's entry](backhaul.md) left links between ground nodes optional, beside the older relay through stations. Three things kept them from being the default: a bypass took twice as long with them,
a store that was slow for all nodes caused bypasses, and a fleet of 0.3.0 has no addresses for such links. All figures are simulated unless noted, and the machine was shared.

## Links without an edit

Two regions that share only a store took 63 to 67 s for ten files of 3 MB.

| Option | Assessment |
| --- | --- |
| Keep each stream within one region | Not built. A file could then use only that region's downlinks |
| Announce the addresses through the mesh | Not built. Older satellites pass no new message on, and the regions' satellites need not be connected |
| **Each ground node records its address in the catalog** | Chosen. All ground nodes share it, and a record only causes dialing |

The catalog alone failed a test: a node whose store is not mounted cannot read its SQLite catalog either, and needs its peers most. So stations also tell their ground nodes of each other.
Stations of 0.3.0 do not, so such a node passes nothing on until one of its stations is upgraded.

Both ends dial, so a node without `[backhaul]` still accepts no unknown sender. A wildcard becomes the host's address toward its first station. **A trap:** a port with a socket of its own receives
from any sender, on which a station behind NAT relies. Such a node therefore dials from a second socket. Dialed ports also took the indices that a reload needs for a new station's port, which now follows them.

With real processes and unchanged files, the ten files take up to 1 s, and 100 MB take 3 s, against 1 and 2 s when fully linked. With one region's store lost, they take 1 s.
`GroundRelay` and three known issues are gone. **The price:** if a firewall separates the ground nodes and a station lacks a path to one of them, the source repairs what is misplaced. No fault says so, because it would be permanent in fleets that need no links.

## A store that is slow for all

The first attempt had suppressed a bypass when the other nodes' writes were as slow. That needs their latencies, and they are idle when one node blocks the station. Now the node states that it withholds credit
for its store, and a bypass of such a node needs evidence that its writes are slower than the others'. Steering supplies that evidence, since it sends new streams elsewhere.

Cells are the last receipt in seconds, and the bytes sent again, for seeds 1 to 4 with three to six large files.

| | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| Syncs of 1.5 s on all nodes, without the statement | 70, 16% | 64, 14% | 89, 16% | 104, 18% |
| With it | 57, 0% | 53, 1.6% | 70, 1.7% | 79, 1.5% |
| One node writes 8 Mbit/s, and its segments wait there | 100, 0% | 64, 0% | 34, 0% | 38, 0% |
| It is bypassed after 8 s of slow writes with a backlog | 30, 19% | 32, 10% | 34, 2% | 46, 22% |
| And the verdict outlasts the others' work (chosen) | 30, 19% | 31, 5% | 34, 0% | 38, 0% |

The remaining 1.6% is one segment, which was not traced. Old latencies of idle nodes are no reference: a store that has since become slow would blame whichever node writes.

## A bypass that all nodes share

If the next node merely kept what a bypassing station sends, the other stations would still send the same streams to the slow node. So stations and peers report their bypasses, and every ground node applies one rule:
two stations, the only station, or a station and a peer *demote* a node. It then passes on its own addresses too. Peers alone demote nothing, since a slow link between regions would demote both.

**Wrong guess:** the second timeout was why links slowed a bypass. With demotion, six files beside a slow receiver still took 26 s, against 20 to 24 without links. A trace showed all of the station's links idle for 3.4 s, with credit and
with queues. The slow link's unconfirmed symbols held the send memory. A bypass now takes them back, which also helps fleets without links.

| Seeds 21 to 24 | Last receipt, s: one station | Three | Repair symbols: one | Three |
| --- | --- | --- | --- | --- |
| Chosen | 16.8 to 16.9 | 16.9 to 17.1 | 1,870 to 1,950 | 1,440 to 1,750 |
| With a bypass after 1.5 s if a peer's path is congested too (removed) | 16.8 to 16.9 | 16.9 to 17.1 | 1,490 to 1,720 | 1,440 to 1,610 |
| That, without the withdrawal | 25.4 to 26.2 | 17.0 to 17.1 | 1,940 to 2,290 | 1,540 to 1,680 |
| That, without demotion | 16.8 to 18.1 | 17.1 to 18.5 | 1,790 to 3,940 | 1,670 to 5,670 |

The fleets of `write_ground_scenarios.py`, at scale 0.2 with seeds 11 to 13, before and with links. Cells are efficiency; worst share; small-file p99 in seconds.

| | Before, without links | With links |
| --- | --- | --- |
| `fleet_slow_receiver` | .941, .944, .928; .93, .94, .90; 1.6, 3.0, 2.8 | .944, .945, .940; .94, .94, .93; 1.8, 3.9, 1.8 |
| `fleet_slow_node` | .947, .948, .946; .95, .94, .94; 1.4, 8.7, 1.7 | .946, .946, .945; .94, .93, .94; 1.4, 5.7, 1.9 |
| `fleet_slow_store` | .932, .948, .946; .90, .94, .94; 2.6, 2.5, 1.7 | .931, .949, .935; .90, .94, .92; 2.6, 2.5, 1.7 |

`full_size` with seed 21 at scale 0.02, one slow ground node and one cut off for 30 s, is unchanged: efficiency 0.950 and 0.950, worst share 0.910 and 0.914, last receipt 158.3 and 158.9 s.
The links cost its simulation up to 18% more CPU time.

With real processes, two stations and a file of 12 MB every 0.4 s, the slowest file of three runs took 0.58 s in the steady state, 0.69 s while a node joined, and 0.61 s while one left. Nothing was sent again.

## The sum of the paths

Packet pairs cannot tell eight paths of 20 Mbit/s from one uplink of 20. Offering a quarter more at all times would keep a shared uplink's queue full. So a station that delivers its estimate offers that for one second,
keeps what arrives, and after a failure waits for 4 s to 2 minutes. It never exceeds `rate_mbps`, and the shared congestion window still applies.
Twelve files over a downlink of 60 Mbit/s took 44 s instead of 128, where the downlink needs 42. One unstriped file still takes 128 s, because all its segments have one owner.

## A common policer

An idle link cannot know whether another link's policer is its own. Sharing the limit at once would hold a station at one bad path's rate, with no queue to steer by. So an idle link sends a train of packets while another is policed.
If most are lost, the two share one limit, and both leave it together. The estimates behind a common policer of 0.5 Mbit/s now agree, and an idle link beside a policed one keeps its rate. This was not tried with real processes.

## Where the backhauls lose their packets

On 128 machines they lost 6.8%, while "the real network" lost 1.6%. **That comparison was wrong:** the second figure averages over all packets, most of which stay in the mesh. The final counters of run 4 show no drop in an emulated queue,
and for each of the 32 ground nodes the stations' loss equals the real loss into its host to three digits, from 0.7 to 13.9%. Run 1 shows the same.

Those packets waited 6 to 20 ms on average before the kernel stamped their arrival, and the nodes' longest pause, 0.27 s, is about 20 MB for a socket of 25. So the tunnels of the ground hosts, which the stores' traffic shares, are the likely place.
The time table now has the loss into the ground nodes and their sockets' drops, which decides that.

A small file's median of 0.24 s from its last byte to its receipt is the same in the first two seconds as later, so opening the stores' sessions ahead would gain nothing. The minimum is 0.06 s. The rest is probably TCP to the stores
through the same tunnels. Nothing was changed.

## Behavior in detail

These rules hold in 0.4.0. The manual has only their summary.

**Bypasses.** A station bypasses a node whose data waits for seconds, unless it
waits for a store that is as slow for the others. It bypasses few nodes at a time, and a node that a quarter of the stations bypass owns nothing for a while.

- A station or a ground node dials the seeds from its top-level `listen`, and then every ground node that those know. A ground node accepts each sender with a certificate
  of the fleet, also behind NAT. A station without a session also dials its last 16 ground nodes, even after a restart. The new ports follow the configured ones, and an unused one shows as down.
- Ground nodes pass each other the data that a station cannot send directly, so allow UDP between them. Without this section they find each other through the catalog,
  on the address of their first port. If that port has a socket of its own, they use a random UDP port beside it.
- `peer`: required: UDP address that the port sends to. A host name is looked up again every 4 s while the port has no session.
- `backhaul_rate_mbps`, `backhaul_seeds`: The rate and the seeds, by name, of [`[backhaul]`](configuration.md#backhaul). Without seeds, each station gets a port for each ground node, as 0.3.0 needs.
- List terminals that re-pair as `ports` in the defaults or settings. They get the first port numbers, followed by the node's
  links and then its backhaul. A comment in each generated file gives the numbers.
- A new ground node gets data after 5 s. When you stop one, it first finishes its streams, for up to 20 s or until a second signal.

## What remains

1. Read the sockets' drops of the next real run. If they are few, prefer the stores with the lowest latency for small files in `StoreSelector::choose_store`, and measure that on real machines.
2. Dialing runs only in the daemon, so scenarios have fixed backhaul ports, and the simulator cannot inject a rebinding or a wrong address. `GroundDirectory` and `Membership` perform no I/O.
   The emulated network would need ports that are added at run time.
3. Stripe a file while its station's paths are slower than their sum, so that one file below 1 GB uses several.
4. In two regions, a small file that is unconfirmed after 300 ms leaves the other region's node, whose weight is 0, although that node is not slow.
5. A removed ground node shows as a link that is down for up to 70 minutes, and a station with dialed ports needs a restart for a new antenna.
6. Repeat two trials with real processes on an idle machine. At load averages of 60 to 360 on 32 cores, the builds before and after these changes both used only 0.3 to 0.9 of a shaper with a queue of 64 kB,
   although each reached 0.99 in a quieter run. Both also reported healthy ground nodes as slow beside a slow one. The new build then had 29 and 31 receipts a second of 40, and the old one 32 and 36.
7. Telemetry assumes that the ground nodes of a region have the same peers. The operations router should use the peers' reports, which would replace its relay through stations.
