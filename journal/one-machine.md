# The whole fleet on one machine

How much of `steady` can 643 processes carry on 32 cores, with spools and store on a RAM disk? The target is 10 Gbit/s.

## Roofline

A byte makes about ten crosslink and downlink hops plus the backhaul. At the measured 7 Gbit/s per relay core, that is
12.6 CPU s/GB. It is also hashed five times (twice on acceptance, once on the ground, twice by the checker), for 3.8 s/GB.
32 cores would then carry 15 Gbit/s with full batches and warm caches, before any disk copy. The run costs about 40 s/GB,
because a process wakes with cold caches for a few packets.

## Profile

At scale 0.2, as parts of the busy samples: libcrypto (SHA-256) 14%, AES-GCM 9%, clearing new pages 7%, wake-ups and
context switches 10%, socket copies 5%. The rest is flat. At scale 0.3, clearing new pages was 20%: this virtual machine
backs memory on first touch, and a RAM disk touches new pages all the time.

`top` showed the launcher and a ground node at 100%, and I took them for the bottleneck. Samples per thread showed 2% and
12%. No single thread limits the run.

## Attempts

| Attempt | Result |
| --- | --- |
| MTU 9000, scale 0.3, 20 s | 3.4 to 4.2 Gbit/s; medium p99 12.7 to 5.3 s; 19% less CPU |
| Huge pages for each process's heap, scale 0.01 | 5.90 to 5.87 cores, and 9 MB more per process. Not kept |
| 20 ms polls, scale 0.01 | 5.9 to 4.1 cores, but the share ratio of `huge_files` falls from 0.883 to 0.860. It stays an option |
| No address randomization | About 10% less CPU (event-loop.md). Kept |

The 20 s runs understated the limit, because start-up page faults dominated them. With 60 s runs and the later relay and
storage changes (node-speed.md), MTU 1500 keeps up at 5.0 Gbit/s and MTU 9000 at 8.1 Gbit/s, for 27-33 CPU s/GB. I did not
separate the two causes, and the machine's processor may have differed.

What remains is fewer hops at light load (ECMP needs 3.4), and fewer, larger batches per wake-up.
