# Packets that a hop only authenticates

## Problem

A relay decrypted each symbol into its own buffer, and encrypted it into another. If the source has [encrypted the stream](end-to-end-encryption.md), a relay need not write the payload at all.
The target was twice the rate of a541ae8 on one core. **It is missed: the link layer relays 1.2 to 1.4 times as much, and only for ciphertext.**

## Why 0.3.0 was slower than eda05ab

One file took 7.2 to 7.5 Gbit/s against 8.1 to 9.1, at the same CPU time. A trace showed no stored segment for the first second, and a backtrace showed `fallocate()`. Since 3b8541e, a directory store
allocates a whole file before its first segment, under a lock. On the benchmark's RAM disk that clears 2 GB. Meanwhile the backlog grew to 800 MB, and the ground received a third less, probably because of the page faults.
The relay figure drains into the same store, so I assume the same cause. A store with a catalog omits that allocation on a RAM disk with enough room, and its trace has no stall.
I had first suspected the backhaul's congestion control, but its capacity estimate was the same in both versions.

## The study

A prototype without handshake, credit, pacing or link choice, on one core of a Xeon guest. CPU s/GB, medians of 11 runs; the product took 0.96.

| Variant | Cost | Variant | Cost |
| --- | --- | --- | --- |
| Base | 0.73 | a+b | 0.65 |
| (a) GMAC on each hop | 0.71 | a+b+g | 0.50 |
| (b) Trains in reference-counted slabs | 0.75 | The same with `MSG_ZEROCOPY`; with `vmsplice` | 0.65; 0.45 |
| (g) [Early release](early-release.md) | 0.60 | That with io_uring; with trains of 8 | 0.44; 0.66 |
| Four trains for each `sendmmsg` | 0.68 | Shared rings instead of sockets | 0.25 |

Its lanes reached 18, 32, 46 and 49 Gbit/s on one to four cores, and the product 8, 12 and 14 on one, two and four.

## Decisions

**One call of AES-GCM, with the symbol as its associated data.** The header stays encrypted, and there is no new construction. In the cache of an EPYC core, in ns a packet:

| Form | intel-ipsec-mb | OpenSSL |
| --- | --- | --- |
| Encrypt the header and the symbol | 123 | 425 |
| Authenticate the prefix and the symbol, 1,413 bytes | 106 | 298 |
| **Authenticate the symbol, 1,408 bytes** | 81 | 280 |

Separate GMAC calls were no faster. Without the prefix in the associated data, a control packet of 43 bytes could pass as a data packet whose symbol is its prefix. The new type therefore sets bit 63 of the nonce,
and a test builds that forgery. A batch keeps the mark only if it arrived in such packets, and a link without feature 8 clears it and encrypts. The ground will recognize ciphertext by its header, so old relays do no harm.

**The pool's blocks serve as slabs.** A block is exactly one datagram, and a thread's blocks are mostly adjacent. The kernel receives into them and sends from them with a few `iovec` entries.
Reference-counted slabs would let the 5% of symbols that await repair pin all the others, and the study had to copy those out. A socket receives in this way only while its packets have ciphertext,
so other nodes and idle ones allocate nothing more.

## Results

Three alternating runs on an idle 32-core EPYC guest, 61c784b (the code of a541ae8) against ca93b7a, with 5% loss and a 20 ms round trip. Each cell has CPU s/GB, then Gbit/s.

| Benchmark | Before | Early release | And ciphertext |
| --- | --- | --- | --- |
| `relay_rate 1` | 1.36, 1.36, 1.38; 5.7, 5.9, 5.7 | 1.30, 1.22, 1.34; 5.7, 5.8, 5.7 | 1.07, 1.11, 1.06; 7.0, 6.7, 6.9 |
| `relay_rate 4` | 1.82, 1.84, 1.74; 6.3, 15.1, 7.2 | 1.59, 1.64, 1.56; 7.7, 14.7, 7.0 | 1.22, 1.22, 1.50; 7.3, 7.4, 7.5 |
| `veth_rate.sh relay_rate 1 1 3000` | 2.84, 2.40, 2.86; 1.2, 1.4, 1.2 | 2.43, 2.69, 2.55; 1.4, 1.2, 1.4 | 2.35, 2.76, 2.01; 1.5, 0.9, 2.7 |
| A real relay on one core | 1.56, 1.50, 1.73; 5.2, 5.6, 4.7 | 1.42, 1.52, 1.57; 5.9, 5.6, 5.3 | |
| `hop_cost.py`: 80 satellites at 450 Mbit/s | 3.67, 3.33, 3.73 | 3.53, 3.53, 3.68 | |

Only the CPU times of the first two rows differ by more than the noise. Across veth, the relay's core was partly idle, so those rates show another limit, which I did not trace.

**The runs near 7 Gbit/s on four cores were a fault of the benchmark.** Its source also used the credit that is kept for express data. The relay's queue then never shrank, held five sixths of the buffer, and left too little for sending.
With that corrected, and in the same way on another idle guest, the relay reached 15.7, 15.2 and 14.8 Gbit/s on four cores, and 16.0, 15.1 and 14.5 with ciphertext. That equals the old code's one good run, and is half of the target.
On one core, ciphertext reached 7.4, 8.1 and 8.3. Giving queued symbols no weight in the credit pool raised the first figures by 8%, but made those with ciphertext unsteady, so I left it.

**The full-size run is unchanged,** at 3.0 CPU s/GB for each of 7.5 hops, against a target of 1.5. With polls every 1 ms it is 4.3, so the cost of a wake-up matters more there than that of a byte.

## What gained nothing

Paired on one core of a shared machine, with a noise of about 5%.

| Change | Cost |
| --- | --- |
| Poll after each 256 to 384 KB instead of after draining the socket, to stay in the L2 cache | +5 to +11% with encryption; -3 to -6% with ciphertext. It would also starve the packet threads |
| Prefetch into L2 only | +4 to +9% |
| Prefetch nothing, five lines or every second line before the MAC | No order in three runs |

## The roofline that remains

Percent of the samples, on a shared machine.

| Part | `relay_rate 1 --ciphertext` | Satellites of `hop_cost.py`, before |
| --- | --- | --- |
| AES-GCM | 21 | 14 |
| The kernel's two copies, and its clearing of pages | 17 | 10 |
| Other kernel work | 28 | 45, of which 14 are sleeping and waking |
| Waiting for symbols before the second MAC | 6 | |
| Protocol and allocation; no function above 2 | 28 | 31, with the emulated links |

With no protocol at all, the first relay would cost 0.77 s/GB on the idle machine, against a target of 0.68. **Twice the rate is therefore out of reach on UDP sockets with a copying send.**
In the fleet, a handoff has 18 symbols, a send 24 and a wake-up 52. Five sixths of the wake-ups poll the node, and control packets are a third of the sends. I found no cost for each handoff or system call above 2%, and changed none.

## Review

A review of the code found no fault in these properties:

- Both packet types draw from one counter, and bit 63 separates their nonces. A received number that expands below zero also has that bit, but selects no key.
- A handoff is one batch, and neither a receiver nor an open-loop sender merges a marked batch with an unmarked one. No mixture therefore combines both kinds.
- A peer can mark any symbol, even without feature 8, but has then already sent it unencrypted itself.
- A ticket ends only after the send call has returned, so no block is freed while the kernel reads it.

A temporary build let the source mark four of five generations, and `strace` showed packets of type `0x27`. Real nodes then delivered every file intact: nine chains with loss, corruption and reordering, and four that
moved 300 MB with up to three packet threads. They covered three MTUs, each `coding`, nodes of a541ae8, a receive-only station and rollbacks. That build had no sanitizer.

## What remains

[Runs of packets, and lanes](packet-lanes.md) continues this work. It found that the prototype is as fast with a copying send, so that is not what limits the product.
A send without a copy must keep a block until the kernel's completion: if it were reused for plaintext while queued, that plaintext would leave unencrypted. That rules out `vmsplice`.
