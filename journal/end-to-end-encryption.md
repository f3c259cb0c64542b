# Encryption from the satellite to the ground

## Problem

Each link was encrypted, but every relay and all 40 rented stations saw the imagery. The requirements:

1. The spool stays plaintext. No loss of a key, the catalog or a ground node makes a spooled file undeliverable.
2. No keystream covers two plaintexts after a restart, a restore or a damaged read, and a restarted source still resumes its open segments.
3. The ground's key rotates by itself, and old ones are erased. A satellite that returns after a month still sends, also to a receive-only station. Nobody copies keys to a new ground node.
4. It is on in a new fleet, whatever a station withholds, and turns itself on in an upgraded one.

## The stream

A repair reads any generation again, so its ciphertext must depend only on the keys and the bytes. Costs are CPU s/GB in the cache of a shared EPYC guest, with OpenSSL 3.0.

| Option | Cost at the source | Verdict |
| --- | --- | --- |
| CTR under keys that exist only in memory, and a CRC of each generation against damaged reads. The first prototype, `experiments/end-to-end-encryption.patch` at e2576d3a | 0.15 and the CRC | A restart sends each open segment again, which fails `RestartAt90PercentResendsUnder15Percent` |
| CTR under a key from the segment's hash | 0.15 | A damaged read and its repair share a keystream. Verifying each read first needs 0.65 more and a whole segment in memory |
| New keys at each start; the ground re-encrypts what it holds | 0.15 | Needs a second protocol for partial generations and for the symbols in flight. Not built |
| AES-XTS | 0.15 | Needs no IV, but a damaged read shows which 16-byte blocks differ |
| AES-SIV of RFC 5297 | 1.7 at each end | Its CMAC is serial |
| AES-GCM-SIV | Not measured | OpenSSL 3.0 lacks it. libgcrypt has it, but needs a contiguous copy and a second cryptographic library in flight |
| **SIV from HMAC-SHA256, GMAC and CTR** | 0.24; 0.15 on the ground | Chosen at first. [The review](key-review.md) replaced it by AES-GCM-SIV |

That is the generic construction of Rogaway and Shrimpton. As in GCM-SIV, a universal hash shortens the input of the pseudorandom function: the HMAC covers the stream ID, the generation's index and a secret GMAC of each symbol.
**It is composed here from library calls, so it has no test vector of its own.** Each generation starts with its IV, which costs 0.018% at MTU 1500.

- An envelope of 54 bytes seals the header by the same construction, with the HMAC over the header itself. Its key comes from DHKEM(X25519, HKDF-SHA256) of RFC 9180, which matches the RFC's vector.
  At the smallest MTU it can span two symbols, so no MTU is refused.
- The ground does not check a generation's IV. The SHA-256 values in the sealed header reject any change, and it computes those anyway.
- A source has one ephemeral key for each pair of ground keys, so a stream costs no public-key operation. It stores that key, and a restart repeats the same streams. Losing it costs only the open segments.
- A stream of which nothing has left is opened again when the key changes. Otherwise a file that had waited for a month would use an erased key.
- The function that encrypts a batch is the only one that marks it as [ciphertext](ciphertext-packets.md).

The job interface of intel-ipsec-mb runs CTR at 0.066 s/GB with AVX-512, but at 0.17 with AVX2, and needs 200 kB for each thread. I left it.

## Whose key

A source does not know which ground node will get a stream, and a small file must need no round trip.

| Option | Verdict |
| --- | --- |
| Encrypt into the spool, as the design study proposed | A lost ground key loses files |
| Wrap a key for each ground node's certificate | 1.7 kB in each stream for 32 nodes, and a stolen certificate key opens all recorded traffic |
| A ground node asks the source for the key | A round trip for each first stream of 600 x 32 pairs, and it fails without a return path |
| A hash ratchet | A stolen key opens all later ones |
| Ground nodes pass keys over their links | Two of them may share only satellites, and concurrent rotations need an election |
| Private keys in the catalog, as in the prototype | Every reader, backup and log of the catalog has them |
| **Private keys on the ground nodes' disks; the catalog orders and carries them** | Chosen |

One signed row, the ring, lists the public keys of two tiers, [daily and reserve](../docs/security.md#end-to-end-encryption). A key exists a period before its announcement, so a rotation delays nothing. Any node changes the row by a conditional update.
A member lists a signed wrapping key. Whoever has a key that the member lacks adds a sealed copy, and the member replaces its wrapping key once it has opened one. Old rows are then useless. Each node reads 32 bytes of the row every 2 s.

| Event | Response |
| --- | --- |
| The row is lost, damaged, forged or older | Each node's own copy replaces it, and no key changes |
| No holder passes a key on within 5 s | It is replaced. The old one stays listed, in case its holder returns |
| A ground node that has held a key is revoked | The announced and the next keys are replaced. The old ones still decrypt |
| A stream has an unknown key | It waits for two reads of the ring, and is then rejected, so its source sends it again |
| A node has lacked the announced keys for 1 s | It ranks like one without a store |

A ground node signs the two announced keys, and every node stores and forwards the highest version. That version counts publications: a node that finds other keys in the fleet than in a fresh read of the ring publishes the next one.

**The first contact.** A new satellite cannot wait for keys, because it may have only receive-only stations, and must not send without. `keys init` therefore makes one permanent key, whose private half is in each ground node's key file.
It is the one exception to the short exposure, and a satellite that has learned other keys never returns to it. The prototype planned to make new satellites wait, which would have broken a procedure of the 0.3.0 manual.

**Upgrades.** Older relays carry ciphertext, and ground nodes upgrade together, so each satellite starts as soon as the keys reach it, without waiting for the whole fleet.

## What the tests found

- With the signer's ID as the version's tie-break, a ground node that had lost its disk repeated the fleet's version with other keys, and nothing was delivered any more. A hash of the keys now breaks ties.
- A node whose disk jobs took up to 20 s got its keys late. Its streams waited, so it reported no slow write, and 15% of the files were late instead of under 3%. Hence the last row above.
- An unknown key was first final only once the ring was quiet. With a rotation at each read, 21 of 100 fault seeds never finished.
- The ring's fuzzer found that a damaged signature of a member was never repaired, so two nodes replaced each other's keys forever.
- A period of 2 s failed one of 3,000 seeds, because a congested mesh delayed each header beyond its key's life. The trials now use 5 s, 10 s or a day.

With those periods, 4,000 new seeds lost no file and finished every transfer. In 965 of them a segment met an unknown key. Fifteen failed in the separate trial of tenant deliveries, which has no streams.
Five fuzz targets that cover the envelope, the ring and the announcements ran for 100 s each without a further finding; the slowest, with whole nodes, made only 404 executions.

## Results

32 ground nodes that start together on SQLite have the same keys within 1.5 s, after 65 writes of the ring.

Three alternating runs on a shared machine with a load of 40 to 70: 30 files of 50 MB from a spool through a station into MinIO, without loss. CPU s/GB.

| | Source | Station | Ground | Receipt of 10 kB over three hops of 5 ms: the first file; the median |
| --- | --- | --- | --- | --- |
| `disabled_features = ["encryption"]` | 1.30, 1.27, 1.29 | 0.98, 0.94, 0.99 | 2.23, 2.22, 2.21 | 99, 81, 89 ms; 47, 52, 46 ms |
| Default | 1.51, 1.62, 1.57 | 0.84, 0.88, 0.78 | 2.32, 2.29, 2.27 | 90, 95, 76 ms; 50, 46, 48 ms |

The ends pay 0.35 s/GB, and each hop between them saves 0.14. In that ground node, SHA-256 takes 31% of the samples, the kernel 33%, the cipher 12%, and the copy into libcurl's buffer 5%.
No pass over the bytes is left whose removal would gain a tenth, so the full-size run's higher cost must have another cause.

## What remains

1. The items of [the review](key-review.md#what-remains).
2. File queries and telemetry show tenants, file IDs and names to relays. `StreamSealer::seal_envelope()` could seal both, at 54 bytes each.
3. A CA of 0.3.0 has no installation key, so its satellites send without encryption after the loss of their state, until they meet the ground again.
4. A satellite that restarts after its keys have changed sends its open segments again. Keeping the previous ephemeral key for probes would avoid that.
5. Erasure replaces a file, and scrubs neither its old blocks nor the copies that Protocol Buffers make in memory.
6. The ring has about 700 bytes for each ground node, and each one that joins writes it twice. Beyond about 100 nodes that start together, give each member a row.
7. Profile a ground node of the full-size run, whose handoffs are small and whose machines are short of cores.
