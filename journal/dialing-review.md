# Dialing when addresses change

A second reading of [the backhaul's dialing](backhaul.md#dialing) listed what can change under a running or restarting station. Each case then ran on real processes, the last two in network namespaces
(`test_backhaul_addresses.py`). The machine was shared, with load averages of 45 to 165 on 32 cores.

| Case | Before | Now |
| --- | --- | --- |
| A seed moves to another address, or two ground nodes exchange theirs | Works | |
| A seed's name resolves late | Works | |
| The seeds are removed, and the station restarts later | **No session, ever** | It dials its saved addresses |
| The only seed is revoked, and the station restarts | **No session, ever** | The same |
| The station was down during that revocation, and the seed has not heard of it either | **It stays with the revoked node** | It reaches another node, which tells it |
| A seed's name has two addresses, and the first is down | **No session** | It dials all |
| A NAT changes its address and port | A file takes 1.8 s | |
| The host of a station on a wildcard address gets a new address | **No session until a restart**, also with configured ports | The link returns |

## Saved addresses

"A ground node joins and leaves without an edit on any station" held only until the station's next restart, which could be months after its last seed was removed.

| Option | Assessment |
| --- | --- |
| A fault while no seed answers | Still needs the edit on each station |
| Ground nodes dial the stations | Fails behind NAT |
| **The station saves the addresses of its last 16 ground nodes** | Chosen. They only cause dialing, so an outdated or damaged file costs nothing |

**Wrong guess:** dialing them only while there is no session would suffice. A revoked or isolated seed that answers first lists no other node, so the station stopped dialing the healthy one. It now continues for 10 s.

## Names with several addresses

Only the resolver's first result was used, and its order need not change. Rotating with each lookup would interrupt a handshake that takes longer than the 2 s between two lookups. Dialing all at once gives two sessions with every dual-stack node.
So each round of 500 ms adds one address, until one has a session.

## A source address that the host has lost

A socket on a wildcard address replies from the address at which it was reached, and only a received packet changed that. Once the host lacked the address, every send failed, so nothing was received again. This concerned each UDP port of each role.
Clearing the address without a session would break the handshakes of a host with two addresses. Such a send is now repeated without it, and the peer's reply sets the new one.

## Healthy ground nodes behind a full uplink

A station with a shaper of 200 Mbit/s before four equal ground nodes reported one to three of them as much slower than the others, in 4 of 7 real runs. A trace showed that these nodes had the *highest* rates. Two nodes with long streams
share the uplink equally and queue for 0.4 to 3 s, while the others carry little and do not queue. Only a node with over half of the uplink had been excused.

Now a node is also excused if all nodes together use over half of the uplink, it has three quarters of the highest rate, and it neither withholds credit nor has a queue of its own.

| | Before | After |
| --- | --- | --- |
| Simulated seeds with a wrong fault, of 40 | 9 | 0 |
| Real runs with one, without added load | 2 of 3 | 0 of 2 |
| Efficiency of `fleet_slow_receiver` and `fleet_slow_node`, seeds 11 and 12 | .945, .946; .948, .948 | The same |

## A shaper's short queue on a busy host

Beside TCP and a shaper, the backhaul had sometimes used well below the shaped rate, with old builds too. Five runs passed at load averages of 50 to 150. With the six nodes and six busy loops on two cores, it recurs:

| | The station's thread waits for a core | Utilization with a queue of 64 kB; 500 kB |
| --- | --- | --- |
| No busy loops | 3 to 5% of the time | 0.99; 0.94 |
| Busy loops | 60 to 71% | 0.59; 0.69 |
| The same, and only the station at nice -20 | 11 to 22% | 0.98; 0.98 |

So the cause is the station's wait for a core. The two queues last 2.6 and 20 ms, and the station cannot make up for a longer pause without overflowing them. Nothing was changed.

## Joining and leaving, again

The slowest time from acceptance to receipt, in three runs with two downlinks of 200 Mbit/s at 0.6 of their rate, two ground nodes, and load averages of 45 to 90. Nothing was sent again before the kill.

| Files | Steady | A third node joins | The seed stops | A node is killed |
| --- | --- | --- | --- | --- |
| 12 MB | 0.35, 0.33, 0.33 s | 0.38, 0.40, 0.33 s | 0.35, 0.32, 0.35 s | 1.3, 3.6, 2.7 s |
| 80 MB, striped | 1.68, 1.67, 1.75 s | 1.71, 1.71, 1.76 s | 1.68, 1.68, 1.72 s | 4.9, 1.7, 1.7 s |

## What remains

1. A ground node without `[backhaul]` derives its address once, so a new address of its host ends its links with the other ground nodes until a restart. `BackhaulDialer` would have to replace its socket.
2. A configured port's `peer` still uses only the first address of its name.
3. A store with slow syncs that all new files avoid raises no fault, because `slow store N` needs segments that wait. `StoreSelector` has the latencies for one.
4. A new station whose seeds are all gone has no fault, only links that are down.
5. `test_ground_nodes_with_only_configured_ports_find_each_other_and_pass_data_on` once found 1,536 repair symbols at a load average over 100. Fourteen further runs, six of them beside busy loops, found none.
