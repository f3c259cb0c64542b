# Memory layout, slow deletion and the measuring method

## Problem

After [node-speed.md](node-speed.md), a relay took about 2,000 ns a symbol against the 1,126 that 10 Gbit/s allows, and one
file missed 6 Gbit/s and 4.1 CPU s/GB. Figures are from a shared 8-vCPU Zen 5 guest unless they say otherwise. Its host
changes the speed of one loop by a factor of 1.5 within a minute, so single changes were compared in one chain of relays
with a different binary in each, four runs with rotated positions.

## Causes

**The free list scattered the symbols.** Encrypting a cached symbol took 165 ns. From a pool of 160 MiB, prefetching one
ahead, it took 235 ns in random order and 190 in address order; two ahead, 201 and 173. A LIFO list reverses and shuffles
the blocks at each reuse, and gains nothing by it, because a confirmed symbol has already left the cache. The pool now keeps
a bit mask for each 64 adjacent blocks. Afterwards no instruction in the cipher had more than 1.2% of its function's samples.

**The acknowledgement waited for `unlink`.** `strace` showed 0.45 s for a spooled file of 3 GB, on ext4 with `discard`.
Status transactions are serial, so all other files waited too. The spool now unlinks a large file while it is open, and a
separate job closes it.

**Each spool read exceeded the 1 MiB transfer buffer** once it was rounded up to generations, and so took two system calls.

**The slow start belongs to this guest.** Touching memory that the host has not backed costs 3.5-4.3 s/GB, or about 1 s
of a first transfer. Touching it at start-up was not built: that only moves the cost out of the measurement.

| Change | Result alone | Kept |
| --- | --- | --- |
| Allocate in address order | Relay 1,772 to 1,555 ns a symbol | Yes |
| Prefetch two packets ahead instead of one | 1,555 to 1,541, within the noise; clear only in the loop above | Yes |
| Three batches for each `recvmmsg` instead of 16 (f997c53) | 1,541 to 1,525, within the noise. Slow links would need more calls | No |
| OpenSSL's provider functions instead of EVP | 1,244 to 1,044 ns to encrypt a packet. Portable relay 3,388 to 3,046; one of four runs showed no gain | Yes |
| Free a large file's blocks in the background | Removes the 0.45 s. 3 GB: 4.93, 3.18 and 4.58 to 5.39, 4.91 and 4.88 Gbit/s | Yes |
| Reads of 1.7 MB and a transfer buffer of 2 MiB | Source's workers 0.30-0.32 to 0.23-0.27 s/GB. No gain on the ground node | Yes |
| `-O3 -flto` for the packet path | 1,376 to 1,370 | No |
| Page-aligned socket buffers | 1,376 to 1,380 | No |
| Mixtures in a reused stack buffer instead of the pool | 1,376 to 1,376 | No |
| `relay_buffer_bytes` of 208 MiB instead of 128 | 6.85, 6.11 and 6.06 to 6.84, 6.35 and 6.76 Gbit/s | No |

Slow nodes lose nothing by the first two changes. In three simultaneous pairs of `emulate` on `small` at scale 0.03, the CPU
time fell by 2-3%, and the efficiency (0.93-0.94) and the peak memory were the same.

## The method

The in-process link emulation counts towards a node's CPU time, whereas UFTP's proxy does not count. `node_targets.py` now
puts the same proxy on each link; `--impairment in-process` is the old method. `--warmup-bytes` sends an unmeasured file
first. Neither is a gain of the code.

**Wrong guess:** the credit window was too small, because a file through the proxy reached 5.2-5.4 Gbit/s with the station
65% busy. The proxy had started each datagram's delay when it read the datagram, which added its own waits to the round
trip. With the kernel's timestamps, the same nodes reached 6.1-6.9.

## Result

Three alternating runs each. "Warm" is the proxy with `--warmup-bytes 1000000000`. The new code is 1b4a9a3, which also has
unrelated changes.

| Zen 5, 4 GB, against 58a0ce5 | File, Gbit/s | Its CPU s/GB | Relay, Gbit/s a core | Portable relay |
| --- | --- | --- | --- | --- |
| In-process, old code | 4.82, 4.96, 6.91 | 4.72, 4.66, 3.27 | 5.76, 6.28, 7.52 | 3.10, 3.65, 3.60 |
| In-process, new code | 6.90, 5.71, 7.50 | 4.01, 4.23, 3.38 | 6.75, 7.37, 7.82 | 3.88, 5.09, 4.60 |
| Proxy, new code | 6.57, 7.21, 6.74 | 3.89, 3.67, 3.86 | 7.17, 10.10, 8.01 | 4.01, 5.33, 5.21 |
| Warm, old code | 5.74, 5.93, 6.59 | 4.25, 4.15, 3.40 | 10.32, 7.67, 8.01 | 3.20, 3.14, 3.35 |
| Warm, new code | 6.79, 6.81, 7.16 | 3.95, 3.81, 3.34 | 9.33, 8.05, 8.76 | 3.58, 6.02, 3.68 |

Those runs reused one input file. The unchanged script writes a new one for each run, and without a warm-up it is slower,
probably because the page cache has then taken the memory that the host had backed.

| The unchanged script, new code | File, Gbit/s | Its CPU s/GB | Relay, Gbit/s a core | Portable relay |
| --- | --- | --- | --- | --- |
| Proxy | 5.29, 5.74, 4.96 | 4.10, 4.10, 4.13 | not run | not run |
| Warm | 6.36, 6.72, 6.83 | 4.06, 3.91, 3.63 | 7.73, 8.49, 7.83 | 3.87, 3.81, 3.93 |
| UFTP without encryption, 1 GB | 1.34, 1.26, 1.34 | 7.47, 7.95, 7.51 | | |

| 32 vCPUs, 3 GB, against 5013ec0 | File, Gbit/s | Its CPU s/GB | Relay, Gbit/s a core | Portable relay |
| --- | --- | --- | --- | --- |
| In-process, old code | 3.85, 3.75, 3.75 | 5.74, 5.94, 6.10 | 4.51, 4.20, 4.11 | 3.94, 3.33, 3.52 |
| In-process, new code | 3.75, 4.60, 4.23 | 5.89, 5.13, 5.63 | 4.22, 4.03, 4.61 | 3.50, 4.09, 3.84 |
| Proxy, old code | 4.04, 3.59, 3.42 | 5.52, 6.36, 6.47 | not run | not run |
| Proxy, new code | 4.48, 3.98, 4.75 | 5.20, 5.58, 4.93 | not run | not run |
| Warm, old code | 4.02, 3.62, 3.74 | 5.72, 6.35, 6.01 | 4.15, 4.25, 4.12 | 3.24, 3.92, 3.37 |
| Warm, new code | 4.60, 4.69, 4.42 | 5.01, 5.11, 5.21 | 4.92, 4.11, 4.59 | 3.86, 4.50, 4.38 |

Small files there went from 2,345-2,772 to 2,375-2,590 a second.

## What remains

The relay misses 10 Gbit/s. Of its 1,400 ns, the cipher takes 34%, `sendmmsg` 21%, `recvmmsg` 12% and mixing 8%; batches
already fill the 64 KiB that UDP allows. The target would need nearly all of the remaining quarter, in which no function
of ours has 2%. On the 32-vCPU machine the portable path is almost as fast as the default one. The likely cause, not profiled, is
that intel-ipsec-mb 1.3 uses VAES only with AVX-512.
