# Store format 2: verified bytes, proved publications and few requests

All timings are from a development build on 8 cores with a load average of 35 to 45, so they are lower bounds.

## The problem

Format 1 read a file back only if it was old or had a fractional modification time. One byte changed behind a restored time was
released and acknowledged. It also took "committed, and no longer staged" as "published", so clearing the staging directory
produced a receipt for a file that existed nowhere. On S3 it needed 5 requests for a small file and 9 for each 8 MiB.

## When and how to verify

| Option | Verdict |
| --- | --- |
| Read each segment back after its write | It overlaps the transfer, but misses all later damage, which is the reported case |
| Read everything before the commit, with SHA-256 | It doubles the ground's hashing. Kept for attempts of format 1 and for S3 stores without checksums |
| The same with ISA-L's CRC-64 of the verified bytes | Chosen. The CRC took 0.02 to 0.11 CPU s/GB |
| S3's SHA-256 checksums | Chosen for S3. The segment hashes are the part checksums, so the client no longer hashes a body again, and MinIO needed no ranged GET |

Reading back 2.1 GB on eight threads ran at 1.15 to 1.77 GB/s for 0.36 to 0.48 CPU s/GB. Eight `dd iflag=direct` processes
reached 0.99 GB/s in the same minute. Reading into an aligned buffer, without the copy, gave 1.02 to 1.25 GB/s for 0.35 to
0.43 CPU s/GB. That is within the noise, so it was removed; try it again on an idle machine. The read-back follows the
transfer, so a file at rate R on a device of rate D gets R D / (R + D): 8 Gbit/s over a 10 Gbit/s link needs D = 5 GB/s, and
200 GB within a minute needs 3.3 GB/s. Neither has been shown.

Progress of a read-back is no longer stored. It needed the modification time to stay valid, and a restart can afford to read again.

## Proving a publication

A rename leaves no evidence once the tenant has taken the file, and no second write is atomic with it.

| Option | Verdict |
| --- | --- |
| Write a proof after the rename | A crash between the two and a quick tenant release the file twice, without any operator's mistake |
| Keep an empty parent directory of the renamed one | Removing only the content forges it, and it costs a sync for each small file |
| A "pending" marker that the publication removes | A missing file would again mean "published" |
| An intent before the rename, renamed to the proof afterwards | Chosen. It adds one directory sync to a batch and one empty file to a release |

The intent lies beside the attempt, so clearing the staging directory removes both. Each publisher has its own, because one whose
rename fails must remove it while another may be renaming. A proof names its attempt: one for each file ID would have survived
`rm ledger/TENANT/*` and vouched for the next file with that ID.

Three combinations remain. If a node dies between intent and rename, and an operator then removes the attempt but not its intent
before any node has retried, the receipt is false. If a node dies between rename and proof, the tenant takes the file, and an
operator removes the intent, the file is released twice. Bytes that change between their read-back and the rename are released.

A lost attempt is replaced through a chain of exclusive records instead of a rewritten ledger record, because a directory has no
compare-and-swap. S3 needs none of this, since its ledger record is the publication.

## S3 requests

`ListParts` replaces claims and markers, and a process caches each election. For small files, the staging object and the first
read of the ledger are gone. A deterministic object key would have needed no journal, but a paused node could then create the
object again after its tenant had deleted it. A journal that is deleted after each batch would cost a lone file four requests.
The chosen one is overwritten by the next batch.

Counted by a proxy that adds 30 ms in front of MinIO, with three real nodes:

| Work | Release protocol | History | Background audit and file queries | Old versions |
| --- | --- | --- | --- | --- |
| One file of 1 kB | 3 | 3 | 1 | 0 |
| 1,000 files of 1 kB | 2,022 | 64 | 393 | 17 |
| 272 MiB in 34 segments | About 68, of which 34 are parts | 10 | About 110 | 4 |

The fixed cost of a multipart file, about 33 requests, keeps files below about 2 GB above 1.2 requests for each 8 MiB. Most of it
is the status, the manifest and the commit each reading the election and the progress again.

## Room for later work

- **Streaming intake.** No staging record interprets the 32 bytes in an election's key, and a commit compares stored hashes with
  those that its caller passes. So segments can be staged under an opaque upload key, and `commit_file` needs only a second key
  for the ledger record. An aborted intake abandons its election and never touches the ledger. The size must be known at the start.
- **Destinations for each tenant.** Publication is behind `finish_publication`, with the states pending, complete and lost. A
  bucket with real file names would delay `CompleteMultipartUpload` until after the ledger record, and use the directory's markers.
- **A release log.** The store's history already numbers each node's receipts, so a cursor is one number for each chain.

## Sharing the store, and its health

With one FIFO, 10 ms syncs and 15,000 small files, another tenant's file was reported to take 76 s. Round-robin alone cannot reach
1 s, because a batch of 64 files takes 2 s and all six jobs are busy. With batches of one tenant and two short reserved jobs, five
`send --wait` took 0.36 to 0.54 s behind about 10,000 waiting files.

`SlowDown` on one prefix passed the probe, so it counted as a refusal and segments were dropped. Simply keeping them failed
`PermanentStoreErrorTest`, because they filled the backlog of all tenants. They now have their own allowance for 45 s. After 30 s
of `SlowDown`, 18 MiB had taken 13,408 symbols, which is one pass.

## Trials of the manual's assumptions

| Assumption or warning | Trial | Result |
| --- | --- | --- |
| The store keeps synced bytes | Overwrite, truncate or make unreadable a staged file, before and after its commit; damage an S3 part | Sent again |
| Nobody deletes from `staging` | Remove the file, the attempt or the area after the commit, and the tenant's staging before each operation of a delivery | Sent again. A running node never recreated a removed area; fixed |
| Nobody deletes `progress`, `elections` or `temporary` | Remove them during a transfer | Sent again |
| The staged manifest is intact | Overwrite it | By reading, it stopped the file for good. Segment 0 now replaces it |
| A backup is consistent | Restore staging from before two of the markers; restore a release without its record | Correct bytes; one release |
| Nobody deletes from the ledger | `GuardedStoreTest` | The store closes until it is repaired or adopted |
| The tenant's directory is usable | A file in its place; a foreign `TENANT/FILE_ID` | No receipt until it is repaired |
| S3 has conditional create and lists | A mock that ignores the condition, omits a key or denies the list; a bucket in the endpoint | Refused at the start |
| A lifecycle rule may abort uploads | `NoSuchUpload` during a transfer | Sent again |
| A wrong clock costs only progress | Collections 8 days ahead at every operation (`StoreFaultTest`) | One release |
| Format 1 opens | The released binary's stores, with a partial file and with committed files, two of them zeroed | All delivered intact |

Not tried: NFS, a volume without hard links or with case-insensitive names, Amazon S3 itself, and a tenant that takes a file
before the rename's sync without syncing its removal.

## Behavior in detail

These rules hold in 0.4.0. The manual has only their summary.

**Verification after errors.** An I/O error, or 30 minutes without progress,
restarts the read-back. A failed duplicate write could leave unsynced bytes for the read-back, so a directory store
syncs the file after it, and discards an upload whose sync fails with an I/O error.

**Writes after the verification.** A file is read again if its change or modification time differs at the rename. The read-back starts only once the clock has passed the file's
modification time, so that any later write changes it.
