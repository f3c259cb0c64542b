# Shards against the pipeline

**Problem.** A relay on four Zen 3 cores moved 7.2-8.5 Gbit/s, and one core 3.9. The target is 20, for 1.15 times the CPU s/GB of one
thread. **It is missed.**

## The benchmark was a limit

In `chain_rates.py` on 8 Zen 5 vCPUs, a relay with one core was 51% busy at 2.7 Gbit/s. A third of its samples were first touches of pages.
The ends hash and store, and three proxies copy each packet twice. At 11 CPU s/GB, 20 Gbit/s would take 27 cores without the relay and the proxies.

`benchmarks/relay/relay_rate` runs the real event loop, ports, links and packet threads with a FIFO forwarder. Its source and sink store nothing,
and apply the loss and the delay themselves. Its figures are therefore not comparable with those of `chain_rates.py`.

## Profile and roofline

| Percent of the samples, Zen 5 | One thread | Three threads |
| --- | --- | --- |
| AES-GCM, with its cache misses | 30 | 27 |
| Waiting in prefetches of symbols | 6 | 10 |
| The kernel's copy when receiving; when sending | 10; 2 | 7; 5 |
| Mixing, with GFNI | 4 | 4 |
| Spinning and sleeping | under 1 | 6 |
| Protocol, allocation and the rest of the kernel; no function above 2.5 | 47 | 41 |

One Zen 5 thread takes 0.8-1.3 s/GB, depending on the host's other guests, which allows 25-40 Gbit/s on four cores. But four shards that
share no protocol state take 1.4-1.8 s/GB where one thread takes 1.2-1.3. So most of the cost of threads is not the pipeline's. The likely
cause is memory: a symbol is held for a round trip, which is 60 MB at 20 Gbit/s against 32 MB of L3, and its repair reads it again.

## Attempts

`relay_rate 3`, three alternating runs on each of two guests with 8 Zen 5 vCPUs. Cells are medians, and runs differ by up to 30%.
The switches are in `experiments/packet-thread-variants.patch`. Rows three to seven include the second.

| Variant | Gbit/s | CPU s/GB |
| --- | --- | --- |
| The pipeline, with a thread for each 300 us of a burst | 12.1; 8.7 | 1.69; 2.03 |
| A thread for each half core of recent jobs. A repetition gave 12.6 against 11.8 | 14.6; 9.6 | 1.36; 1.98 |
| Each thread runs its job to completion and sends it, in any order. The peer takes reordering for loss | 11.9; 7.5 | 1.23; 1.86 |
| The same in order: a thread waits up to 30 us for its turn | 14.9; 9.1 | 1.44; 2.07 |
| Decrypting into a scratch buffer, then non-temporal stores | 15.1; 9.6 | 1.35; 2.06 |
| Receiving has priority over sending | 14.9; 9.8 | 1.42; 2.01 |
| Spinning for 200 us instead of 20 | 13.9; 10.6 | 1.52; 2.03 |
| **Three shards, each with its own sessions, sockets and node** (`relay_rate 3 3`) | 17.4; 14.0 | 1.32; 1.68 |

On one thread, against 9.7 Gbit/s: no prefetch before encrypting 7.2, or before decrypting 7.1; four symbols ahead 7.8; prefetching into L2 9.7,
without temporal locality 8.9, and for writing 10.1; non-temporal stores 8.9; one batch for each system call 8.0. None was kept.

**Shards win by 20-50%, but exist only in the benchmark.** In a node, they would need several sessions for each link, and so a new wire format, and a
division of the queue, the credit and the quotas. Shards by link need no new format, but do nothing for one fast link, and each symbol still changes cores.

## What was kept

**Threads start only when the node's thread is saturated.** Every 8 ms, one more or one fewer is allowed. A first version allowed one for each 0.6
used cores. The threads' own cost then kept them running at 3.6 Gbit/s, for 2.17 s/GB against 2.26 before.

**A saturated node sends no optional mixtures for bulk data.** A link of 25 Gbit/s always seemed to have spare capacity, although the processor had
none. In `chain_rates.py`, proactive packets fell from 8.5% of the symbols to 1-2% at the source, and from 14-18% to 4-5% at the relay. On one
thread of `relay_rate`, that alone gave 6.25 Gbit/s against 6.2, with 1.05 packets for a symbol instead of 1.09.

**Wrong guess:** the first runs collapsed to 5 Gbit/s with idle threads. The benchmark had a socket buffer of 16 MiB, not a fast node's 64. Each pause of
the host overflowed it, and the sender's window then needed 2 s to recover.

## Result

Three alternating runs on 32 vCPUs that ran nothing else, of 8c2a319 and 2164041. Only the chain gains. Four threads cost 1.3-1.9 times the
CPU s/GB of one, and four shards 1.3-1.35 times, so shards would miss both targets too.

| | Gbit/s before | After | CPU s/GB before | After |
| --- | --- | --- | --- | --- |
| `headline_figures.py --cases relay_four_cores` | 5.6, 6.4, 6.8 | 9.3, 7.0, 10.1 | 2.5, 2.8, 3.7 | 2.5, 3.1, 2.8 |
| `relay_rate 4` | 15.8, 13.6, 10.8 | 15.7, 11.6, 11.2 | 1.74, 2.07, 2.61 | 1.74, 2.27, 2.39 |
| The same with threads from 75% busy, not 90% | | 14.8, 11.9, 10.4 | | 1.89, 2.31, 2.61 |
| `relay_rate 1` | | 6.0, 5.3, 6.5 | | 1.33, 1.50, 1.23 |
| Four shards: `relay_rate 4 4` | | 17.6, 15.5, 19.3 | | 1.79, 2.03, 1.61 |
