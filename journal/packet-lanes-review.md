# Review of runs and lanes

This review read the code of [runs, lanes](packet-lanes.md) and [the step coalescer](step-coalescing.md), and ran them under faults. No race, early free, repeated nonce, accepted replay or exposed plaintext was found.

## Why the invariants hold

| Risk | What excludes it |
| --- | --- |
| A repeated nonce | Only the node's thread assigns numbers. A job is sealed once, and the fallback of a failed send repeats the same bytes. A burst that crosses a key's end is not deferred |
| A symbol that a lane still uses | Each path that frees, moves or repeats a handoff's symbols first waits for its ticket. Sealing writes only the headroom, which no mixture reads |
| A replay in a run | A run grows only by ascending numbers, and is accepted whole only above the window's highest number. Any other is split into packets |
| Plaintext with authentication alone | Only the spool's reader and an authentic ciphertext packet set `is_ciphertext`. Runs and received batches do not mix both kinds |
| Unbounded memory | At most 32 receive jobs and 64 send jobs wait, and two for each lane hold corked sockets. Symbols return to one pool from any thread |

The replacement of `RejectsAPacketThatWasDecryptedWithTheKeyOfAnotherSession` is stricter: it goes through a real link, and its other key has the same bytes. It fails without the session's check.
`lane_test.cpp` keeps every other assertion of `pipeline_test.cpp`, and also compares headers. Its recorder no longer rejects a stale key, which that replacement covers.

## Real processes

A source, two relays, a station and a ground node sent 80 to 700 MB. A proxy on each link dropped 4% of the packets, changed or truncated 1.7%, and repeated and reordered single packets and whole batches.
Most runs used a build with a new key for each 32,768 packets, and with lanes at any load. The runs varied the MTU (576, 1337, 1500, 9216), IPv6, the lanes (3, 4, 16), offload, socket buffers of 100 KB, a541ae8 peers, and twelve kills, restarts or pauses.

Of 31 runs, 29 delivered every byte, and no node crashed. **Two were unfinished after 100 s,** with a backhaul that stayed at 0.8 MB/s (below).
The link and UDP tests pass with AddressSanitizer, the UDP tests and `relay_rate 4` with ThreadSanitizer, and the ARM build passes its tests.

## Found

1. **A packet number below zero wrapped** to nearly 2^64. The real cipher has no key for it, so only the fuzzer's accepted it. It now expands to 0, which the replay window rejects.
2. **A slow link reserved 1 MB of symbols on each lane,** because a call for 16 short batches prepared each for the longest one. Only four are prepared now, and the others are copied.
   A relay at 100 Mbit/s has 3.4 MB of anonymous memory instead of 4.0. On an idle guest, a saturated one relayed 6.9, 6.6 and 6.4 Gbit/s, against 6.0, 6.5 and 6.7 before.
3. **Open: a lossy backhaul can stay at its minimum window.** The proxy's reordering let a few batches arrive 3 ms early. The usual delay then looks like a standing queue, and the controller never concludes that the loss is the channel's.
   A simulated backhaul with 5% loss and 3% early bursts stays at 0.017 of its rate for 50 s, on three seeds. With no early bursts, or 30%, it has 0.95. That probably explains both runs. The rule is as in a541ae8.
   It keeps a station from starving TCP in a full queue, so I did not change it without measuring that.

## Idle cost and memory

Medians of three runs of 45 satellites, 3 stations and 3 ground nodes, with the builds side by side on a shared machine.

| Figure | a541ae8 | `crossflow-flight` | `crossflow` |
| --- | --- | --- | --- |
| Idle satellite, thousandths of a core | 0.47 to 0.49 | 0.51 | 0.49 |
| Its resident memory; the anonymous part, MB | 27.5; 3.4 | 20.9; 2.3 | 31.8; 3.6 |
| A relay at 100 Mbit/s, the same | 28.7; 4.4 | 22.0; 3.4 | 34.0; 5.5 before the second fix |
| Idle station, thousandths of a core | 0.88 to 0.93 | | 0.88 to 0.97 |
| Idle ground node | 1.7 to 1.8 | | **3.6 to 4.0** |

The satellites' single runs range from 0.44 to 0.57 in every build. The full executable's further 4 MB are pages of files, which the nodes of a host share. An idle ground node costs twice as much as before. In one further run, two thirds of the increase were outside the node's thread, and the node read its catalog over ten times a second.

## Less credit for a saturated relay

The guess was that a relay's standing queue evicts its symbols from the cache. `experiments/credit-cap.patch` limits each port's credit to a constant, which shows what an adaptive rule could gain. Gbit/s on one core of an idle guest:

| Credit | `relay_rate 1 1 14000 --ciphertext` | A real relay, `chain_rates.py` with 3.2 GB | Its peak memory, MiB |
| --- | --- | --- | --- |
| Unlimited | 7.4, 7.8, 6.9 | 5.8, 6.5, 6.3 | 371 to 398 |
| 96 MB | 7.9, 7.8, 7.9 | 6.5, 6.1, 6.6 | 147 to 163 |
| 64 MB | 8.2, 8.2, 8.5 | 5.9, 6.1, 6.3 | 116 to 134 |
| 44 MB | 7.4, 7.8, 7.3 | 6.5, 6.2, 5.9 | 98 to 114 |

**Not kept.** The benchmark gains a tenth at the best constant, and a real relay nothing. At 44 MB the core already waits for credit, although the relay still holds several times the cache's size. **Twice the rate of a541ae8 remains missed.**

## What remains

1. The lossy backhaul is [fixed](early-packets.md).
2. Let an idle ground node poll its catalog less often, and profile the rest of its cost.
3. Less credit would save a saturated relay two thirds of its memory, at the same rate.
4. Lanes send from several cores, and a network card may give each core its own transmit queue. Measure the reordering on hardware.
