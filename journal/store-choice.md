# Choosing and leaving a store

## The problem

At full size, ground nodes waited for a store 28 to 39% of the time, against 4% for an earlier build, and the last receipt came up to 21% after the simulator's.
The records named no file's store, so three runs of seed 60493 logged every placement, request, transaction, bypass and repair. Runs A and B had the same machines.

| Run | Code | Efficiency | Small p99, s | Last receipt, s | Moves | Bypasses | Written to the stores, GB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A | 18fe718 | No record: one store filled its disk | | Open at 210 | 1,578 | 115 | 496 |
| B | The same, with the marks of stalled stores as a small penalty, and no latency filter | 0.919 | 4.7 | 155 | 5 | 16 | 304 |
| C | 91a22f8: this design, and the first record of acceptances | 0.922 | 28.7; 1.8 from second 42 | 162 | 95, all in the first 20 s | 4, all in the first 20 s | 312 |

Run A was a congestion collapse under default settings:

1. The first 2,000 files saturated the catalog's write lock, at about 750 requests a second. A transaction took 0.3 to 1 s.
2. A job with several transactions then took 3 s, and its node marked *the store* as stalled, for all nodes and for 30 s. By second 15, all 32 stores were marked.
3. Each node avoided the marked stores, so the last unmarked one got all new files. It had 600 concurrent writes, since a file's first segments have no window.
4. That store took 150 to 200 MB/s, but each of its files got under 12.5 MB/s, so they all moved to the next unmarked store.

In run B, every large repair followed one station's bypass, and belonged to one file below 1 GB. Such a file went to one ground node, at up to 250 MB/s.
The bypass then split its streams between two nodes, and the source found that out 6 to 20 s later.

## The design

| Rule | Reason |
| --- | --- |
| A store is slow only if all nodes together get under a quarter of another store's rate from it, for 2 s | A busy store needs no mark: its unwritten bytes already repel new files |
| An upload moves only if it then finishes sooner, and has waited as long as sending it again takes | It replaces the fixed 12.5 MB/s, below which a store with 30 MB/s kept a file for minutes |
| A segment's wait in the queue counts, and not only its write | The write window keeps a slow store's writes short |
| A slow catalog ends the evidence against a store, and defers hedges | A hedge's claim revokes the earlier one. In run C, one small file had a new attempt every 3 s for 30 s |
| Slowness excludes at most half of the stores | Errors still exclude any number |
| An upload counts as load for 5 minutes after its last segment, not 30 s | Shorter files preempt a large one. Three of those once resumed in one store |
| A file's other segments wait until its store is known | They then have that store's window |
| One thread of a node registers a file, and reads before it writes | A file of five segments made five write requests |
| Files are striped from 64 MB, not 1 GB | Run C had no bypass after second 20, and repaired 845 symbols after second 120, against 308,000 in run B |
| A small file's first hedge follows after 1 s, not 3 s | It is compared with other small files, not with segments |

The rules ran together, so only run B gives one its own gain: weaker marks alone end the collapse. In run C, the last large files got their receipts within 1.6 s of their last bytes, against 13 s in run B.
Its last file came from a host that lost 61% of its CPU time to the hypervisor.

## A call and its hedge

With two stores of 1 Mbit/s, 20 files of 100 kB had no receipt after 57 s, and their last one after 123 s; the rates allow 8 s. Each batch was hedged twice, and each call that found its claim revoked
made a new one, which revoked that of the others, up to five times. An earlier call now yields once a later one repeats its claim. That gives 50 s (single runs on a shared machine).
Yielding at the first revocation would be faster, but the hedge may be in a hung store, and the file would then wait for the timeout of 5 minutes. The remaining repetitions are a known issue.

## What failed

- **TCP was not the cause.** On nine machines, one host took 2.5 Gbit/s of uploads beside its streams, also with busy cores. At 1.5 Gbit/s it lost 0.7% of its datagrams, and 0.1% with connections paced at 400 Mbit/s.
  Pacing would cap one connection everywhere, so it was not kept. The loss into the ground hosts fell from 7% to 1.6% without it.
- **A replay** of four runs' arrivals against ideal stores of 150 MB/s ended at 149 to 164 s under every placement rule. That showed that the rule's inputs were wrong, not the rule.
- **A flag that a node withholds credit,** to defer the source's repairs, changed nothing in eight seeds. The repairs that it should have prevented came from streams that move while a new catalog is created.
  Striping made those repairs more likely: 8 of 8 seeds instead of 6, among them the one that a test had pinned. That case is now a known issue.
- **Run C's first 25 s** had transactions of up to 9 s. The record of acceptances had taken the write lock for 380 batches a second, most of them repetitions. The first version of the rule about a slow catalog
  saw only finished transactions, for 1 s, so it still allowed 95 moves.
- **Forgetting all evidence beside a slow catalog** kept an upload in a store that hangs, for as long as one transaction in 3 s took 300 ms.
  A period without any progress now counts after 30 s, or 20 times the catalog's latency if that is longer. A store that is only slow stays excused.

## What remains

[A later entry](shared-store-checks.md) shares the checks of the stores, which were 2,900 requests a second, and takes the segments out of the write lock.

A bypass by one station still splits streams if the next node cannot pass them on within 0.5 s. That node could tell the source at once.
