# The wire format, version 2

This is the reference for `src/base/wire`. [The manual](../docs/link-protocol.md) explains the protocol, and [Link feedback and framing](link-feedback.md) has the reasons.

## Packets

Fixed-size integers are little-endian. A symbol has the MTU minus 92 bytes, rounded down to a multiple of 64. A data packet is
64 bytes longer.

| First byte | Type | Rest of the datagram |
| --- | --- | --- |
| `0x20` | Discovery | `XFLW`, the 16-bit MTU and its complement |
| `0x21`, `0x22` | Handshake: initiator, responder | 64-bit attempt ID, a fragment, the MTU and its complement |
| `0x23`, `0x24` | Data, control | 32-bit packet number, ciphertext, 16-byte tag |
| `0x25` | Key offer to a receive-only station | 64-bit UTC nanoseconds, 65-byte ephemeral key, certificate, tag |
| `0x26` | Beacon to a receive-only station | The satellite's 32-bit port and ID |
| `0x27` | Data that its source has encrypted, with feature 8 | 32-bit packet number, encrypted header, 16-byte tag, the unchanged symbol |
| `0x2e`, `0x2f` | A ground node's challenge to an unknown sender of a discovery packet, and the answer | A 64-bit cookie, which proves that the sender receives at its address |

Each direction has its own AES-256-GCM key. The first five bytes are associated data, the packet number selects the nonce, and
a repeated number is rejected. In type `0x27`, the symbol is the associated data, and the nonce has bit 63 set.
After 2^25 packets, both ends derive the next key as QUIC does (RFC 9001).

## Data packets

| Offset | Bytes | Field |
| --- | --- | --- |
| 0 | 8 | Stream ID |
| 8 | 8 | Row mask: the symbols that the handoff holds or combines |
| 16 | 4 | Destination: a hashing key or a ground node's ID |
| 20 | 3 | Handoff ID |
| 23 | 1 | Index of the symbol or mixture in the handoff |
| 24 | 2 | Generation index in 13 bits. With flag 32, the rest is the handoff's size minus 1. Otherwise, with feature 4, bit 13 marks a mixture of only the rows in the mask |
| 26 | 2 | Seed of the source's repair mixtures, or 0 |
| 28 | 2 | Signed milliseconds until the deadline |
| 30 | 1 | Generation size |
| 31 | 1 | Hop count |
| 32 | 1 | Path label: 0, or 1 plus the receiver's route slot; 64 redundant, 128 urgent. Without flag 2, 1 to 16 is a start route's label plus 1 |
| 33 | 1 | Flags: 1 destination is a node, 2 express, 4 mixed by this sender, 8 end of a round, 16 sent with its predecessor, 32 handoff of mixtures, 64 never repaired, 128 reports need masks |
| 34 | 1 | With flag 4 or 32, the basis seed |
| 35 | 8 | With flag 4 or 32, the coefficients. Otherwise the 16-bit count of omitted trailing zeros |
| 43 | | The symbol |

Arithmetic is in GF(2^8) with the polynomial 0x11D. `src/base/coding` defines the coefficients of a seed.

## Control packets

A control packet carries feedback and message fragments. `src/base/wire/control_packet.cpp` defines the order of their fields.
Feedback is sent at most every 5 ms, and less often on a narrow uplink. The four channels are control, ground, fleet and backhaul, and need no credit.

## States of a session

| State | Condition | Effect |
| --- | --- | --- |
| Usable | Feedback reports new packets | Handoffs start |
| Overdue | Five probes have no answer | Only a downlink still starts handoffs. Beside other links, it takes at most half of the node's send memory |
| Silent | Overdue for longer than recent fades of one direction explain, at most 8 s | No new handoffs |
| Stalled | Silent, and overdue for 1.5 s | Unconfirmed symbols take other links. A new *epoch* resets handoffs and credit |
| Failed | Silent for 30 s, overdue after the planned end, or a stalled backhaul | The session ends |
| Draining | The planned end is too near to finish a handoff | No new handoffs |

An idle link finds a failure within 1.5 s. After 30 s without data or rounds, a node enters *standby*, sends a keepalive every 2 s, and takes up to 4.5 s.
The event `link_down` marks the end of a session.
