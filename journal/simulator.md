# How the simulator advances time

## Problem

Tuning needs many runs of 600 satellites, the largest fleet has 6,000, and fault testing needs 10,000 small runs. All must
use the product's own code, and a seed must reproduce a run. The design model took under a minute for 600 satellites, but
it had no packets, disks or faults. A real 600-satellite run at scale 0.01 carries about 300,000 packet hops a second.

All figures are from an 8-core virtual machine with a load average of 15 to 130, so CPU times include cache contention.

## Options

Only the chosen option of each row was built. The others were rejected by reasoning, not by measurement.

| Question | Options | Choice and reason |
| --- | --- | --- |
| Scheduling | One event queue with an event per packet; or steps on the nodes' poll grid | The grid. The daemon also batches work on that grid, so a per-packet queue would test timing that the product never has. It would also be serial |
| Parallelism | Lookahead from the shortest link delay (about 2 ms); or one barrier per step | The barrier. A packet always arrives after its send time, so it is delivered in a later step whatever its delay |
| Threads | OpenMP; or a loop in which the caller runs whatever no thread has claimed | The loop. An OpenMP barrier waits for every thread to be scheduled, and spins by default |
| Packets in flight | One allocation each; or one pooled buffer per port and step | The pooled buffer. The link model decides each packet's arrival at send time, so a lost packet is never stored |
| File contents | In memory (6.5 GB submitted in 70 s at scale 0.01); or recognized as generator output by the disk | Recognition. A 2 GB file goes through the whole stack in a 72 MB process |
| A node's memory | An allocator hook; or the heap that is freed when the nodes stop | The latter. It gives only a mean, but the product's binary keeps the normal allocator |

## Results

| Run, at scale 0.01 unless stated | Simulated | CPU | Peak memory |
| --- | --- | --- | --- |
| 60 satellites, with payload (efficiency 0.946, share ratio 0.875) | 120 s | 14.7 s | |
| The same without payload (0.945, 0.873) | 120 s | 4.1 s | |
| 600 satellites, saturated, without payload | 70 s | 74 s | 0.37 GB |
| The same at scale 1 | 32 s | 251 s | 2.0 GB |
| 6,000 satellites, without payload | 8 s | 190 s | 2.6 GB |
| One 200 GB file at scale 1, with payload, hash verified (efficiency 0.864) | 681 s | 1,695 s, without the final hash | 1.4 GB |

All of these ran on commit 045b111 or earlier. In the last run the heap was 0.85 GB after 63 s, 1.48 GB after 378 s and 1.53 GB
after 630 s. At the end a node freed 0.25 MB or less, and no relay buffer exceeded 66 MB, so the rest is the simulator's. It is
probably the pooled packet buffers, which never shrink; that was not confirmed.

## Wrong guesses

- **That packets would dominate.** A packet hop costs 0.34 us at scale 1, but 3.1 us at scale 0.01, where a node handles
  about five packets a step. The profile is then flat, with no function above 8%, and it is led by functions that do
  little but touch a node's state first: the fleet does not fit in the cache. The simulator's own functions are about 11%.
  So a hundred times the bytes cost only 7 times the CPU, and lowering the scale further gains little.
  Prefetching the due packet buffers was added, but its gain was not measured alone.
- **That a link's queue could be timed at the rate of the send time.** Fault seed 1707 queued a 9 kB packet behind three
  stacked bottlenecks, and the link stayed busy for minutes after they had ended. The slow recoveries that this caused were
  first blamed on the capacity estimator. Draining the queue at each interval's own rate took the four slowest passing seeds of
  4,000 from 65-102 s to 13-23 s.
- **That a scaled run represents the full rate.** At scale 1, downlinks with independent loss were only 82-99% busy
  (efficiency 0.90), while at scale 0.01 they were full (0.95). After the next forwarding change, which among other things
  exempted downlinks from the window, scale 1 gave 0.95. Check forwarding changes at both scales.

## Finite storage speed

An infinitely fast store hid the question of who waits when the store is the bottleneck. A job now pays for its file bytes
and its syncs, and the jobs of a node share one rate. A FIFO device was rejected without a trial, because a small file
would wait for a 200 GB one, which no real disk requires.

A stated rate follows `--scale`. The defaults follow the links, but stop at 16 Gbit/s, as the disks of `emulate` do not
shrink. A second reason was the guess that a scaled intake would violate promise 4, because the score counts a file from
its submission. One run did not support that: on 60 s of `nominal` at scale 0.02, a scaled 16 Gbit/s gave an efficiency of
0.947 and a share ratio of 0.94, against 0.948 and 0.92 with the default.

## A second profile

The target was three times the speed, and it is **missed**: the profile of 150 satellites at scale 0.02 has no function above 5%.
Receiving packets takes 32%, the control plane's polls 19%, sending 13%, the idle fleet agent 8%, and `malloc` and `free` 12% across all of them.
The solver takes 2%. Nearly all of it is the product's code, waiting for memory.

| 10 s of `saturated` at scale 0.02, four runs at a time | CPU seconds of three runs |
| --- | --- |
| Unchanged | 53, 37, 42 |
| Stepping the nodes in alternate directions, to reuse the cache | 49, 37, 46 |
| mimalloc 2.0, preloaded | 46, 34, 34 |
| **glibc with an unlimited thread cache and huge pages** | 39, 34, 33 |

`scripts/benchmark.sh` sets the last with `GLIBC_TUNABLES`. It is not in the binary, because the daemon is the same program and must return its memory.
Link-time and profile-guided optimization were not tried.
