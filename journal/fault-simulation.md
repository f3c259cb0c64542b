# Randomized fault simulation

## Problem

A receipt deletes the only copy of a file. Each module had its own fault tests, but none combined faults of links, processes
and disks on whole nodes. 10,000 seeds must run several times a day on 8 shared cores, which allows about 0.1 CPU seconds each.

## Choices

Only the chosen option of each row was built.

| Question | Options | Choice and reason |
| --- | --- | --- |
| Size of a trial | Real file sizes; or small files with lowered thresholds | Small files on links of a few Mbit/s. A megabyte costs about 15 ms, so one real 8 MiB segment would exceed the budget. A trial costs 0.07-0.09 s |
| Checking the spool | Ask the running node; wait for a missing file at the end; or recover a copy of the disk | Recover a copy after every step that wrote. It trusts no state of the node and names the step that lost the file. Its cost grows with the spool, so `simulate` does it only at the end |
| Checking durability | Wait for a random power loss; or ask the disk at each acknowledgement | Both. Asking needs no coincidence: a missing store sync fails 77% of seeds, while a missing spool sync, which needs a power loss, fails 16% |
| Bit flips in memory | A hook in the relay; or a wrapper around the cipher | The wrapper, which needs no product code |
| Fault mix | Every kind in every trial; or a random subset | A subset, started near a submission, so that faults meet files in progress |
| Planted defects | Switches in the product; or patches | Patches |

## What it found

| Seeds | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 3 of the first 200 | A file was refused forever | The test's client never removed a damaged file, which the small spool rightly kept | The client cancels it after 3 s, as an operator would |
| 1 of 1,500 | Acknowledged but not durable | The disk model called any unsynced write not durable, even of identical bytes. It also missed data dropped by a failed sync | It compares the cached and the durable bytes |
| 3 of 600, once flips could hit headers | A link stayed usable but carried nothing | **Product.** After a flipped row mask, the receiver rejected the rest of the handoff forever | A session ends when its ends disagree |
| 1 of 4,000 | A link never came back | The link model's queue ([simulator](simulator.md)) | Drain at the current rate |
| 2%, after a change to credits | Relay buffer exceeded by up to 39% | **Product.** A floor of 8 symbols a port exceeded a 256 KiB buffer at MTU 9000 | A floor of 1 |
| 1 of 10,000 | Relay buffer exceeded by 4% | **Product.** Symbols returned by a dead link freed the send account, but not memory | Three parts, below |

No seed has lost a file or released a wrong one without a planted defect. Seed numbers are not stable across changes to the
generator, so the table gives rates.

The last row was first blamed on credit that a peer uses after its withdrawal. Holding that credit for 1 s changed nothing
alone (194 symbols in a buffer of 186), and neither did charging the returned symbols alone. Together they gave 187, because a
full buffer may still send its reserve. Setting 1/128 of the buffer aside for that purpose removed the rest. Efficiency on 60
satellites at scale 1 was 0.939 before and 0.941 after. The bound still depends on timing: a peer that uses withdrawn credit more
than 1 s late, or just as it leaves idle, can exceed it.

## Planted defects

`scripts/check-planted-defects.sh`, on the tree of commit 045b111. Each check passed without its defect.

| Defect | Failing seeds of 300 | First message |
| --- | --- | --- |
| `no-spool-fsync` | 49 | Accepted, but neither intact in its spool nor durable in the store |
| `no-database-fsync` | 56 | The same |
| `deletion-on-timeout` | 130 | The same |
| `silent-drop` | 80 | The same |
| `no-store-fsync` | 232 | Acknowledged, but not durable in the store |
| `receipt-before-release` | 156 | The same |
| `no-hash-check` | 66 | Released with another SHA-256 |
| `no-ledger` | 82 | Released more than once |
| `no-end-to-end-repair` | 109 | Unfinished 120 s after the last fault |
| `starved-tenant` | Not run; caught by `simulator_tests` | A tenant got 0.000 of its share |
| `unchecked-signature` | Not run; caught by `transfer_tests` | `RejectsForgedSignatures` fails |

The trials contain no 60 s backlog and no node that forges a receipt, so the last two need their own tests.

## Recovery from one fault

Simulated, 600 saturated satellites, one seed. A node is killed for good, and each second's goodput is divided by the bound that
remains. Without a fault the ratio is 0.93-0.96. Losing the busiest relay, a coordinator or the busiest station never took a second
below 0.94. Losing a ground node does:

| Scale | Segment | Back above 0.90 after | Lowest later second | No second below 0.90 after |
| --- | --- | --- | --- | --- |
| 0.01 | 8 MiB | 2 s | 0.81 | Not within 25 s |
| 0.01 | 1 MiB | 2 s | 0.84 | 22 s |
| 0.01 | 512 KiB | 2 s | 0.87 | 16 s |
| 0.01 | 256 KiB | 2 s | 0.85 | About 16 s |
| 0.01, later code, with payload | 272 KiB | 1-2 s | 0.83 | Not within 25 s |
| 1 | 8 MiB | 2 s | 0.88 | 8 s |

The later dip is the resending of the incomplete segments that the node held, which count as decoded only once. The first guess was
that this came only from unscaled segments, but even 256 KiB is several seconds of a flow at scale 0.01. The exact equivalent of 8 MiB
is 82 KiB, which was not tried on this fleet; it would triple the syncs of an emulation. So the target of 10 s is met at the real
rates, and at scale 0.01 only by the first return. The 25-satellite `RecoveryTest` failed with 8 MiB segments (20 s) and with 256 and
512 KiB (12 s), and passes with the 272 KiB that scenarios now use, so its margin is small.

## Two planted defects that were no longer caught

On 1a1a3d0, all 25 patches applied, and 23 were caught.

| Defect | Why it was missed | Change |
| --- | --- | --- |
| `no-late-retention` | No seed of 100 kept a file in the retry queue beyond every retention period | A long outage of the tenant, in 30% of the seeds. 12 of 100 now fail |
| `silent-drop` | The patch crashed a streamed upload, before a checker could report | The patch no longer streams a dropped file |

## Seed 8631 fails

At 6e82011, one of the seeds 1 to 10,002 reports a violation of promise 2. A power loss drops a file's unsynced index record, and while the satellite is down,
two bit flips hit the small pack that holds both copies of the file's description. The restarted satellite keeps the content and reports it for
`fleet send-unidentified`, but no longer knows its tenant or ID. The spool's code has not changed since the seed last passed; the simulated disk's random draws have.

The checker was not changed, so the seed still fails. Surviving it needs a description that can be corrected, for example by combining the two damaged copies.

## Behavior in detail

- `crossflow simulate-faults --count 10000` simulates one small fleet for each seed, with overlapping faults of links, processes, clocks and disks. It
  prints a command that reproduces each failure. Besides promises 1, 2, 3 and 5, it checks that every client has a final answer 120 s after the last fault, and that
  no fault raises a false alarm. It also tests evictions, expiries, listings, tenant delivery and commands, with restores of the catalog, and two copies while stores are added, retired and destroyed.
- Half of the seeds add *operator mistakes*, such as a wrong volume or a restored backup. The simulated operator
  recovers only after a node reports the mistake, and a mistake excuses only what it destroyed.
- `benchmarks/recovery/measure_recovery.py`: Kills one busy node, and prints when goodput has recovered.
