# The link layer's CPU cost at 10 Gbit/s

## Problem

The first version relayed 4.5-5.1 Gbit/s a core without any system call. The cipher (2 x 167 ns a packet) and coding in
cache (85 ns) allow 27. In the profile, the time was inside the cipher and on the first access to each buffer.

The roofline had been measured on a few reused buffers. A real link keeps each symbol until it is confirmed, which is
106 MiB at a 20 ms round trip and 5% loss. A symbol is written once and read three times (solve, encrypt, recode), with a
round trip before the first and before the last read, so the cost is memory latency.

## Changes

`link_benchmarks --benchmark_filter=relay/mtu:1500/handoff:64/coding:0`, five alternating runs on a loaded 8-vCPU machine,
Gbit/s per CPU second. The ranges overlap, so only the total gain and the portable gain are certain.

| Variant | Median | Range |
| --- | --- | --- |
| None of the four changes | 6.6 | 5.6-7.6 |
| All | 10.8 | 8.8-11.5 |
| All but prefetching the next tile in the GFNI kernel | 7.7 | 7.1-10.8 |
| All but prefetching the next symbol to encrypt | 8.1 | 7.7-9.1 |
| All but allocating and prefetching the next receive buffer | 9.2 | 7.2-10.5 |
| All but the slab pool in huge pages | 9.2 | 6.9-10.8 |
| Portable path without prefetching ISA-L's inputs (four runs) | 2.8 | 2.5-2.9 |
| Portable path with it | 4.6 | 3.1-4.8 |

The step from 4.5 to 6.6 was a correction of the benchmark, not a gain: it had passed datagrams from its own cold delay
queue, while a socket leaves them in cache. The cost of the socket itself is not in these figures.

The first pool kept 16 MiB of separately allocated buffers. The memory in use varies by more than that, so `malloc`
appeared in the profile. Slabs are never freed, so a node's memory stays at its peak, which credits bound.

At a load average of 26, three runs of the same code gave 7.7-10.3.

## Not built

Computing repair mixtures while the rows are still in cache, and storing them until feedback arrives, would save one of
the three reads. All mixing was 9% of the benchmark's profile after prefetching, and the portable path would pay for the
unused mixtures.
