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
