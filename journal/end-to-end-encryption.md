# Encryption from the satellite to the ground

**Not in the product yet.** [`experiments/end-to-end-encryption.patch`](../experiments/README.md) works on real nodes that have a catalog. It lacks the parts under [What remains](#what-remains), and a review.

## Problem

Each link is encrypted, but every relay and all 40 rented stations see the imagery. The requirements:

1. The spool stays plaintext. No loss of a key or a ground node makes a spooled file undeliverable.
2. No pair of key and nonce repeats after a restart, a restore or a damaged read. Packet headers stay encrypted, and plaintext never leaves with authentication alone.
3. The ground's key rotates by itself, and old ones are erased. A satellite that returns after a month still sends, also to a receive-only station. Nobody copies keys to a new ground node.
4. It is on in a new fleet, and turns itself on in an upgraded one.

## Whose key

A source does not know which ground node will get a stream, and a small file must need no round trip.

| Option | Verdict |
| --- | --- |
| Encrypt into the spool, as the design study proposed | A lost ground key loses files |
| Wrap a key for each ground node's certificate | 1.7 kB in each stream for 32 nodes, and a stolen certificate key opens all recorded traffic |
| A ground node asks the source for the key | Needs no shared state, but adds a round trip to each first stream of 600 x 32 pairs, and fails without a return path |
| Ground nodes pass a shared key to each other through the stations | Needs a second, ephemeral key for each node and an election. With only one kind of key, each stolen key opens all others in turn |
| **A shared key in the catalog** | Chosen. Every ground node has that access, and the stores beside it hold the plaintext anyway |

One row of `documents` has two tiers of three X25519 keys: the next, the announced and the previous one. Any ground node rotates a tier by a conditional update. The next key exists a period early, so all nodes have it when it is announced.

| Tier | Period | Used | A stolen row opens |
| --- | --- | --- | --- |
| Daily | 24 h | Until 36 h after its announcement | The streams of at most the last 2 days and the next 2 |
| Reserve | 40 days | By a satellite that has learned no newer daily key. It works for at least 40 days | Only such satellites' streams, of at most 80 days in each direction |

A ground node signs the two public keys, and every node stores and forwards the highest version. That version counts publications, and is no time or row number: a node that finds other keys in the fleet than in a fresh read
of the catalog publishes the next version. A restored, emptied or damaged catalog therefore heals itself. The ground rejects a stream with an unknown key as corrupt, and its source sends it again with the newest one.
A fast clock can at most double the rate of rotation, and a revoked signer's version no longer counts.

## The stream

A source makes one ephemeral key for each ground key and each start, and keeps it only in memory. DHKEM(X25519, HKDF-SHA256) of RFC 9180 gives a secret, and HKDF a header key and a content key.
A counter numbers the streams. So a stream costs no public-key operation, and nothing on a disk can repeat a nonce.

- AES-256-GCM seals the header, in an envelope of 62 bytes. That hides the tenant and the names, and authenticates the hashes. The longest header then needs an MTU of 604.
- AES-256-CTR encrypts the manifest and the contents by position, because a repair reads any generation again. The SHA-256 in the sealed header rejects any change. A tag for each generation would add nothing.
- **A damaged read** would give two ciphertexts of one position. The source remembers a CRC-64 of each generation, and sends zeros if a later read differs. The segment then fails its hash, as it did before, and restarts under a new number.
- The function that encrypts a batch is the only one that marks it as [ciphertext](ciphertext-packets.md). Relays and stations of 0.3.0 carry such streams, so only the ground nodes and the path of the keys must be upgraded.

## Results

- `test_stream_encryption.py` finds no plaintext in the memory of a relay or a station, and finds it without the keys. It also covers lost keys, a rotation, an added ground node and a station's rollback.
  `encryption_test.cpp` covers the traffic, changed bytes, restarts, spilled segments and damaged reads. The key agreement matches the RFC's vector.
- In two runs of `chain_rates.py` on a shared machine, with a fixed key, the source took 1.40 and 1.31 CPU s/GB instead of 1.11 and 1.12, and the ground 2.87 and 2.85 instead of 2.56 and 2.70.
- With encryption forced on, the existing transfer tests pass, except `RestartAt90PercentResendsUnder15Percent`. A restarted source has new keys, so it sends its unstored segments from their start.

## What remains

1. **Decide about restarts.** Accept the repetition of open segments, and skip their useless probes, or derive each generation's nonce from its plaintext (SIV). That is also safe against damaged reads,
   but needs a secret on the satellite's disk, 16 bytes in each generation, and AES-GCM-SIV, which OpenSSL 3.0 lacks.
2. **A satellite that has never had keys sends with the links' encryption only,** so a station can delay the start by withholding them, and a damaged key file repeats that. A new fleet must wait for its keys:
   let `keys init` mark the CA file. A satellite that starts with only receive-only stations then needs the signed keys at its installation. Refuse an MTU below 604 in such a fleet.
3. Keep the row from anyone who may read the catalog but not every tenant's files. Erasure does not reach backups, SQLite's free pages or PostgreSQL's dead rows and log. Wipe the ring's temporary copies.
4. Replace all keys when a ground node is revoked. A signed version of 2^64-1 blocks rotation until that revocation.
5. Report each node's keys in `fleet status`, count streams with an unknown key apart from corrupt ones, and raise a fault while the ring cannot be read.
6. Fuzz the envelope and the key update, test a month without an uplink in the simulator, have the key handling reviewed, and describe it in `docs/security.md`.
   An eavesdropper on two links can match equal symbols, and sees the envelope's ephemeral key and counter.
