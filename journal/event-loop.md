# The event loop and the emulated network

## Problem

One binary must relay gigabits on one core, and also run as 643 processes on 8 cores. The design study measured the
costs: 3.2 CPU s/GB for UDP with `sendmmsg` or io_uring against 0.13 with GSO and GRO; 10-35 us for a wake-up, so that
a 1 ms tick in 640 processes takes 6-13 cores; and 20-31 us a batch for a separate impairment process.

All figures below come from an 8-vCPU Zen 5 guest that other work kept at a load average of 6 or more. CPU time for
the same job varied by 30% between runs.

## The loop

A step runs posted tasks, drains the sockets, polls the node once, and sends with one `sendmmsg`. Deadlines are rounded
up to a grid that all processes share. If the next step is due at the next grid point, the loop does not watch its
sockets, so a busy node makes three system calls per step. An idle node sleeps until a datagram or a deadline.

The loop calls `ppoll` directly. Asio's reactor keeps a socket registered with epoll, so each batch would wake the
process, and Asio has no GSO, GRO or batched calls. This was decided from its interface, not measured.

## Where the link model runs

| Option | Consequence |
| --- | --- |
| The sender holds each datagram until it arrives | A second timer per hop. The receiver sees the sender's wake-up time, up to 10 ms late, and that error goes into the capacity estimate |
| The receiver runs the model on kernel timestamps | Lost packets cross the socket too. Needs a socket per terminal, and CPU contention looks like queueing |
| **The sender runs the model and prefixes the arrival time; the receiver holds the buffer** | One socket per node, and arrival times equal to the simulator's. Datagrams in flight survive a killed or paused sender. Costs 16 bytes on the real socket, and hosts must agree on UTC |

Only the last was built. On an emulated 20 ms round trip, the link measures 20.0 ms. Its cost is that an idle receiver
wakes twice for a datagram: in a 71-process run, 19% of the satellites' wake-ups did not poll the node, and 30% with
no files. A real network does not have that cost.

## What was tried

| Change | Result |
| --- | --- |
| Prefetch a held datagram before it is decrypted | About 4% of relay CPU, relative to the ground node of the same run; near the noise. Kept. The first attempt gained nothing, because GCC removed a function that only prefetches |
| Keep every receive buffer instead of 256 | Not measurable alone. Kept, because it is simpler |
| Deliver after each `recvmmsg` instead of after draining the socket | Relay 5.6-5.8 against 6.0-6.4 Gbit/s per CPU second, in three alternating pairs. Reverted |
| At most 256 datagrams per poll, to stay in the L2 cache | 5.3-7.2 against 5.8-6.6: no visible gain. Reverted |
| `SCHED_BATCH` for 71 nodes | 12.0 against 12.4 CPU s, in one simultaneous pair. Not adopted |
| No address space randomization for 71 nodes | 11.2, 13.2 and 12.3 against 12.4, 14.5 and 13.8 CPU s, in simultaneous pairs. The likely cause is that equal addresses let processes share branch predictor state. For emulated nodes only |

The wrong guess was that system calls would dominate a large emulation. `ppoll`, `sendmmsg` and `recvmmsg` together
were 21% of the samples, and no function outside the kernel had 2%: each step starts with cold caches.

## A relay's profile

At 5% loss and a 20 ms round trip: kernel 35%, AES-GCM 27%, stalls on symbol memory 10%, mixing 8% and the emulation
4%. This kernel zeroes every page that it allocates (`init_on_alloc`), including socket buffers. The same relay on plain
sockets without loss reached 8.1 Gbit/s per CPU second, against 6.0-6.5. The study's 21.7 reused one cached buffer,
whereas a real relay keeps each symbol for a round trip, which at these rates exceeds the cache.
