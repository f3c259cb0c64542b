# Several cores for one node's packets

## Problem

One thread handled all packets of a node, at 5-8 Gbit/s on Zen 5 and 4 on Zen 3. The targets, at 5% loss, a 20 ms round trip and
MTU 1500, were 20 Gbit/s for a relay with four cores, 10 on the portable path, and 16 from source to ground for 5.5 CPU s/GB.

Figures are from `benchmarks/node/chain_rates.py` on a RAM disk, on two 32-vCPU guests. "Zen 3" ran nothing else, but has neither
GFNI nor the AVX-512 that the cipher library needs for VAES. "Zen 5" also ran 15-35 other busy processes. Unless a table gives
several values, each figure is one run, and runs differ by 10-20%.

## Roofline

20 Gbit/s allows 563 ns for a symbol in any stage that is serial, and 2,250 ns in total on four cores.

| A relay's work for one symbol, from profiles | Zen 3, one thread, ns | Zen 5, four threads, ns | Can run in parallel |
| --- | --- | --- | --- |
| `recvmmsg` | 180 | 130 | No: it defines the order |
| Decrypt, with the buffer's first write | 680 | 270 | Yes |
| Ranks, forwarding, headers and feedback | about 450 | about 300 | No |
| Mixtures | 280 | 110 | Yes |
| Encrypt | 660 | 400 | Yes |
| `sendmmsg` | 250-420 | 160 | No: a reordered packet counts as lost |
| Total, with waits, wake-ups, page faults and the rest of the kernel | 2,400-2,900 | 1,900 | |

So four cores bound a relay at 16-19 Gbit/s on Zen 3 even if threads cost nothing, and at 24 on Zen 5. No serial stage is lower.
On Zen 3, a chain's four cipher passes take 1.8 s/GB of the 5.5, and each SHA-256 pass about 0.7.

The rewritten link layer had not lost single-thread speed beyond the noise: see the last table.

## Designs

| Option | Consequence |
| --- | --- |
| One shard for each link | Does nothing for one fast link, and the queue and the credit pool span all links |
| Several sessions for each link, one for each core | Changes the wire format, and splits the estimates of rate and loss |
| A parallel loop over each burst | The serial stages then add up to 590 ns on Zen 5, above the 563 |
| A fixed thread for each stage | Every byte changes cores twice more. An earlier sending thread cost 7-17% ([node-speed.md](node-speed.md)) |
| **Jobs of one socket call, which any thread runs, the node's included** | The serial stages overlap. With no other thread awake, it is the old single thread |

Only the last was built ([threads.md](../docs/link-protocol.md)). Each batch expands its own key schedule, so threads share no cipher.
A ground node solves generations on the worker that verifies them. That was 15% of its CPU time on Zen 3; the gain alone was not measured.

## Following the bottleneck

| Step | Result | What limited it |
| --- | --- | --- |
| One more thread for each six waiting jobs | Zen 3 relay 5.5 Gbit/s, source to ground 8.1 | No node's thread was saturated |
| Threads by measured job time, one for each 300 us | Relay 5.8 | The proxy's sending thread was 70-100% busy |
| A thread leaves its finished job to the one that is sending, instead of waiting for its turn | 5.5 to 7.0, 6.7 to 7.8, and 7.4 to 8.0, for 3-25% less CPU time | The proxy |
| The node's thread does not help to send while another thread does | 6.7 to 7.4, and 7.8 to 8.0 | The proxy |
| The proxy copies on three threads, with `MSG_MORE` | Zen 5: source to ground 14.1, relay 11.3, portable relay 9.4 | The station's send buffer was full |
| A buffer of 530 MB instead of 375 | Source to ground 15.1 | The same: symbols stayed unconfirmed for 110 ms |
| Further packets continue truncated feedback | In virtual time, 170,000 unconfirmed symbols fell below 45,000 | See the result |

**Wrong guess:** the rate estimate was the limit, because it stayed near 10 Gbit/s on links of 25. It measures the rate within a
burst, and so also the sender's own speed. But here it had correctly found the proxy. Sizing the threads by time stayed, because
a count of jobs would never wake a thread on a slow processor, whose link then never offers it more.

**Truncated feedback.** A backhaul sends no proactive mixtures, so at 5% loss nearly every handoff is incomplete for a round. Each
takes a byte of feedback, and the small handoffs of mixtures between them another. 1,300 bytes then allow 650 repairs in 30 ms, which is 16 Gbit/s.

| Other attempt, on Zen 3 and still behind the slow proxy | Gbit/s, against 7.4 | Kept |
| --- | --- | --- |
| Jobs of three batches instead of two | 7.8 | No |
| One thread for each 700 us | 8.1 | No |
| Twelve worker threads | 7.6 | No |
| Eight threads that wait for their turn | 5.2, against 9.1 with four: a sleeping thread delays all later ones | No |
| Lower the rate estimate only above 10 ms of excess delay, not 2 | 6.7, against 5.8 | No |

The commit "Run ciphers, mixtures and socket calls on several threads" has the waiting variant and the switches.

## Result

Three alternating runs of 1402ec3 and 12bb767 on Zen 3, in sustained Gbit/s. The relay cases use files of about 30 MB, and
the last case eight files. **Every target is missed on this machine**, the portable relay narrowly.

| Figure | 1402ec3 | With threads | CPU s/GB, before and after |
| --- | --- | --- | --- |
| Relay, all nodes with `packet_threads = 1` | 4.8, 4.8, 4.6 | 4.4, 4.6, 4.8 | Relay 1.6-1.7; 1.6-1.7 |
| Relay with four cores | the same | 8.4, 9.2, 9.4 | Relay 1.6-1.7; 2.6-2.8 |
| The same on the portable path | not run | 9.2, 9.7, 9.7 | Relay 3.0-3.1 |
| Source, station and ground node | 4.8, 4.8, 4.8 | 6.6, 11.0, 11.5 | All 5.5-5.7; 12.5, 9.1, 8.8 |

The run at 6.6 lost 24% of the backhaul's packets, probably while the ground node touched memory that the host had not backed.
One thread for each 700 us gave the relay 9.2, and the estimate's threshold of 10 ms gave 9.8, both in one run.

On Zen 5 with about 16 other busy processes, and before the feedback was continued, a station took 1.3-1.4 s/GB at 14-15 Gbit/s,
against 0.8-1.0 with one thread. The final code was not timed on an idle Zen 5.

## What remains

- **Threads cost 45-70% more CPU time for each byte.** A symbol is decrypted on one core and encrypted on another, and these guests
  do not reveal which cores share a cache. Spinning and wake-ups are a tenth of the profile. The ground node's verification added
  about 1 s/GB since 1402ec3, with one thread too.
- **On Zen 3 a relay uses 3.0-3.5 of its four cores,** so 2.7 s/GB bound it at 12 Gbit/s. Half of its single-thread time is the
  cipher, which a library with 256-bit VAES would shorten.
- **Threads do not help on an overloaded machine.** At a load average of 43-65 on 32 vCPUs, a relay chain reached 3.6, 3.6 and
  2.7 Gbit/s, and 1402ec3 4.3, 3.4 and 3.2. A preempted thread delays all later jobs, and the larger windows overflow the sockets.

## From the user's command

`compare_peers.py` at 673c3eb on Zen 3 and a RAM disk, alternately. The first of three runs of each system exceeded the limit of
55 s that it was given, and has no figures. All three targets are missed.

| Case | Crossflow, Gbit/s | quinn | Crossflow, CPU s/GB | quinn |
| --- | --- | --- | --- | --- |
| One file; one connection | 6.4, 6.1 | 5.1, 4.7 | 13.8, 14.9 | 3.8, 4.0 |
| Eight files; four connections | 5.2, 6.7 | 4.0, 11.4 | 15.3, 14.7 | 6.7, 5.0 |

Eight files were accepted in under 2 s, and yet moved at half the rate of the same files from a full spool. The cause is not known.

## Idle nodes

643 idle nodes start no packet thread, but used 1.94 cores, against 0.41 for 1402ec3, in one run each.

**Wrong guess:** telemetry is the cause. Sending it on the keepalives' grid did cut a node's wake-ups from 15.4 to 12.0 a second
(10.6 in 1402ec3), and its thread's CPU time by a quarter, in simultaneous fleets of 99 nodes. But 643 nodes then used 2.97 cores, on a
contended host.

The benchmark had begun to measure 5 s after the start, and the coordinators solve rounds for about 25 s. An unoptimized build on Zen 5
used 5 cores until then, and 0.97 afterwards. The benchmark now waits 40 s. An optimized build has not been timed in that way.
