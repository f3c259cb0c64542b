# Two copies

## Problem

Each file was in one store. One lost disk took 19 to 26 of 40 acknowledged files, and with the catalog it also took their IDs, so they could be released again.
The catalog's backup had one copy too.

## Options

| Option | Result |
| --- | --- |
| Mirror each session: both stores get every entry, seal and closure | The first model had this, and passed. But a closer can let a proposal win that only one store has, so a later copy is needed anyway, as it is for a repair. It would also change every step of the writer and the closer. Not built |
| Copy after the release, and before the receipt | The smallest change. But a tenant can see a file that has no copy, so each loss of a store leaves files for an operator, and with the catalog it repeats a release. The model shows it ("copy after the release"). Not built |
| Write each segment to both stores | No delay after the last segment. But an upload would have two handles, two leases and two reasons to move, and a repair needs the copy of a whole file anyway. Not built |
| **A copy and its record precede the proposal** | Chosen. The release protocol is unchanged, because whatever wins already has its copy |

The steps are: a row in the state `staging`; the content, verified; the claim; the copy's record in the second store's session, concurrently with the staging of the original; and then the proposal as before.
The content precedes the claim, so that a long copy of a large file cannot be revoked again and again. The record is an ordinary journal entry, so heads, seals, epochs, archives and the check of a restored store cover it with no new code.

A copy's record has no outcome. If a store is lost, the record with the highest claim decides its file ID (`import_orphaned_copies`). That is right because a proposal wins only while no later one exists. Two rules keep it so:

- A closer lets no proposal win while a copy has a later claim.
- A journaled copy is removed only once another claim has decided its file ID. Otherwise a rebuild could list a release without content.

The count is in the catalog and in the epoch records, not in the nodes' configuration, where two nodes could disagree. A change starts an epoch, so no file is released with the old count after the command.

## A lost store's files are not published again

Its tenant may have taken a file a moment before the loss, and only that store knew. A second rename would break the single release, so the listing names the copy instead, and deliveries and `fetch` go on.
The price is that a tenant who only polls its directories must read the listing once. An automatic repair of a store that is merely down was rejected: nothing tells it from an unmounted volume.

## Repair

`copies.due_time` is the queue, the lease and the schedule. One routine compares a file with its stores, whatever made it due: a loss, a restore, a retirement, a removal, or its age. So a repair resumes anywhere, and nodes share it.
A tenant takes a file by deleting it, so the same routine removes copies. It needs the proof that a repeated receipt needs, a check of the store afterwards, and a second look a minute later, because `rm -r` of a store deletes files before the journal.

## What the checks found

| Check | Size | Found |
| --- | --- | --- |
| Model, with a fork that destroys any one store | Five pairs of writers, 3.5 to 8.1 million states each. It detects six new planted defects | Nothing. The rule about later copies came from writing its invariant |
| The real code, with a power loss at every operation of a release or a repair, and then the loss of a store with or without the catalog | Directories, and mock buckets | Nothing |
| The store trial of `simulate-faults`: three catastrophes in a row | 20 violations in the first 180 seeds | See below |
| `audit_promises.py --only-catalog --two-copies`, on SQLite, and on PostgreSQL with a bucket | 70 faults and 17,848 releases | Nothing |
| Real processes under load: two stores are added, one is retired, and one destroyed | SQLite and PostgreSQL | Nothing |
| The existing test of the backup | | After a retirement, a pass that had read its rows before the reset of their stamps did not save them |

| Fault in the store trial | Fix |
| --- | --- |
| **A second outcome after two losses with the catalog.** I had reasoned that the original's entry and the copy's record are two copies, and mirrored only the archives of stores that had left. But a repair skips taken and cancelled files, so their ledger stayed single | Each archive has a mirror in the first other active store |
| **A second outcome after a store was replaced by an empty one.** The search for an orphan's record read only its own store, while the record had survived in a mirror. My first guess, the deletion of a lost copy's row, was another gap, but not this one | It reads the mirrors, and that row stays |
| The copy of a failed proposal kept its store from retiring | It stays behind |
| A repeated `store retire` chose another successor, and then never wrote the archives that it had moved. Copies are not needed for this one | It moves them again |

The trial's excuse: `store lost` may list a file that its tenant had taken before a loss of the catalog, if its store is destroyed too. Each of six planted defects (`copies-*`) fails 5 to 100 of 100 seeds.
The transfer trials also run with two copies, in half of the seeds that have several stores and keep their data.

With these fixes, 3,000 new seeds from 3400001 added 5,247 stores, retired 1,771 and destroyed 5,372, of which 1,681 with the catalog. Three failed, all with one copy and a restore of the
whole ground side: the list of accepted files kept a file as `cancelling` (3400784, 3401577, 3401839).


## Cost

`benchmarks/store/store_targets.py --store-count 2 --copies N`, with one ground node and both stores on one volume or server. The counts alternated three times. The machine was shared, at a load of 30 to 110 on 32 cores, so the CPU times say more than the rates.

| Case | One copy | Two copies | Ground CPU seconds |
| --- | --- | --- | --- |
| 20,000 files of 1 kB, tmpfs | 4,557–4,930 a second | 2,989–7,034 | 5.4–6.2, then 7.2–7.4 |
| 10,000 files of 1 kB, ext4 | 4,032–5,987 | 3,137–3,886 | 6.3–11.1, then 8.9–11.7 |
| 4,000 files of 1 kB, S3 at 30 ms | 1,435–1,672 | 853–1,335 | 1.8–1.9, then 2.7–2.9 |
| 4 files of 500 MB, tmpfs | 4.6–6.7 Gbit/s | 3.6–5.1 | 5.1–5.7, then 9.1–9.6 |
| 1 GB, S3 at 30 ms and 90 MB/s a connection | 2.6–2.9 s | 9.3–10.0 s with 4 parts at once, and 4.9–6.2 s with 8, in later runs | 2.1–2.2, then 5.8–6.7 |

After the loss of one of three stores, one node repaired 13,442 of 20,000 small files in 6.3 s, in one run on tmpfs.

These figures omit the later checks, which took about 0.1 ms each, or two requests on S3. My first interval was a quarter of the file's age, and at most a day. That is about 50 checks in the first days, or fifteen times the CPU time of the release.
It is now three times the age, and at most a week, so a taken file's copy can stay that long.

## Review

| Finding | Change, and the option that lost |
| --- | --- |
| Earlier files kept one copy, and `store show` said that none lacked one | A scan marks them, 4,096 rows at a time, and the repair copies them. One insertion in the command would hold the write lock for the whole ledger. The marks have their own state, because `degraded` would list a file that was taken before a restore as lost |
| Flipped bits were never repaired | A check hashes every 30 days, or after a reader's report. Hashing at each check would read a file nine times in its first days. The original is not rewritten in place, because its tenant controls that path |
| A file whose last copy had been deleted counted as taken, so `store lost` omitted it | That inference now needs a recorded absence of the original, or a loss of the catalog |
| The confirmation of a damaged file kept its copies for good, and listed the damaged original again | It removes them |
| After `store copies 1`, a repeated receipt still waited for a second store | It follows the current count |
| After `store adopt --create`, the full pages of a tenant's exported log still named the destroyed originals, so `fetch` took them for removed | The log is exported again when the tenant's count of missing files changes |
| One loss of the catalog excused every later false loss and leftover copy in the store trial | The excuses are per file. That exposed the leftover in item 2 below, in 6 of 480 seeds |

A lost store's files are still not published again. The single release is a promise, and `fetch` and deliveries reach the copies.

## Behavior in detail

- The copy is `.crossflow/objects/TENANT/FILE_ID.*`. Readers use it, with a warning, if the file is damaged or its store is down. The nodes replace a damaged one after their monthly hash, or once an operator's
  `verify`, `fetch` or `deliver` has found it. It is no backup, because a deleted file counts as taken. Its copy goes within seconds after `--remove-after`, and otherwise within three times its age, or a week.

## What remains

1. An original with flipped bits stays in its tenant's directory, and `--remove-after` does not remove it. An object that fails with EIO is retried, and not replaced. A tenant's reader cannot report damage.
2. Nothing sweeps `objects/` for a copy whose `staging` row was lost with the catalog. A sweep must not remove a copy that only a damaged journal entry names.
   An exported log is not rewritten when a copy moves, unless a store has left or the tenant's count of missing files has changed.
3. A large file is copied in one call after its last segment, and a second node that gets a query meanwhile copies it too. Writing segments to both stores would remove that delay.
4. While one of two stores is down, the files of a tenant with two copies are sent again at intervals of 2 s to 15 minutes, unless the whole fleet has two.
5. The catalog's backup has no signature, and a tenant's exported log is in one store.
6. `store retire --lost` updates the rows of all its files in one transaction. Nothing was measured above 20,000 files.
7. Two stores on one disk or in one bucket count as two, with a warning. The choice needs a failure domain in `stores`. Copying earlier files was not measured at scale.
8. `DeliveryStore` still has one implementation. The layers allow `transfer/ground` to use `CatalogStore` directly.
9. An idle ground node takes 5.7 ms of CPU time a second, and 0.3.0 takes 2.8, in one run each. Of the difference, the node's thread has 1.0, the log exporter's passes 0.7, the backup's 0.6, and the store jobs most of the rest.
