# Review of deliveries, queries and the exported log

It covers [the move to the catalog](delivery-promises.md). Each fault below has a test that failed before its fix.

The commands that a restore lost are now in [the catalog's backup](catalog-second-review.md).

## Can a node reach 82 GB?

Not by that path. A session ends after an hour, 4,000 entries or 50,000 proposals, one of the migration has 2,000, and archives are written one at a time.
But nothing limited a session's bytes. A file may have 4 KiB of metadata, so an archive could take 200 MB, and the S3 client reads 64 MiB at most.
**From about 1.1 kB of metadata a file, a bucket's archives could be written but not read, and the rebuild of a lost catalog failed.** Thousands of short keys in each file would also have taken gigabytes.

| Option | Verdict |
| --- | --- |
| Raise the client's limit | It bounds no memory |
| Write an archive in parts | A second commit protocol, for a rare workload |
| End a session at 16 MiB of names and metadata, with 64 bytes for each key | Chosen. Files without metadata still reach 50,000 |

These sizes are computed. The test uses 70 files with 1 MiB each; I did not run a node for a long time.

## A superseded catalog

After a rebuild in another place, the old catalog stays readable and gets no release, so `deliver --follow`, `list --follow` and `releases serve` were silent.
A thread of each now compares the catalog with a store's latest epoch every 2 s, and searches for another primary if they differ. It has its own thread because a store can hang.
If the store names another catalog, the first two continue there, unless `--catalog` was given. Otherwise each query fails with the cause. Only a store of the same lineage counts, so another fleet's volume redirects nothing.

## The exported log

| Fault | Fix |
| --- | --- |
| With another fleet's store at the path, the node wrote its manifests where that fleet's tenant of the same name reads | It checks the lineage before it replaces a head that is not its own |
| A node that overwrote a later head and then stopped hid those releases until the tenant's next one | Each second, an exporter checks the head of one idle tenant. That also makes the repair of a damaged log need no restart |
| A delayed write of a page, after a failover that lost transactions, made cursors skip the renumbered releases | A page has its epoch, and a reader refuses one that the head's limits exclude |
| After a restore of both the store and the catalog, the adoption could reuse the number of a cursor's epoch, and **the cursor skipped new releases**, also the operator's | A cursor has its epoch's nonce, and starts again if that differs. One that is newer than the exported log gives 4, as with the catalog, instead of an empty list |
| In a bucket, an absent head reset the cursor, so every release repeated | The cursor stays. Pages without a head give the exit code 4 |
| A named file whose receipt had just arrived could be "not released" (5) on a busy store | If a directory store has it, the command waits up to 15 s, and then exits with 4 |
| Each command slept for 0.5 s, also for a named file that the log had | Only a listing or a miss waits |
| On another machine than that of the SQLite file, credentials that can read the whole bucket listed nothing | With `--tenant`, the command reads the log, and says so |

Two exporters that were killed under load repeated and omitted nothing. A restore or loss of the catalog omitted nothing.
With the umasks 000, 022 and 077, a tenant could read only `format`, its own log and files, and the catalog's location, which has no password.

## The manual of 0.3.0

I ran about 110 commands with both versions on a directory store: as the tenant and as the operator, with the node stopped, and with the store absent or empty. The operator's exit codes are all equal.
A tenant gets 4 instead of 1 or an empty list for a name without a grant, and 1 from `backlog`, whose state is in the catalog. Webhooks and buckets as destinations were not compared.

| Changed expectation | Verdict |
| --- | --- |
| `deliver` exits with 1 instead of 5 if a later store fails | The manual says "1 if a file remains". An absent first store still gives 5 |
| No order of equal names, or of different products' events | The manual says that files arrive in any order, and orders only a product's event after its files, which holds |
| A command is confirmed while only the store is down | The manual refused it because nothing could order it. The catalog can. But until a store is back, the catalog has its only copy, which is a known issue. A refusal would block urgent commands in every outage of the stores, to guard against a second fault |
| `deadline` and `store_retired` may be absent | The schema requires neither, and 0.3.0 had neither |

## Kills during a delivery to MinIO

That test failed once in nine runs. In 56 further kills, one file was left with neither its upload nor its object, apparently because MinIO drops both if the client disconnects during the completion.
The command then asks for `--again`, as the manual says and as in 0.3.0. The test now accepts that message, and no other, for up to three files, and then makes the same assertions.

That explanation was incomplete. With 14 copies of the test at once, 6 of 56 runs ended with **a second object under `by-id/`.** The likely sequence: MinIO still executes the killed process's completion, and refuses that of the next process.
That process finds no object yet, and selects a path again, by when the first path is occupied. A refused copy's path is now compared with the release whenever another path is selected. After that, 56 of 56 runs passed,
and `test_object_that_appears_after_its_refused_completion_is_not_repeated` forces the sequence. A refusal during `--again` can still repeat the object, because the row cannot tell that copy from the one that it repeats.

## What remains

1. The log has neither cancellations nor later losses. A tenant that is granted while no ground node runs gets 4 until one starts; `tenant grant` could export the log itself.
2. In a bucket, a named file can still be "not released" for seconds after its receipt. With 1,000 tenants, the check of heads takes 17 minutes a round.
3. A search for an unknown file ID reads the tenant's whole log, and keeps each ID in memory.
4. `releases serve` must be restarted for a moved catalog. A delivery that is recording a publication in a catalog that is gone does not move on until it is restarted.
5. After a restore of both, a cursor whose epoch is higher than the new one fails until it is replaced. If it had the stores' generations, it could start again by itself.
