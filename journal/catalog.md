# The catalog's release protocol

## Problem

The ground's ledger was a database built from files and exclusive creates. A file's store was fixed by the hash of its ID, so the list of stores could not
grow, and large files that hashed to one store limited a fleet of 600 satellites. A small file cost 139 system calls with 9.5 syncs, a file above
256 KiB took 25 syncs in series, and a batch never mixed tenants.

## Where the ledger goes

A prototype for files of one segment in one store compared these. Rates are for files of 1 kB on three busy cores.

| Option | Result |
| --- | --- |
| The ledger of 0.3.0 | 798–941 files a second, and 1.6–1.9 ms of ground CPU time each |
| SQLite or PostgreSQL alone | Three restores of the database published 335 files twice |
| A database, with a journal in each store | 2,235–3,186 with SQLite, 1,886–2,719 with PostgreSQL, at 0.3–0.4 ms. No violation in 2,806 kills and 106 faults of the catalog |
| One log in the store, without a server | 2,207–2,374 for 16 writers at 20 ms, while one waited 5 s. It needs a leader, and each node an index of 1.8 billion IDs |
| One object for each batch on S3 | Seven times the rate of one object for each file, but locations, IAM prefixes and removal name single objects |
| No release at all | 3,781–4,513, which is the sender's limit |

The third was chosen.

## The order of the steps

The prototype journaled a proposal first, and let one transaction decide. After a loss of transactions, a journal could then hold rival proposals
with nothing to tell which had won. On S3, 13 file IDs needed an operator in its fault runs. A product's cancellation would have added such cases,
because the transaction turns a journaled release into a cancellation. Nothing knew the objects of a writer that died before its entry, either.

So a transaction now *claims* the file ID first, and the journal records the claim's number. A later claim revokes the earlier ones for good. The rule for
every recovery is then that the highest claim that is not void wins, whatever the catalog has lost. The claim also answers repeated files before any byte
is written, and lists the content in progress. It costs one more transaction for each batch: two for a bucket, three for a directory.

These variants were rejected by reasoning, and not built:

| Variant | Why not |
| --- | --- |
| An exclusive claim | A store that dies blocks the files that were on their way to it. Only the rename needs exclusion, so only that step pins the claim |
| One sync for the content and the entry | After a power loss, an entry without content looks like a deleted tombstone |
| A closer revokes every unpublished blob | A tenant can see a file whose rename a power loss then undoes. Another file could take its ID |
| Heartbeats for sessions | Only a pinned claim blocks anything, so a node closes a session when that claim has blocked it for a second |
| A catalog recovers by itself whenever it starts | An empty or superseded one would take the stores. It does so only if it knows their latest epoch record |

A file of several segments is an *upload* in the catalog, in the store with the fewest remaining bytes; that choice runs under the catalog's lock, so nodes see
each other's. In a directory its blob is a hard link. A failed publication therefore loses no segment, which removes the old replacement records. A
writer creates an empty file with the segment's hash before it opens the content, and the committer renames the directory and then lists those files. This
keeps a late writer from changing a release without a transaction before each write.

Every identity has the count 128, so satellites of 0.3.0 keep the heads of a growing list of stores. Entries are Protocol Buffers, so a second copy is a new
field, and an archive is the entries of one closed session.

## What the checks found

| Check | Size | Found |
| --- | --- | --- |
| Model: directories, objects, shared uploads, cancellations, two copies, a collector, a recovery and a forked catalog | 13 pairs of writers with up to 1 million states each, in 6 s; three triples with 12 to 26 million. It detects 13 planted defects | I had simplified the closer to void a claim that it could not pin, without revoking the blob. A recovery in the other catalog could publish it |
| The real code, with an error, a power loss, a second node or a restore at every operation | A directory, a mock bucket, and both | A rename could outlive the creation of the tenant's directory. A sealed writer left its object. A product's cancellation read a destroyed result |
| `simulate-faults --catalog` | 33,000 seeds across earlier versions, and 10,000 new ones (from 200001) with all these fixes | A seal outlived the unsynced entry before it (seed 2009). Sessions that tied in recency probably hid a restored store (5340). A power loss brought back the staged link of a released file, which a faulty program then changed (106176). Two failures remain, which concern the satellite: a stalled repair (23659, also without a catalog), and a refusal by the spool (209991) |
| Unit test of a joint restore | | The seal and the closure took the numbers of two lost entries, so the fleet's heads matched. The simulation's checker had the same mistake |
| A review on real processes | | An open session hid a rollback that kept the incarnation. An adoption on a node without its volume overruled the others; it now challenges them first, through both the catalog and the store |
| The system tests of the old store | | A copy of a store can have an entry without its file. Each session now records the store's inode or `Last-Modified` |

The model's rule for two copies is that both stores get the entry and the closure, and that an outcome counts once both agree or one store is lost. With one closure,
a rebuild lacks a release.

## Measurements

The machine was shared, with a load of 20 to 120 on 32 cores. The catalog is an SQLite file inside the store, so its syncs are slow too.

| Case, with every file verified | 0.3.0 | Catalog |
| --- | --- | --- |
| Files of 270 kB, syncs of 10 ms | 22 a second | 1,101–1,104 |
| Files of 5 kB, syncs of 10 ms, 500 MB of other dirty pages | 149 | 2,959–3,132 |
| One of three stores has slow syncs; 40 files of 2 MB offered a second | 0.7, from an earlier run | 40, in one run with the catalog outside the stores |
| Receipts after the promotion of a standby, with a frozen primary | | 3.8 s, in one run |

The first two gains come from batches of any single-segment files, and from running the separate syncs on 32 threads when `syncfs` is not used.

`small_files` sends 20,000 files of 1 kB, from `send` to the receipt. The versions alternated three times.

| Volume | 0.3.0 | Catalog | Ground CPU time for a file |
| --- | --- | --- | --- |
| tmpfs | 3,874–4,368 a second | 4,454–6,266 | 0.83–0.89 ms, then 0.42–0.53 |
| ext4 with a journal, on a loop device over a busy disk | 632–884 | 1,783–2,308 | 1.9–2.1 ms, then 1.2–1.6 |

The target of 6,000 is not met on a disk. The satellite's intake alone took 1,445 a second on that volume in a busier minute, and 8,628 on tmpfs. Other programs' dirty
pages often ruled out `syncfs`, so these runs also paid for threads and separate syncs. A mutex around the changes of directories gained nothing above the noise. On ext4 without a
journal, the ground took 2.6 ms a file: a fifth of all time went to spinning on directory and rename locks, and a sixth to the search for an inode that was not recently deleted.

## What remains

[A later entry](catalog-operations.md) covers `store add`, `store retire` and archives.

1. **Migration**, the default, and the deletion of `ground/ledger`. The new code still takes `Attempt`, `Upload` and the area names from `store/store_backend.hpp`,
   and the S3 listing exists twice. A migrated store needs an identity with the count 128 and a higher generation. `simulate-faults --catalog` omits the delivery and
   command trials. Many system tests of stores read the old files or messages, and need replacements.
2. **`store add` and `store retire`.** `store.locations` must equal the catalog's list. Appending a location on every node and running `store adopt --create` adds one, with an
   outage. The guard, the selector and the receiver size their tables at the start. The epoch record already lists all stores. Until a store can be retired, each start of
   the database needs `store skip` while one is down, and a directory that hangs blocks that command too.
3. **Two copies and archives.** Only the model has copies. A recovery lists every session of a store, and an adoption reads the whole journal.
4. **A store that hangs** keeps the files that were in its calls until those time out after five minutes. Their claims are revocable, so the receiver could offer them again sooner.
5. **The global lock** is held through PostgreSQL's flush, and each segment costs a shared transaction. Nothing was measured beyond three ground nodes.
6. Smaller gaps:
   - An object or a multipart upload that only a lost transaction knew is never removed.
   - A closer hashes an unpublished large file in one call, and two nodes can read one upload back at once.
   - A store has no owner's signature, so a node without memory accepts another fleet's catalog together with its stores until a neighbor objects.
   - A tombstone, which is a device file, stays for up to 2 s, or until the next start.
   - A quota project must also be set on `.crossflow/publishing/TENANT` if the node may not copy it there.
   - A restore that keeps the inode of `.crossflow/format` is not recognized as a copy, and in a copy a file above 1 GiB is checked only by its size.
