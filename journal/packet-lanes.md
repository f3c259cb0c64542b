# Runs of packets, and lanes

## Problem

A relay should carry twice the rate of a541ae8 on one core, and 30 Gbit/s on four. A [study's prototype](ciphertext-packets.md#the-study) did, and the product did not. **Both targets are still missed.**

I ran the prototype, with a copying send, and two builds of `relay_rate 1 1 14000 --ciphertext` together on one core of a shared Zen 5 guest. CPU s/GB, means of two profiles:

| Part | Prototype | Before | After |
| --- | --- | --- | --- |
| Two MACs, with their set-up | 0.165 | 0.211 | 0.209 |
| The kernel's receive copy | 0.103 | 0.116 | 0.114 |
| Its send copy; its clearing of pages | 0.018; 0.037 | 0.022; 0.037 | 0.022; 0.038 |
| Other kernel work | 0.174 | 0.192 | 0.189 |
| Mixing and ranks | 0.030 | 0.025 | 0.018 |
| Waiting for symbols before the second MAC | | 0.041 | 0.046 |
| Allocation | 0.003 | 0.055 | 0.055 |
| Protocol | 0.040 | 0.180 | 0.124 |
| Sum | 0.57 | 0.88 | 0.82 |

- **The copying send is not the obstacle.** Alone on a core, the prototype relayed 19.2 Gbit/s with it, 19.0 with `vmsplice`, which clears no pages, and 12.8 with `MSG_ZEROCOPY`. The product relayed 11.7.
- **The prototype has no queue.** A saturated relay receives before it sends, so its credit fills a queue of 400 MB. Every symbol, batch and heap block has then left the cache at its next use.
- The rest is what the prototype omits, in over 40 functions of under 1% each.

## One core

| Change | Gain on one core |
| --- | --- |
| A run of a handoff's packets has one parsed header, and one update of the replay window, the arrival statistics and the rank | None within the noise, by itself |
| Handoffs in larger blocks than the 512 bytes of `std::deque` | The scans for feedback fell from 3.8% of the samples to under 1.5% |
| Both, and one key schedule for each receive call | 3 to 10% in six pairs; nothing on a Zen 3 guest |
| The nonce is built in place, without a failed store forwarding | 1.5% of the samples |
| Not kept: a poll after each 8 batches | None within the noise. A saturated node's queue would move into its socket, which drops packets |
| Not kept: mimalloc | 0 to 5% |

I expected runs to save 15%, which was their share of the profile. The work for each packet had mostly hidden the wait for memory. Blocks of 32 handoffs added 20 KB to a satellite's mean heap of about 100 KB in `demo`. They now have 2 KiB, and add 7 KB.

**The largest gain was in no profile of the benchmark.** With GCC 12, `std::ranges::copy` copies a const range byte by byte: 495 ns for a packet, where `memcpy` takes 8. Only the emulated network and the simulator copy ciphertext.
Once sources encrypted, that was 20% of an emulated satellite's samples.

**No other library of Debian 12 is faster.** One packet's MAC and header in the cache, in ns on Zen 5:

| intel-ipsec-mb 1.3 with AVX-512 | The same with AVX2, as on Zen 3 | OpenSSL 3.0, EVP | libgcrypt 1.10 | Nettle 3.8 |
| --- | --- | --- | --- | --- |
| 95, of which 54 without a symbol | 299; 58 | 357; 194 | 278 | 469 |

The provider interface, which ARM uses, took 280 in an earlier measurement.

## Lanes

| Option | Verdict |
| --- | --- |
| The study's: each lane has its own socket, key, packet numbers and handoffs | Not built. The estimators of capacity, loss and delay all assume one sequence of packets. It needs a new wire format, and several ports through each NAT and firewall |
| One sequence, which lanes may reorder by a few batches | Not built. Peers would repair, and count as lost, what is only late |
| **One sequence, in exact order, with parallel socket calls** | Chosen. The wire format and the simulator are unchanged |

Before, one thread at a time read a socket, and one sent. At 17 Gbit/s those two sections were already busy for a third and a half of the time.

- **Receiving.** Lanes read one socket concurrently. Only calls that overlap in time can interleave, so the node merges their batches by the kernel's timestamps.
- **Sending.** A lane seals its job, and copies it into the kernel with `MSG_MORE`, on a further socket with the same address. Whichever lane finishes the first job releases the corked batches in order, and touches no byte.
  `SO_REUSEPORT` is set only after the first bind, so a second node on that address still fails to start. A one-instruction BPF program delivers all datagrams to the first socket. Until it is attached, a few may be lost, once.
- A lane was given up after any 8 ms below 90% load, so a relay that waited for credit used 2.7 of its four cores. It now stays for 48 ms, which gained nothing certain: 14.8 to 21.3 Gbit/s in nine runs.

**A symbol can still change cores once,** between its reception and its sending. In a saturated relay it has left every cache by then, so I built no affinity, and did not measure one.

`relay_rate 4 1 60000 --ciphertext` on an idle Zen 3 guest, in three alternating runs. One core relayed 7.5 to 8.3 Gbit/s there, so four cannot exceed 33.

| Variant | Gbit/s | CPU s/GB |
| --- | --- | --- |
| Before | 11.4, 14.1, 14.6 | 1.75, 1.38, 1.62 |
| Runs, parallel reads and corked sends | 16.6, 17.7, 19.0 | 1.29, 1.24, 1.41 |
| The same with all lanes always allowed | 22.0, 21.7, 19.5 | 1.32, 1.34, 1.49 |
| That without corked sends | 18.4, 18.9, 17.2 | 1.50, 1.46, 1.58 |

| Tried for more | Result, in three runs |
| --- | --- |
| Add lanes from 70% load; from 50% | 19.4 to 21.3; 21.0 to 22.1 Gbit/s, against 14.8 to 20.4 |
| Start them at 90%, and keep them down to 50% | 21.1 to 23.2 against 19.0 to 21.3. But one stall then keeps them, and 4.5 or 8 Gbit/s cost about 35% more CPU time. Not kept |
| Twice the relay buffer; drains of 96 batches instead of 512 | 17.9 to 19.6; 15.6 to 16.9 |

`PacketRunTest` shows that a link sends the same feedback, byte for byte, whether it gets runs or single packets. A simulation of `demo` wrote the same results before and after.

## Against a541ae8

Three alternating runs on an idle Zen 3 guest, with ciphertext in the new build. Each cell has Gbit/s, then the relay's CPU s/GB.

| Benchmark | a541ae8 | Now |
| --- | --- | --- |
| A real relay on one core | 3.6, 4.9, 4.7; 1.58, 1.66, 1.67 | 6.5, 6.8, 6.5; 1.27, 1.20, 1.23 |
| On four cores | 7.9, 7.4, 8.1; 2.40, 2.33, 2.43 | 12.2, 11.7, 11.5; 1.87, 2.12, 2.13 |
| `relay_rate 1` | 5.3, 5.7, 5.5; 1.50, 1.39, 1.45 | 7.9, 8.0, 7.6; 1.01, 1.00, 1.06 |
| `relay_rate 4 1 60000` | | 17.5, 18.7, 17.9; 1.25, 1.29, 1.33 |
| `veth_rate.sh`, `1 1 6000` | | 4.5, 4.6, 4.3; 1.73, 1.71, 1.87 |
| `veth_rate.sh`, `4 1 12000` | | 4.9, 5.1, 4.5; 2.31, 1.98, 2.49 |

Most of the one-core gain is from [ciphertext packets](ciphertext-packets.md) and early release. On another guest, whose host was overloaded, a real relay went from 3.1, 3.8 and 3.1 to 4.8, 4.5 and 5.0.
Across veth the relay's one core is full. With four it uses 1.4, so something else limits it, probably the router's one core for each direction.
A real chain cannot show 30 Gbit/s on 32 cores: at 10 CPU s/GB its four nodes would need 37, beside three proxies.

## The roofline that remains

The prototype's 0.57 s/GB is the limit on UDP sockets, of which the kernel takes 0.33 and the MACs 0.17. That is 1.4 times the present rate, and so about twice that of a541ae8, with no queue, credit or pacing.

## The link that carried 26 of 69 Mbit/s

At 25% loss in fades of 5 ms, a simulated link of 96 Mbit/s delivers 0.5 to 0.8, then 0.11 to 0.16 of its capacity for 10 s, and all of it from the 20th second, on three seeds. The mean of the first 20 s is the 26 Mbit/s.
The congestion controller takes over 10% loss in fades for an overflow, until 6 s at a low rate have not reduced it. That is [its design](../docs/link-protocol.md), so I left it.

## Behavior in detail

- Only the node's thread changes protocol state. While the node needs over 90% of a core, up to `packet_threads` *lanes* receive, authenticate, mix and send
  beside it. They keep the order of the packets, because a link would report reordering as loss. For that, a busy node opens further sockets on its own address.
  Work that can block runs on up to `worker_threads` further threads.

## What remains

[Lanes that run between the steps](independent-lanes.md) continues this work, and replaces `relay_rate` with `relay_rate.py`.

1. Shorten a saturated relay's steps, which read up to 32 MB. [Less credit alone](packet-lanes-review.md#less-credit-for-a-saturated-relay) gained a real relay nothing.
   Then measure whether sending a symbol on the lane that received it pays.
2. Add lanes by backlog, not by busy time. A saturated relay uses three of four cores, and all four gave 15% more.
3. A batch's `std::vector<Symbol>` has 1 KiB, which glibc treats as a large allocation. An 8-byte `Symbol`, or reuse of those vectors, could save up to 6%.
4. Without AVX-512, the MACs take three times as long. Try a later intel-ipsec-mb or OpenSSL once Debian has it. On Zen 3 that is probably the largest single cost.
5. A real network card steers one flow to one core, so its receive offload would limit a link. That needs the study's lanes. Measure it on hardware, with `MSG_ZEROCOPY`.
6. Give the router of `veth_rate.sh` more cores, and find the limit of four lanes there.
