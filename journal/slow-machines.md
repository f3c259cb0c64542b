# Slow machines in the testbed

## The problem

On 128 real machines, a541ae8 reached an efficiency of 0.68 to 0.85 where the simulator gave 0.95, although the machines were 38 to 74% idle. The fleet ran at the
pace of its slowest store or ground node. The testbed could not show that:

- A scenario had one store, and each ground node had its own, equal write rate. Nothing was shared, and nothing could be slow alone.
- The scores hid it. Efficiency counts decoded bytes, including those that wait in a ground node's memory. Latency ended at the release, which on S3 is the time in the ledger
  record: a small file's p99 read 4 s where its receipt took 13.
- The table of where the time goes came from four scripts outside the repository. Two runs were left unverified, because a script erased the stores while checks still read them.

## Slow nodes and stores

`stores.csv` gives each store a rate and a sync time. The fault `slow` states rates and a sync time too.

**Rates, not a factor.** I first wanted "a quarter of the speed". The simulator's CPUs are infinitely fast, so a factor has nothing to multiply there. An earlier study had also found two
different failures behind one slow machine: slow writes gave an efficiency of 0.31, and a slow receiving thread 0.77. So a row names what is slow.

**In the simulator,** a job's bytes pass the node's rate, and then the rate of the store in which the job last synced. Concurrent jobs share each rate equally. The path of the sync
identifies the store, so the model needs nothing from the store's interfaces. A job still takes effect when it starts, and only its completion waits.

**In the emulator,** I compared four ways on paper:

| Option | Why not, or why |
| --- | --- |
| A decorator of the store's backend | It would cover S3, but the interface was being replaced, and a released executable lacks it |
| SIGSTOP and SIGCONT in turns | It slows a node, but no store, and has no counterpart in the simulator |
| seccomp notifications to the launcher | Two context switches for each write, and sandboxes often refuse them |
| **A preloaded library** that delays `pwrite`, `fsync` and `recvmmsg` | It works with any release, and leaves the product's code alone. It cannot slow S3 requests, so `emulate` refuses that |

The executable embeds the library, and the launcher changes the limits in shared memory. Writers take turns of 1 ms, since with whole writes a small file would wait behind 8 MiB.

### Both collapses, before any fix

`benchmarks/mesh/write_ground_scenarios.py`, seed 1, one run each, with the node code of a541ae8. The emulation ran on a shared machine with the stores on a RAM disk.

| Receipts a second of 40, 35 to 55 s after syncs begin to take 300 ms | Simulator | Emulator | Real nodes without the testbed |
| --- | --- | --- | --- |
| `chain_healthy` | 40.0 | 40.0 | |
| `chain_slow_node`: one of three ground nodes | **2.7** | **2.3** | 0.7 |
| `chain_slow_store`: one of three stores, behind one ground node | **0.9** | **0.8** | 0.7 |
| The same behind three ground nodes | 24.6 | 22.9 | |

The last row was my first attempt, and looked like a failure of the model. But three nodes run three times as many jobs against the store, and have three backlogs to fill.

| Efficiency; worst share. 60 satellites at `--scale 0.2` | Simulator | Emulator |
| --- | --- | --- |
| `fleet_healthy` | 0.94; 0.90 (at 0.4) | 0.94; 0.87 |
| `fleet_slow_node`: one of six writes at a quarter of its part | **0.57; 0.51** | **0.48; 0.42** |
| `fleet_slow_store`: one of four, likewise | **0.64; 0.54** | **0.74; 0.76** |
| `fleet_slow_receiver`: one of six reads its socket at that rate | **0.31; 0.24** | **0.48; 0.42** |

At `--scale 0.4` the simulator gives 0.39, 0.59 and 0.29, probably because the ground's memory does not scale and hides less. The two drivers agree on each collapse, but only to within 0.2 on its depth.

**A wrong result on the way.** The emulated slow receiver first scored 0.91. The library delayed one `recvmmsg` of many batches as a whole, which stopped the node for seconds. Its sessions ended
67 times, and the stations used the other nodes meanwhile. A node that is slow enough to look dead does less harm than one that keeps up its sessions. The library now reads one message at a time.

## Backhaul paths

A station's packets pass its shared uplink, and then a second link model for their path. A station without a row in `backhauls.csv` keeps the single model, so
its configuration has no key that a541ae8 would refuse. The bound takes the lowest of a station's downlinks, its uplink and the sum of its paths.

## The full-size procedure

- **The launcher samples its host.** It knows its nodes' processes, so no role is guessed from a name. Kernels count interrupts and stolen time for the running process too, so
  "other programs and interrupts" is a remainder, and can be slightly negative.
- **The limit** is the time at which the stations, at their capacity net of loss, could have received every byte, none before its submission. For seed 9141 it is 126.1 s, and the simulator's last receipt
  is at 148.6 s. Both agree with the earlier scripts.
- **The baseline uses today's launcher** with `--node-executable`, so both versions get the same clients, checks and scores.
- **A quarter of the speed** is a real-time process on each core that takes 15 ms of every 20. It took 76% of its host. Twelve ordinary busy loops take an unknown part, which depends on the victims' thread counts.
- **No barrier ends a run.** A dead host would make all others wait for its timeout. The servers stay until the next run or `stop` ends them.
- **Nodes first polled every 5 ms,** as in the earlier runs, and [now poll every 1 ms](late-polls.md). In the simulator, 1 ms raises the worst share from 0.83 to 0.865. It also sends up to five times the datagrams, and tunnels already took up to 19% of the cores.

### The question for five real machines

Does the procedure work on separate machines: one start time, a store on each ground host, the nodes of a541ae8, a database, a slow host, a partition, and a real power loss with
`--resume`? One machine cannot show it, and a minute of 128 machines costs 8.5 core-hours.

`full_size_trial` on five machines of 4 cores (89 files, 1.66 GB, one run each) kept promises 1, 2, 3 and 5. It is too light to score shares, and measures only the procedure.

| | Simulator, before any fix | a541ae8 | The three faults, before any fix | Catalog | Catalog, ground links and the faults |
| --- | --- | --- | --- | --- | --- |
| Efficiency | 0.926 | 0.937 | 0.665 | 0.798 | 0.615 |
| Last receipt, s | 62.7 | 62.4 | 76.9 | 63.5 | 72.0 |

The last two columns are 57a2d064 on a second cluster, with PostgreSQL on its own machine. The 0.798 arose almost wholly in the first six seconds, in which acceptances were three
times slower too, and that cluster's hypervisor took three to four times as much CPU time. I did not separate the build from the cluster.

The first attempt with faults lost one host's part: the power loss also ended the command that waited for that host, so I took it for finished, and started the next run. A resumed host ends last, since it verifies all its files again.

## What remains

1. Run `full_size` on 128 machines, and commit its table. The procedure has not run at that size, where the start, the disks and the placement's limit of 12 GB for each host are untested.
2. Give the testbed its own executable, and remove `[emulation]`, `routing` and `coding` from the node's manual. `--node-executable` needs the emulated network in the nodes' executable, so the new one must keep the `node` command.
3. The simulator's stores are directories, with six jobs for segments where S3 has 64. A simulated remote store would let it predict the full-size run. `emulate` needs a proxy to slow S3.
4. The simulated slow receiver has a fixed buffer of 16 MiB, and a simulated write is visible before it completes. Either may explain the differences above; neither was measured.
5. A policer, a shaper that passes bursts whole, and changing addresses are missing from `backhauls.csv`.
6. Launchers on several hosts run to the end of the drain, which is a quarter of a full-size run's cost. A resumed host could keep its verified releases.
7. The page of `crossflow report` does not draw the hosts' samples or the receipts' latencies, which only the time table has.
