# The ground's record of every accepted file

## The problem

A trial killed a satellite that held 498 open files. `fleet transfers` named 144, because a telemetry report has room for 2 to 16 kB, and none after the key was revoked.
A tenant learned of a cancelled or lost file only from `product.incomplete`, a day later, which listed the files that had arrived. No output had an estimate.

The same trial now lists 482 open files beside 18 releases, of 500, before and after the revocation.

## The protocol

A satellite sends *batches* of new and changed records. One is unconfirmed at a time. A *stream* of batches starts with every open file, and the catalog keeps each satellite's stream ID and
batch number. It refuses a batch whose predecessor it lacks, and the satellite then starts a new stream. That one rule covers a restored or lost catalog, a replaced spool, a cloned key and a
satellite that returns after `declare-lost`. Nothing is stored on board. A batch without entries, every 10 s with a backlog and 30 s without, renews the progress and the time as of which the list is complete.

| Carrier | Verdict |
| --- | --- |
| Status queries, which reach one ground node | They do not cross an open-loop downlink either, so they reach no further. They would have put a second protocol into the receiver |
| Periodic telemetry, which each relay limits to 0.09% of its link | Cannot crowd, but the trial's link of 4 Mbit/s gives 450 B/s, so 500 entries need over a minute (computed) |
| Messages to all ground nodes, paced by the source | Chosen. Relays of a541ae8 forward the new topic. One of the station's ground nodes records each batch |

A source cannot see a slow link further on, but its data is already paced for it. So batches get 5% of the bytes that the data has used, a burst of 4 kB, and without data 0.09% of the first link, up to 1 kB/s.
With 30 satellites, 3,000 files and one downlink of 1 Mbit/s (`AcceptanceTest`), all files were recorded after 3 s. In 300 s, 347 files were released instead of 348, and the uplink carried 7 B/s more for each satellite.

**Data does not wait for its acceptance.** That would stop an open-loop pass, and add a round trip to each urgent file. A first batch leaves before the data, but the next one waits for 2 s, and a file
that is acknowledged by then is never reported: the ledger has it. So the promise is that the catalog knows each file as of a stated time, and not that the row precedes the release. Files of under about 1.6 kB can outrun their entries.

On an idle machine with 32 cores and tmpfs, 20,000 files of 1 kB moved at a median of 6,966 a second with the record (6,523 to 7,206), and 7,193 without (6,587 to 7,340), in five alternating runs each.
The record was slower in each pair, by 0.3 to 4.2%. The target is 6,000. That was at 76220d4c, before the change of the next section.

## One writer

At first, every ground node wrote a batch that named no recorder, and the satellite then named the first that confirmed it. Writes are idempotent, and no test had more than three ground nodes. With 600 satellites, 32 ground nodes and PostgreSQL,
about 2,400 acceptances caused 43,000 insertions in 30 s. Transactions took up to 9 s, and each timeout sent a batch to all nodes again. Small files waited for 30 s.

- The router tells a ground node which others have the same copy. The one with the lowest ID records it, and each second timeout selects the next.
- A read without the lock answers repeated batches, and finds whether the ledger has any of the entries. The transaction moves the ledger's cursor back to that read, so a release in between is not missed.
- A transaction takes no further batch beyond 200 statements, and the pause after it is ten times its latency, from 0.5 to 10 s.
- A node that sees another one move the ledger's cursor leaves it to that node.

With 100 satellite processes, 8 ground nodes and PostgreSQL, 400 files then took 400 insertions and 19 transactions in 20 s, with 17 ms in statements. I did not repeat the full size.

## Signatures

At first the batches were unsigned, like telemetry. A relay could then send an empty inventory in another satellite's name. That made its files `missing`, and `declare-lost` announced them as lost.
The satellite now signs each batch, and only the recorder verifies it. A satellite sends at most two batches a second, so the cost does not grow with the rate of files.

- **The certificate** (about 400 bytes) is only in a stream's first batch and in repetitions, because it is several times an idle batch. A recorder that lacks it asks for a repetition; waiting for the timeout of 4 s failed a system test in one of three runs.
- **A signature alone does not stop the replay** of an old stream's first batch, which has the same effect. So a stream names the one that it replaces, which the satellite learns from a refusal. That costs one round trip after a restart.
  A table of used IDs would grow, and would still admit a stream that a relay has withheld. A declared loss and a restore set the ID to a time instead of 0, which every first batch after a start names.
- **Confirmations stay unsigned.** After a false one, the catalog refuses the next batch and keeps its time, which a relay can also achieve by dropping.

The test of the slow downlink then recorded all files after 2 s, and released 346 files instead of 348.

## The table

`acceptances` has the files that are not released. Only the ledger ends a file: one pair of statements applies its outcome, to a batch's rows and to new ledger rows, which a cursor follows once a second. A released file's row is deleted,
and a cancelled, evicted or expired one's stays, as the queue of its webhook and the description for tenants. I first planned for the satellite to report each end, which doubles the entries and fails for a satellite that dies before its receipt.

`storage_benchmarks --benchmark_filter=record_backlog` records 120,000 files of 600 satellites. Each variant ran once, on a machine with a load of 30 to 50:

| Variant | An entry, SQLite and PostgreSQL | A list of 1,000, SQLite |
| --- | --- | --- |
| With a second partial index of the open rows, by age | 37 and **531** µs | 155 ms |
| Without it | 31 and 54 µs | 307 ms |
| The list in the order of the remaining index | 35 and 53 µs | 372 ms |
| That index covers the count | 30 and 61 µs | 17 ms |

PostgreSQL had planned on empty tables, and scanned the wrong index for each batch. Removing a released row takes a further 20 and 30 µs, and the insertion of the release itself 24 and 170 µs. So a backlog of 6,000 files a second
would take 30% of SQLite's write lock, and 55% of PostgreSQL's. One recorder writes at most about 400 to 1,000 entries a second, so the record lags behind such a backlog, and `fleet transfers` says so. An estimate for a tenant with 33,000 queued files takes 0.2 to 0.3 s.

The stores' backup gets only ended rows, and those of a satellite that has been silent for a minute. Its records are never removed, so saving every row would have kept each backlogged file twice for good.

**A loss is not in the ledger.** A cancellation there would give each file exactly one event, but a satellite that returns could then deliver nothing. So `lost` can be followed by a release. A file that a
new stream lacks becomes `missing`, and raises an alert but no event, because the right volume may still be mounted again.

**A store's loss uses the same row.** `store lost` also lists files that tenants have taken, so such a release is only `missing` to its tenant. `store resolve --as lost` writes the row `lost` in the ledger's transaction.
An unresolved publication becomes `queued` instead, because its satellite has asked for it, and a new inventory checks that.

**The list in telemetry stays.** It has the wait reasons, works while the catalog is down, and is all that a satellite of a541ae8 sends. Current telemetry overrules a row, and rows replace overdue telemetry.

## The estimate

The simulated fleet has 25 satellites, 3 tenants and 300 files of sizes that vary a hundredfold, on six satellites of uneven load. Each file gets an estimate after 15, 60 and 120 s, and waits of under 10 s are omitted. The cells are the median and p90 of
the error relative to the true wait. The first five rows ran on seed 1 at four times the later rates and sizes.

| Estimate | Static backlog | One slow satellite | New files arrive |
| --- | --- | --- | --- |
| The tenant's unsent bytes over its share, as the trial proposed | 213%, 1,181% | 142%, 1,122% | 180%, 1,249% |
| The bytes ahead on the file's satellite over that flow's grant | Over half have no grant | The same | The same |
| The same where there is a grant, and otherwise the next row | 21%, 77% | 47%, 99% | 39%, 78% |
| The bytes ahead in the whole fleet, in the senders' order, over the tenant's share | 16%, 46% | 33%, 99% | 26%, 45% |
| The later of the previous row and the grant's estimate | 16%, 50% | 33%, 99% | 28%, 51% |
| The fleet's order alone, seeds 1 and 2 | 15 and 19% | 24 and 46% | 25 and 28% |
| **Or, if later, the satellite's bytes ahead over its links' capacity,** seeds 1 and 2 | 15 and 19% | 22 and 35% | 25 and 28% |
| The same on seeds 3 to 5, which were not used for the choice | 14 to 19%, 58 to 62% | 22 to 39%, 77 to 94% | 23 to 30%, 47 to 55% |

I expected a flow's own grant to predict its files. But a tenant's share moves between its satellites from round to round, so a grant says little. In one run that I inspected, long waits were estimated too long, which fits a share that grows
as other tenants finish. The slow satellite's smallest files were estimated at 10 to 80 s, and waited for 245 to 320 s.
The oldest file's eighth of the tenant's share was all of that satellite's links, so it sent its files in the order of acceptance. Without that rate, files of 124 to 470 kB arrived after 12 to 60 s instead of 101 to 313 s.
c772db7c limits it to half of the links. The table precedes that change.

## Checks

Each trial of `simulate-faults` runs the protocol, and half of them declare a live satellite lost. The auditor needs no clock: the files that a satellite holds while the catalog has batch n must be known once it has a complete batch n + 2.
At the end, each row must have the ledger's outcome, or else the satellite's state. My first version skipped that last check in every trial, because it waited for more time than a trial has. Its counter of missing files, which stayed at 0 in 1,200 seeds, showed that.

Seed 3400784 then found a row that stayed `cancelling`: the satellite had finished the cancellation, and a restore had taken it from the ledger. A satellite now reports such a file as `missing`, which the ledger normally overrules.

| Planted defect | Seeds of 300 that fail |
| --- | --- |
| A new stream omits the earlier files | 32 |
| A cancelled file's row is deleted | 108 |
| A vanished file stays queued | 20 |
| The catalog takes a batch after a gap | 1 in an earlier form, so a unit test checks it |

Other simulations omit the protocol, as they omit telemetry (`records_acceptances`). With it, two tests failed on their fixed seeds. Both hold only for most seeds, and the unsigned batches worsened neither:

| Test, from seed 101 | Without the batches | With them |
| --- | --- | --- |
| `SmallFilesThatWaitForASlowReceiver...`: failures of 200; the last receipt's median and p90 | 44; 3.51 and 6.63 s | 23; 3.51 and 4.75 s |
| `AHundredSlowTenants...`: failures of 60; mean efficiency and worst share | 3; 0.9542 and 0.9496 | 2; 0.9541 and 0.9499 |

A review ran 5,000 further seeds, of which four failed:

- **5500176** was the auditor's error. A file was acknowledged, a restore took it from the ledger, and it was submitted again within two batches. A sample now keeps only the files that stay in the spool.
- **5500373** was a second publication. A store was lost between a publication and its commit, and the store of the copy had one error during the recovery, which skipped the copy for good. Failing that recovery would have
  let two dead stores block each other's retirement. The copy now becomes `orphaned`, which blocks its file ID until the repair can import it.
- **6100077** left a new store unusable. A repeated `store add` trusted the unsynced record of an interrupted one, and a power loss removed it.
- **6100801** was the trial's error. Its operator ignored that `store resolve` had failed on a node with an earlier fault.

## Behavior in detail

- A satellite in contact signs and reports each accepted file to the catalog within seconds, at a few hundred files a second for the fleet, and `fleet transfers` says as of when its list is complete. These reports use at most 5% of the bytes
  that its data uses, and no data waits for them. For a satellite of 0.3.0, or while the catalog is down, the list has only the oldest 20 to 150 files, and none after a revocation.
  Reports need feedback, so they do not use an open-loop downlink.

## What remains

1. Measure the record's lag with 600 real satellites under backlog. Each entry is one statement under the write lock, so statements of many rows are the next step.
2. `fleet transfers`, the fleet's metrics and each estimate scan the open rows, and on SQLite an estimate also its tenant's ended rows. Above 200,000 queued files, a tenant gets no estimate.
3. The estimate knows neither the contact plan nor the other tenants' backlogs. A satellite out of contact gets none, although the plan has its next pass.
4. A relay can understate a batch's age, so a delayed list looks current. A challenge in each confirmation would bound that, if the confirmations were signed.
5. `declare-lost` and the end of an inventory change all rows of one satellite in one transaction.
6. Ended rows [are never removed](shared-store-checks.md#smaller-findings), like the ledger's. The page's button for `declare-lost` needs a stale satellite, so a revoked one or missing files need the command.
7. While a publication is unresolved, `fleet transfers` has the file only from telemetry. `releases list` shows a missing release like any other.
