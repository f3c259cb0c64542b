# The audit of a whole deployment

## The problem

The older audits ([promise-check.md](promise-check.md)) each fail one part: the satellites' disks, commands, deliveries, or one fault of the catalog at a time. None had a synchronous standby,
changed the list of stores, or let a procedure of the manual overlap with another fault. This audit does, and compares what clients saw with [the promises](promises.md).

```sh
tests/system/audit_deployment.py --seed 1 --count 8 --jobs 4 --duration 120    # as root; about 6 minutes, and 3 more for each timeout
tests/system/audit_deployment.py --check DIRECTORY                             # checks a kept record again
```

Each run has its own network, mount and process namespaces. `--faults` selects kinds, and `--output /dev/shm` spares the disk; a run writes 1 to 3 GB. It is not in the test suite, because
it needs root and its waits depend on the machine's load. `test_deployment_audit.py` is: it gives each of the checks doctored records.

| Part | What runs |
| --- | --- |
| Nodes | 6 satellites that relay for each other, with 3% loss; 2 stations; 3 ground nodes |
| Catalog | Odd seeds: PostgreSQL with a synchronous standby. Even seeds: the default SQLite file |
| Stores | Two directories on their own volumes and a prefix in MinIO, at first |
| Load | About 35 submissions a second from empty to 17 MB, by HTTP, `send`, watches, products and `fleet send`, with repetitions, rival contents, cancellations, evictions and commands |
| Tenants | 45% delivered to a directory and removed; 25% with two copies; 22% taken straight from the stores; 8% delivered to a bucket, under a quota. Webhooks refuse 3% |
| Readers | Events, status, a cursor, `releases serve`, `/v1/releases`, `/v1/progress`, `fleet transfers`, `fetch`, and at the end `verify` and `usage` |
| Overlapping faults | Each process is killed, terminated, paused or slowed to 5%; stations and ground nodes lose their state; links are cut one way or both; volumes are unmounted, read-only or full; the database and the bucket are cut off from some nodes |
| Procedures, one at a time beside those | A failover; two primaries that both commit; a restore or loss of the catalog; adding, retiring, restoring or destroying a store; the loss of a store with the catalog |

The operator in the audit follows the manual and answers truthfully. At the end, 1,000 used file IDs are offered again with other contents.

## What it found

No run lost a file that the manual protects, released a wrong one, or released an ID twice while its record survived. Each fix has a regression test.

| Finding | Cause | Fix |
| --- | --- | --- |
| After a restore of a backup that preceded a store's loss, no receipt ever came again | The restored catalog looked for that store's open sessions in the store that had got its archives | The recovery closes such sessions, after it has imported the archives |
| After `store adopt --lost`, `store lost` gave no warning, although 34 releases were unknown | Only a restored store was compared with the fleet's heads | Each session that only the fleet remembers becomes a gap, which later rebuilds keep |
| With a lost catalog, `/v1/releases/ID` answered 404, "not released" | The database's NotFound reached the client | It is 503 |
| A restored catalog denied later releases for as long as it waited for an adoption | Only a later epoch in a store marked it as unrecovered, and two errors preceded that check | A node marks it at its first read |
| A delivery that started before the nodes after a restore repeated a file | Only a node compared `complete_history_id` with `get_history_id()` | `OpenCatalog::start_query` does so for a writer, which also covers named files and removals. Deliveries now wait for a node after a promotion or a change of SQLite's schema, too |
| `store show` and `/v1/stores` said that no file lacked a copy while the node had no count | 0 was the initial value | The count is null until it is known |
| `complete_time` covered up to 2.4 s of files that the catalog lacked | It came from a message's age, which omits retransmissions | The satellite dates the batch |
| The same, by up to 0.8 s | A client's response precedes the node's task, and the thread can stall between its tasks and its poll | The date is that of the previous step |
| A loss of the catalog copied files again whose webhook had been failing, however old | The backup saved a published copy as waiting until its event succeeded | It saves the publication |
| `store lost` listed a taken file of an intact store | The volume returned between two reads of an adoption, and got a new identity | The adoption fails, and can be repeated |
| The retirement of a bucket never ended | It counted objects of interrupted releases, which no listing names | The last 200 objects of a tenant are compared with the catalog |
| Three runs never recovered from a slow MinIO | Each of 590 waiting threads opened up to 64 connections; two nodes had 11,700 | A store's threads share 256 further requests. The same seeds then passed |
| A ground node needed over 90 s to stop beside a slow bucket | It waited for each running call, with all its requests and retries | It exits after 15 s, as in a crash. With a paused MinIO and one file, the test takes 22 s instead of 75 |
| `store adopt` exited with 4, "epoch N of the catalog has ended" | Another node recovered the adopted catalog at the same time | The steps after the adoption's commit are tried three times. A test runs the other node before each operation; the audit has not run since |

Two are [known issues](../docs/known-issues.md), which the checker excuses: stale answers from a restored catalog or a former primary that no node has checked yet (5.5 s in one run), with repeated deliveries from the latter, and a backup that has one copy for minutes after a store's outage.

My wrong guesses: I first took `complete_time` for the time of arrival, and my first two tests, with a long delay and a paused ground node, passed on the old code. Only loss reproduced it. I then
excused the remaining cases as an effect of suspending the satellite, until one appeared without a suspension.

## A receipt for a file that was never published

Seed 7113004 of `simulate-faults` had two copies. A node died between a proposal and its rename, and an operator deleted `publishing/`. The closer rightly recorded the publication as unresolved,
so the first guess, that the rebuild infers a publication from the absent blob, was wrong. But the repair made every unresolved file with an intact copy a release, listed at that copy, and the satellite got a receipt.
The content was durable, but a tenant who polls its directory never got it, and no fault told anyone to read the listing.

The repair now does so only if the original's store is lost, adopted, restored, or holds a damaged original. Otherwise the file stays unresolved, as with one copy, and `store resolve --as lost` has it sent again.
The price is that two copies no longer spare the operator after a crash on NFS. Teaching the checker to accept a listed copy was rejected, because it would have hidden that silent omission.

## Two repeated publications after the loss of a store

A store was lost between a file's rename and its transaction, and another store failed during that recovery. Only the second copy's record then shows the publication. `orphaned_copy_test.cpp` has both cases.

- **Seed 7109315 of `simulate-faults`.** The copy's row was `orphaned`, with neither a claim nor a file. When its store returned, the session's archive preceded the import and omitted the record.
  The import prefers an archive to the entries, found nothing, and allowed a new claim. An archive now waits for its session's orphaned copies.
- **Found by reading the import's condition.** Any claim of the file ID prevented the import, also a revoked one whose skipped store could not close its session. The import now ignores revoked claims, which cannot win.

Both tests failed before their fixes. Seeds 8300000 to 8300999 then passed.

## What the checker excuses

A check is only as strict as its exceptions, which are all in `facts.py` and `checks.py`:

- A file with one copy may be lost if it was in a destroyed or restored store and `store lost` lists it. Its ID may be used again only after `store resolve --as lost`, or if the catalog went with that store.
- A cursor may repeat after a rollback of the catalog. A delivery may repeat, or need `--abandon`, if the rollback came within 2 s. Each overlapping fault of a ground node, store, database or delivery extends that time.
- Stale answers and repeated deliveries are not checked while two primaries run. Nor are stale answers between a restore and the first check of a node.

## Runs

The machine was shared, with a load average of 100 to 250 on 32 cores. Each run had 80 to 120 s of faults. Only completed runs are counted.

| Seeds | Code | Runs | Submissions | Faults | Result |
| --- | --- | --- | --- | --- | --- |
| 3 to 52 | Before and between the fixes | 43 | Over 150,000 | Over 2,700 | The findings above |
| 201 to 211 | With the shared checks of buckets | 9 | 39,417 | 630 | Passed. Two more were stopped after timeouts: see item 1 below |
| 401 to 416 | All fixes | 16 | 63,175 | 1,094 | 15 passed. In one, a delivery started before the nodes after a restore, and repeated a file |
| 601 to 608 | The same, at a load average of 50 | 7 | 36,234 | 521 | 6 passed. In 603, a ground node did not stop within 90 s beside a slow bucket (item 1) |

Two timeouts of the last row were the audit's own. Its operator had not cancelled the conflicts that left a watched file no space (603), and had not recognized one request for an adoption (605, which was stopped).
Both are corrected, but those seeds have not run again.

Seeds 401 to 416 recorded 301,271 events: 55,793 acknowledged transfers, 13,419 conflicts, 1,138 cancellations, 55,012 copies, 49,611 webhooks, 2,602 commands and 53,600 queries.
Their faults were 321 kills, 156 terminations, 143 pauses, 141 slowdowns, 119 cuts, 44 lost states and 89 faults of volumes, with 4 failovers, 3 double primaries, 9 restores and 9 losses of the catalog,
10 additions, 12 retirements, 14 restores and 9 losses of a store, and 11 losses of a store with the catalog.

With `--faults fail_over` alone, a new file had its receipt 0.5 to 3.6 s after each of 11 promotions (polled every 0.5 s). Beside other faults it took up to 12 s.

## The repetition on the final code

| Check | Code | Result |
| --- | --- | --- |
| The audit, seeds 1001 to 1004 | Before the last three fixes | 4 of 4 passed |
| The audit, seeds 1005 to 1008 | 1a35f4f6, whose `src` is final | 4 of 4 passed |
| 30,000 fault seeds from 7100001 | edc3ed99 | 5 failed: four by three bugs of the product, and one by the checker. All five are fixed |
| 30,000 fault seeds from 9100001 | 1a35f4f6 | **2 failed,** neither with a loss. Both are known issues, and neither is traced |
| ThreadSanitizer | 62fcf8dd | A ground node's detached threads still used OpenSSL while the exit handlers freed it. They are now joined |

Seed 9109966 leaves the second copy of a taken file, and also fails on edc3ed99. In seed 9123424, a store command fails six times. That seed passes without the two fixes for orphaned copies and the one for empty files,
so one of them has caused it or has only shifted its schedule. About one seed in 9,000 thus found something, which 12,000 seeds had not shown.

## What remains

1. **A store that is slower than its load for minutes.** With a quarter of a core, MinIO still had 2,500 requests in progress, one for each waiting thread. `store retire --lost` and `store adopt` then took 3 minutes or more,
   which is a known issue: each starts an epoch, whose recovery visits every store. The number of jobs for a bucket should follow its latency, as that of large writes does. Beyond the shared limit, a batch also sends one request at a time; that cost is unmeasured.
2. **`store adopt` reads every store's whole journal,** and took 6 to 130 s here, for a few thousand releases.
3. **A restored catalog answers queries until a node checks it,** because read-only SQLite connections have no history ID. Deliveries wait, except after a rollback in place and on a former primary, which both keep that ID.
   `has_later_backup` would detect the rollback, but needs a timeout, so that a hung store delays no delivery from the others.
4. The audit cuts no power, delays no packet, hangs no directory store, damages no byte and restores no bucket. [The list of promises](promises.md) names the rest.
5. **A store that is unmounted during its creation.** A failover test removed one node's mount directly after the start, and failed in 4 of 24 parallel runs. That node had released 1,200 files, apparently into a directory at the mount point,
   while the other node missed their journal entries. It is a known issue with the test's original timing. The variant that first waits for the open store is the normal test.
