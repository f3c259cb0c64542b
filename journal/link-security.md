# Link security

## Problem

Every packet must be encrypted and authenticated with 256-bit keys, on a relay that should reach 10 Gbit/s per core.
Links re-pair 5 to 10 times a second across the fleet, lose up to 10% of their packets and sometimes flip bits. The same
protocol code must run in a deterministic simulator.

## Packet cipher

CPU time to encrypt one packet. The second column was measured before the product existed. The third is
`crypto_benchmarks` on a machine that was running other jobs.

| Option | 1,400 bytes, study | 1,444 bytes, product |
| --- | --- | --- |
| AES-256-GCM, intel-ipsec-mb 1.3 | 168 ns | 246 ns |
| AES-256-GCM, OpenSSL 3.0 | 953 ns | 1,343 ns |
| AES-256-GCM, OpenSSL 3.5 (not in Debian 12) | 337 ns | |
| AES-256-GCM, libsodium | 1,600 ns | |
| ChaCha20-Poly1305, OpenSSL 3.0 | 1,441 ns | |

ipsec-mb alone gains 5.5x, but exists only for x86-64, so OpenSSL remains for flight computers. `CROSSFLOW_PORTABLE=1`
selects it on x86-64, to measure and test that path. A test compares the two at every size up to 1,500 bytes. ipsec-mb's
manager object is freed as soon as it has selected the three GCM functions, so a session holds only its key schedules.

## Handshake

| Option | Result |
| --- | --- |
| Noise | Debian has no C or C++ library, and we write no cryptography |
| TLS 1.3 | One round trip for the initiator, but it needs a reliable stream, and a fourth flight to tell the initiator that it was accepted |
| DTLS 1.2 with Ed25519 certificates | OpenSSL 3.0 rejects them |
| DTLS 1.2 with P-256 (chosen) | Two round trips, 1.4 kB, 1.8 ms of CPU for both ends |

OpenSSL's DTLS retransmission was rejected without a trial. It reads the system clock, starts at 1 s, and cannot tell a
flipped bit in a cleartext record from an attack. `FlightHandshake` instead fragments, checksums and repeats whole flights
from the caller's `now`, for 6 bytes a datagram. The simulator's credentials reuse that class, so they have the same
timing. With a 40 ms round trip and 10% each of loss, corruption and duplication, a test holds the mean under 300 ms.

## Signatures

A node uses one key for handshakes and receipts. The first design prefixed each signed message with a short label. That is
not enough: a DTLS 1.2 responder signs data whose first 32 bytes the unauthenticated initiator chooses, and a label fits
in them. The prefix is therefore 64 constant bytes and then the label, as in TLS 1.3.

Signing takes 39 us and verifying 100 us, with the signer's certificate cached. Revocation is checked after the cache.

## Certificates without expiry

With expiry, a satellite whose clock is wrong refuses every neighbor, including the one that could correct the clock. Short
lifetimes would also need a renewal protocol. We chose revocation alone. The cost is that a node with an empty disk accepts
a revoked key until it has met one other neighbor.

Issuing a certificate takes 0.67 ms, or 0.4 s for 643 nodes. Each then needs five syncs, which the emulator skips for its
temporary keys (`KeyDirectory::Durability::Unsynced`).

## Unequal MTU

Nodes with different symbol sizes completed a handshake and exchanged feedback, so the link was usable although it
rejected every data packet. Discovery and handshake packets now end with the sender's MTU. Discovery alone would not do,
because the peer behind a port can change before the handshake. The field is not authenticated: a forged value can cause
a log line, but cannot end a session. A message after the handshake would be authentic, but the link would come up and
go down again at each discovery. Symbol sizes are compared, because MTU 1500 and 1520 already worked together.

## Behavior in detail

- A port without a session sends discovery packets. Their receiver starts a mutually authenticated handshake. Unauthenticated
  packets cannot end a session: only a completed handshake replaces it, and only while its feedback is overdue.
- A path that delivers only short packets is an *MTU black hole*. Its link raises a fault, and carries no data until a probe of
  full size arrives. A station meanwhile uses its other ground nodes. Nodes with different symbol sizes log `mtu_mismatch` and get no session.
