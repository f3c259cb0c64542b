# Review of the keys and the stream cipher

This review read the code of [the end-to-end encryption](end-to-end-encryption.md), and tried faults on real processes.

## The cipher

Its SIV mode was composed from library calls, without a standard or a test vector. CPU s/GB for generations of 64 symbols, in the cache of a shared EPYC guest, three runs:

| Option | Source | Ground | Verdict |
| --- | --- | --- | --- |
| The composed mode, as its author measured it | 0.24 | 0.15 | Replaced. Its ground checked no IV |
| GCM under a key from the segment's hash | Not built | | Each repair would first hash the segment |
| **AES-256-GCM-SIV of libgcrypt 1.10** | 0.23 to 0.25 | 0.24 to 0.26 | Chosen. It matches six vectors of RFC 8452 |
| The same without VAES, one run | 0.34 | 0.36 | |

The copies into one buffer and back, for which the first design had rejected it, cost 0.03 of that. The library has 1.8 MB with its dependency, and APT and systemd already need it.
Debian's arm64 build has `_gcry_aes_ctr32le_enc_armv8_ce` and `_gcry_polyval_armv8_ce_pmull`; their speed was not measured.

A generation's nonce is its stream's ID and its index. A damaged read repeats that nonce, but gets another tag and thus another keystream. Envelopes have their own key and a constant nonce, so that a restart repeats them.
No bit of a standard tag can mark a stream as encrypted, so a generation now starts with 17 bytes.

## Findings

Each has a test that failed before, except the last.

| Finding | Change |
| --- | --- |
| **Files were stuck** behind a relay or station of 0.3.0 once the ground had lost or erased the satellite's keys, because announcements travelled only from neighbor to neighbor | A rejection carries the signed announcement. If the satellite's is newer, its next query carries that, so a ground node without state exceeds its version. Versions from the wall clock would have let one wrong clock block all later ones |
| **One slow clock erased every key.** It moved each period's start back, and each other node then rotated once | A node that sees a rotation makes none for half a period |
| The installation key outlived a revocation | `keys revoke` appends a new one for a ground node. A node whose key file lacks it reports the fault `keys` |
| A restored key directory kept its wider mode | The node resets it at each start |
| A core dump would keep erased keys | `LimitCORE=0` in the service |

These delivered their files unchanged on real processes: a replaced ground node with an empty disk and a new certificate (7 s); a deleted or damaged ring; a locked or lost catalog; a restore of the ring and the key file;
damage to all key files; the rollback and return of a source, a relay and a station. Private keys appeared in no log, status, metric, catalog or store. OpenSSL, Java's `keytool` and Python's `cryptography` read the extended `ca.crt`.
Regions share one catalog and thus one ring; they were not tried again.

**The installation key remains an exception to the short exposure.** A satellite in orbit keeps its `ca.crt`, and returns to that key after losing its state, until a neighbor gives it others.
Refusing to send instead would leave files stuck behind receive-only or older stations.

Behind nodes of 0.3.0, a satellite also kept that key for good, because only a rejection carried the rotating keys. Its queries now ask for them, so the key covers only what it sends before its first two-way contact.
A node that strips that field can still prolong it. These would also bound the time of the theft, and were rejected by reasoning:

| Option | Why not |
| --- | --- |
| The ground erases the key once all satellites have others | A satellite that then loses its state wastes every receive-only pass until it has an uplink. The private half is in a read-only key file and its backups |
| One key for each month in `ca.crt`, from a hash ratchet | The same files hold the seed, a theft opens all later months, and a wrong clock selects an erased key |
| A new key in a signed document | The satellite needs the key only when it has lost its documents |

## The author's test changes

| Change | Verdict |
| --- | --- |
| `TransferNetwork` encrypts | It left the plain header's bit flips untested; that test now runs both ways. The 195 other transfer tests also pass without encryption |
| An old ground executable gets an old CA | Correct for upgrades. With a new CA, ground nodes of 0.3.0 need `disabled_features` |
| The largest segment's bound | Stricter |
| Fuzzers accept forged announcements | Correct: mutations then reach the parser. Unit tests cover the signatures |
| A period of 5 s instead of 2 s | The test was wrong. Seed 5100415 still fails at 2 s, alone among 1,500: three relays queue 630 kB before a link of 96 kB/s, so a header needs 6.6 s, and its key lasts 2 to 4 s. The real margin is 12 hours |
| The spool's repeated truncation | Sound: it only repeats a pending cleanup sooner |

## The fuzz targets with whole nodes

An input costs 11 ms in the release build and 170 to 230 ms with sanitizers and coverage. No defect causes that: the catalog takes a quarter, the controller a fifth, and the covered edges have grown from 21,000 to 45,000.
libFuzzer's entropy schedule took up to 23%, and is now off for them: 169 ms became 147 ms in one pair of runs.

Since encryption, these targets had also **lost no data packet**, because they recognized only the plain packet type.
One input of `peer_packets` never ended: a loop of `ArrivalRecorder::fill_feedback()` wrapped around if an authenticated packet's number expanded to 2^64 - 1. It now counts down.

## The VAES code, and keys in replies

A second reader found no defect in `vaes_gcm.cpp` or `vaes_gcm_siv.cpp`. Built by GCC and by Clang with ASan and UBSan, they agreed with OpenSSL on 196,421 messages and with libgcrypt on 40,000.
Those had random keys, exact allocations at random alignments, random divisions into pieces, and every pair of up to 580 associated and 330 encrypted bytes. Each was refused with one changed bit.
The standards' vectors pass under QEMU's Nehalem and Haswell, which lack VAES. That no branch or address depends on a secret was checked only by reading.

Since replies carry the keys, the source of `test_station_of_a_new_fleet_gains_nothing_by_withholding_the_keys` can have them before its first file. `test_revocation_of_a_ground_node_replaces_the_installation_key` now proves
that the installation key hides a file, and its search finds the plaintext if encryption is disabled. Together they are as strict as before.

## Behavior in detail

- A node refuses a key that all users can access. `issued/` keeps the certificates' IDs unique, so issue from one copy of the key directory, and back it up after each use. If two running nodes share an ID,
  as after cloning a disk image, the ground nodes report the fault `identity`.
- `crossflow fleet rotate-key sat-2` needs `ca.key`. The satellite generates a key, tests its certificate like a change of settings, and stores both in its
  `rotated_key_file`. The command then revokes the earlier certificates; if interrupted, run it again. It cannot help once a thief uses the old key.
  A certificate that is installed by hand overrules all rotations.
- **Revoking an operator** voids its settings, so the command signs the current ones again and lists them for review. Run it through a ground node, or else
  a setting that only the catalog has is void, and named in the fault `policy`. Its waiting commands fail. Its contact plan stays until you publish another.
- **Revoking a ground node** replaces the keys of the files. It also replaces the installation key in the key directory, so install the other ground nodes' updated `NAME.key` before a satellite gets the new `ca.crt`. With the new `ca.crt`, `crossflow releases` refuses its later releases, by a date that a thief can forge.
  Stop the node first if you can. If the command could not read the catalog and the node's clock was ahead, correct the date in `ca.crt`.
- A thief with the catalog or a link also gets later keys, until a revocation's new keys reach the satellite.
  Neighbors that withhold keys keep it on its last ones, beyond those periods. They can replay older ones only after its state is lost or their signer is revoked.
  If a key is lost or erased, the satellite resends the affected segments after its next two-way contact.
- **Each ground node keeps the private keys in `STATE_DIRECTORY/stream-keys`. Exclude that from backups.** A new node gets them sealed through the catalog, whose backups reveal none. A stopped node erases nothing, and erasure does not scrub disk blocks.
  A satellite's `stream-keys` opens what it has sent since its keys last changed.
- Packets: AES-256-GCM, with a key for each direction (RFC 5705) that changes every 2^25 packets, as in QUIC. An encrypted file's bytes are only authenticated.
- Files: DHKEM(X25519, HKDF-SHA256) of RFC 9180, then AES-256-GCM-SIV (RFC 8452) for each header and generation, so no restart, restore or damaged read reuses a keystream.

## What remains

1. A replay after the signer's revocation can return a satellite to older keys, until any honest neighbor appears.
2. While a clock is wrong by more than a period, each restart of a ground node allows one more rotation.
3. Let a revocation's new installation key reach the satellites in orbit, and give one to a CA of 0.3.0.
4. Faster fuzzing of whole nodes needs a snapshot after their start, or shorter scripts.
5. `expand_packet_number()` still wraps below zero. A session should reject such a packet.
6. Run `scripts/cross-build-aarch64.sh` with libgcrypt.
