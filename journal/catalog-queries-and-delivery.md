# SQL drivers, queries and delivery on the catalog

## The problem

At a541ae8, everything that read the ledger was built from files in the store.

- Delivery from S3 took 22 to 41 requests a file, and moved 10 to 17 files a second at 30 ms. It finished each page before the next, so one large file held up its tenant.
- No listing could filter. A year of releases, piped through `grep`, extrapolated to hours.
- Cursors, gaps, sorters, compaction and the order of four records for each delivery took most of `src/ground/releases`, and about twenty known issues.

This entry covers the drivers and everything that reads the catalog. All times were measured on 32 cores that other programs kept at a load of 25 to 65.

## The drivers

A design study compared a log in the store (each node must index 1.8 billion IDs, and needs a leader), etcd (about 8 GB, where five years need 800) and SQL. Its
prototype committed 12,000 to 17,000 releases a second on SQLite, and 6,000 to 12,000 on PostgreSQL. I kept its interface: a transaction is a complete list of statements
under one lock, sent as one message. What changed:

| The prototype | Now | Why |
| --- | --- | --- |
| Every error was an unknown outcome | Only a failed commit or a lost connection is | A refused assertion is the normal result of a race |
| `flock`, converted from exclusive to shared | An open file description lock, and the inode in the incarnation | The conversion of `flock` is not atomic. A replaced file kept its incarnation while any process held the lock |
| A removed SQLite file was written on | Each transaction checks the path before and after | Such commits are lost without any error |
| No timeout | After 0.5 s of silence, all servers are asked who the primary is | A fixed timeout of 3 s would also abort slow queries. The wait ends only if another server has taken over, or after 30 s |
| libpq chose the first writable server | The highest timeline wins, and the search repeats every 10 s | My first version searched only on silence. A delivery then stayed for good on a former primary that still answered |

The study reached 10,800 instead of 2,200 releases a second with a standby 20 ms away by waiting for it outside the lock. I did not adopt that: a ground node could
then read and send a command that a failover loses.

## Filters

| Option | Cost | Verdict |
| --- | --- | --- |
| Indexes on `files`, written with each release | One more random page for each attribute, in the transaction that gives receipts | Not built |
| A Bloom filter for each block of 1,024 releases | Cheap to write. But one satellite of 600 is in nearly every block, so a page reads 600,000 rows | Not built |
| An inverted index that follows the log in batches, and a scan of the rest | 29,000 to 45,000 releases a second on SQLite, and 16,000 on PostgreSQL | Chosen |

A term hashes the tenant with one attribute, so a small tenant never reads a large one's entries. A page merges one stream for each tenant. The same batch updates the
totals of `usage` by hour and day. Nothing depends on the index being current, and emptying its tables rebuilds it.

For several terms, I first intersected blocks of each term's entries, and skipped ahead by the sparsest. That still reads nearly all entries of a common term, so its time grew with
the catalog. Now each term's block probes the other terms, and the block that reaches furthest counts.

`storage_benchmarks --benchmark_filter=query_catalog` gives, in milliseconds for a page of 1,000, one run each. "Evicted" drops the file from the page cache first; the disk is virtual.

| Query | SQLite, 8 million, evicted | The same, cached | SQLite, 30 million, in memory | PostgreSQL, 3 million, cached |
| --- | --- | --- | --- | --- |
| A month | 18 | 10 | 11 | 42 |
| One satellite | 147 | 19 | 19 | 42 |
| One product | 23 | 4 | 4 | 4 |
| Tenant, satellite and band, by intersection | 922 | 179 | 534 | 188 |
| The same, by probes | 303 | 18 | Not run | 26 |
| `usage` of a month; of a year | 102; 637 | 19; 93 | 24; 355 | 39; 243 |

A release with three terms takes 590 bytes. Thirty million with capped memory were not run, and the catalogs had no entitlements.

## Delivery

One row has a file's state, and each update compares the previous one. Concurrent updates share a transaction. The rows live beside the releases, so a restore takes
both back together, and the delivery's position needs no epoch. Each store, size class and kind of work has its own lane of threads.

**Once, or at least once?** A review proposed a plain copy to a fixed name, which a crash can repeat. For a directory, I kept the staged copy whose rename leaves a whiteout, because
it costs only local calls: a test crashes before and after every write to the catalog, with a tenant that takes files, and each arrives once. For a bucket, that proof is a multipart upload, with three
requests and a second probe of the path. Objects up to 16 MiB now take one conditional PUT. If the process dies before it records that, and the tenant takes the object
meanwhile, it arrives again. The old design asked an operator in such cases; three of its expected failures now pass, and so does the one about a hung removal.
My first version chose the path anew if the object was absent. The PUT of a killed process can arrive just after that check, so the retry now keeps its path.

A review found that each restore added a copy under a fallback name: 23,068 copies of 15,983 releases in its run, and files that failed for good once all three names were taken.
A release from before the last recovery now accepts an occupied path that has its content. Two such files with the same name and content can therefore share one copy.

`benchmarks/releases/measure_delivery.py`, with MinIO at 30 ms and every file compared:

| Files of 5 kB, from S3 to a bucket | Requests a file | Files a second | CPU a file |
| --- | --- | --- | --- |
| a541ae8, 400 files in a subdirectory | 41 | 10 | 12 ms |
| Rows, lanes of 256 threads and one PUT; 10,000 files | 5.3 | 864 | 1.8 ms |
| No HEAD of the source (1.0 fewer), and one shared probe of a directory (0.3 fewer) | 4.0 | 1,026 and 1,117 | 1.6 ms |
| The same on PostgreSQL | 4.0 | 1,277 | 1.3 ms |

Four requests in series allow 256 threads 2,100 files a second; I did not profile the rest. Two of the four check that the name is free and hides no other object.
Between directories, the rate rose from 248 to 980 files a second. One large object rose from 0.25 to 2.2 Gbit/s, which is what six connections of 90 MB/s allow if each
reads and then writes. Beside a file of 1 GB, the slowest small file took 0.1 s.

## Commands, and tenants

The logs of commands and policy needed only named records with an exclusive create, so they run unchanged on the table `documents`. That keeps their tested behavior, and also their limits
and snapshots. A refused deletion now stores the IDs of the copy commands that it named, where the guard used to search its message. A refusal by an earlier version has none,
so the operator is refused once more.

A command finds the catalog through `.crossflow/catalog` of any store. Tenants get no SQL login. They ask a ground node's socket, or `releases serve` with a token. I first
fell back to the default socket by itself, but that can belong to a satellite or another fleet, so the tenant names it.

Three faults appeared only in the existing system tests. A grant missed the area in which small files start. On PostgreSQL, a node refused commands in its first moments. And I had assumed
that commands need no journal, but a restore then undid a withdrawal, and the command ran. Each command and withdrawal now cancels a derived file ID, which the journal replays.

The single PUT and the tenant's need for a socket were [later undone](delivery-promises.md). [The ground's rates](ground-rates.md#what-remains) lists what remains.

## Behavior in detail

- The commands on this page take `--store` (a directory or an S3 location), `--tenant`, and `--json` for one object a line.
  The store names the catalog, which knows the other stores; repeat `--store` for a directory that this machine mounts elsewhere.
  With `--follow`, they continue in a catalog that has moved.
  They warn when a file system call hangs for 10 s. Without `--follow` they exit with 4 after a minute, or after 30 minutes if the call is a sync.
- A new store is private. Run `crossflow tenant grant imaging alice --store /srv/deliveries` as root, with every store. The user `alice` can then read,
  move and remove the files of `imaging`, and no others. The volume needs POSIX ACLs. A repetition revokes the ID that the
  tenant's group had on another host. For S3, the command prints an IAM policy.
  Run it with the store's `AWS_REGION` and `CROSSFLOW_S3_KMS_KEY_ID`, which select the partition and add `kms:Decrypt`.
- `--store`: A copy of the tenant's log in the first store. It lags by a second, or by several on a busy store, and shows no cancellation. Filters and old file IDs need a scan: Only grants.
- `--socket`: A ground node on this machine, through `/v1/releases` and `/v1/usage`: Keeps `api.socket` outside the node's state directory.
- `--url URL --token-file FILE`: The same routes, on another machine: Writes `openssl rand -hex 32` to `DIR/TENANT.token`, and runs `crossflow releases serve --store STORE --tokens DIR` behind a TLS proxy, with that proxy's `--host-name`.
- The ID is a product's or a file's. A tenant needs `--socket` or `--url`, whose address also serves this as a page. The estimate assumes that the tenant keeps its share, and that no new file goes first
  (its error). A satellite that has been silent for a minute gives none.
- `--cursor FILE` continues after the previous run with that file. The catalog lists each release once, before its satellite gets the receipt, and a release
  repeats only after a restore. With a cursor, `--since` only sets the start, and a start in the future lists nothing until then, also in later runs.
  A restore of both the catalog and the stores can need a new cursor, and the command then says so.
- `crossflow releases fetch --ca ca.crt --output DIR` verifies files and copies them to `DIR/TENANT/FILE_ID/NAME`. With `--tree` it writes
  `DIR/TENANT/NAME`, and replaces no different file.
- With two copies, a damaged file or one of a lost store is not published again, since you may have taken it. Its `location` becomes its copy,
  below `.crossflow/objects/`. Run `fetch`, with the first remaining store, to get it. Deliveries need no step.
- Each copy is staged, verified, recorded and then published, so the tenant sees only complete files, each once, unless the catalog is restored. A large file, a retry or a failed store delays
  no other file. The first run starts at the first release or at `--since`, and later runs continue. Without `--follow`, the command tries everything once, and exits with 1 if a file remains.
  SIGTERM, SIGINT and SIGHUP stop it once the catalog has recorded the running publications, or after a minute.
- A directory: It must exist, on a volume with hard links or `RENAME_NOREPLACE`. The tenant may replace it while the command runs. No symbolic link below it is followed. The umask decides the group's access, the directory's owner gets the same through an ACL, and others get none. `setfacl -d -m u:USER:rwx DIR` admits another user, or lets a tenant remove subdirectories. A tenant's scan must skip `.partial-*`, where copies are staged. What root creates belongs to the owner of a directory store. If a staged copy has another owner, as after `chown -R`, deliver its file by name as root.
- A bucket: With `--profile`, the operator's `AWS_*` settings do not apply. It needs `s3:PutObject`, `GetObject`, `ListBucket`, `ListMultipartUploadParts` and `AbortMultipartUpload`. If the server ignores `If-None-Match`, nothing else may write to the prefix. A crash can leave empty multipart uploads; let a lifecycle rule abort those after a week.
- `--remove-after AGE` removes a file from the operator's store once it is copied and its release is that old. Without it, files stay. So does a
  file that was only announced, by a run without `--to`.
- The catalog remembers the mount point of a directory's volume, so mount it before the first run. While nothing is mounted there, files wait. Run the command once with
  `--forget-mounts` if the directory has left its volume for good.
- A file arrives as `NAME`. If that is taken, too long, refused by the server or the volume, below a read-only directory or a delete marker, or on another volume or directory quota, it arrives as `by-id/FILE_ID/NAME`, or
  else as `FILE_ID.MANIFEST_HASH`.
- `crossflow send --product ID DIRECTORY` marks its files as one *product*, which arrives below `ID/`. A client of the API sets the
  metadata `crossflow.product`, which follows the rules of a file ID, and a positive `crossflow.product_file_count`; anything else is refused. A file and its replacement count as one. So do the replacement of an undelivered file and a member of the same name, so give members different names. A product's `location` is `ID/`.
  It is absent if a member has a fallback name; use the `location` of each member's event then.
- `product.incomplete`: A product has had no further file for `--product-timeout` (24h). It can still complete: The same, and `missing`: the `file_id`, `name` and `state` of up to 1,000 other members.
- Answer with a 2xx status within 15 s. Otherwise the event is repeated with the same `webhook-id`. All events pause for `Retry-After`
  (up to an hour), for 5 s after 429, 502 or 504, for an hour after 410, and for up to a minute while the server does not answer. `SSL_CERT_FILE` names a private CA.
- Each failure prints its cause. The step is retried at intervals of up to a minute, and an upload keeps its parts. In place of `--follow`, `--abandon FILE_ID` gives a file up, and
  `--again FILE_ID` delivers any file again with a new `webhook-id`.
- `crossflow releases backlog` shows each tenant's waiting files, even while its process is down. With `--prometheus` it prints the gauges
  `crossflow_delivery_backlog_*` for the node exporter's textfile collector.
- `cannot tell whether the tenant has had` needs one of those two options, so ask the tenant. A crash or a lost reply has interrupted a publication to a bucket, NFS or overlayfs, or to a directory
  that was then replaced, and the file is absent. The tenant may have taken it, or the server may have lost it.
- `LATENCY`: From acceptance, by the satellite's clock, to release. Percentiles are at most 1% too high.
- `ENTITLED`: The integral of the tenant's bargained share. It is sampled from telemetry every 2 s, and only the operator can read it.
