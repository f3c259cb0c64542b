# Receive-only stations

## Problem

A handshake and feedback need a reverse direction, so a downlink without one was unused.

## With a return path

A separate feedback protocol would have duplicated repair, credit and key handling. Tunnelling the station's datagrams
needs none of that. The satellite could have addressed the station by its planned name, but a beacon also finds an
unplanned link.

## Without one

| Source of the key | Assessment |
| --- | --- |
| A session from an earlier contact | There may have been none, and a restart loses it or risks a repeated nonce |
| A fleet-wide secret | One stolen node exposes every pass |
| CMS enveloped data with a signature | An estimated 770 bytes, more than the smallest MTU |
| HPKE's authenticated encapsulation (chosen) | 434 bytes. OpenSSL 3.0 has no HPKE, but its KEM is two ECDH calls and one HKDF call, checked against the vector of RFC 9180 |

Replay protection on disk would not survive a wiped station. A time window does, at the cost of 2 to 3 s after each start.

Relays forward handoffs of about 10 symbols, and three standard deviations of a small handoff cost far more than of a full
one. At 8 Mbit/s, a workload of 0.85 of a pass left 528 packets for the next contact. With batches merged in a queue of
500 ms, it leaves fewer than 40.

| `simulate --no-payload`, 100 Mbit/s, 5% loss, 70 s | Efficiency |
| --- | --- |
| Return path over a crosslink and a 250 kbit/s uplink | 0.954 |
| Return path over a 16 kbit/s uplink | 0.946 |
| None | 0.881 |
| None, for data from a neighbor | 0.862 |
| A return path from 20 s to 40 s only | 0.881 |

## Behavior in detail

These rules hold in 0.4.0. The manual has only their summary.

**Replays of key offers.** A station accepts an offer only near its own time, and only once. It refuses every offer that its previous process could have
accepted, so it receives nothing for 2 to 3 s after a start. Only a clock that steps back across a restart can admit a replay, and
replayed data is a duplicate that the ground discards. A station remembers the offers of 18 hours of passes, so both clocks may step back that far.

An offer replaces a two-way session whose feedback is overdue. It replaces another only if it comes from that session's satellite, is dated over 2 s
after the session's start, and the satellite has sent only open loop for 2 s.

**The return path.** The satellite sends a *tunnel request* toward the nearest uplink, and a ground node that both stations share passes it to the receive-only
station. That station's encrypted datagrams retrace the request's route, at up to 128 kbit/s.

- If a station with an uplink is reachable through the mesh, the satellite runs a normal session, whose feedback takes that *return path* at up to 128 kbit/s. Otherwise it
  sends *open loop*, without feedback, and collects its receipts later. From 4 s into the contact, it also does that if the return path is too narrow for feedback.
  A station of which that path has delivered nothing for 10 s counts as down, so give both stations a common ground node.
  If a new plan makes a running contact receive-only, its two-way session continues for as long as the uplink works.
- It has the station's certificate. `plan publish` sends it from the key directory; without a published plan, list it in the satellite's `keys.station_certificates`.
- The satellite sends at the planned rate from the planned start. It adds repair packets for the loss fraction `open_loop_loss` plus three
  standard deviations: 9 per 64 packets at the default of 0.05. The ground releases each file that arrives whole.
  At the next contact with an uplink, the satellite requests its receipts and sends only what is missing.
- The satellite cannot see a late acquisition, a fade, or loss above `open_loop_loss`. What they destroy is sent again
  after the next contact with an uplink. The ground keeps incomplete segments for 2 hours.
- Every second, the satellite makes a new key, and repeats a dated *key offer* for it. So no nonce repeats
  after a restart, and a station can join at any second.
- A station accepts an offer only near its own time, and only once, so it receives nothing for 2 to 3 s after a start.
  The ground discards replayed data as a duplicate ([details](receive-only-stations.md#behavior-in-detail)).
