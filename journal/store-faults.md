# Store faults that affect only some files

## A permanent error before the commit

A decoded segment was retried until the store took it. One file that the store always refused, as after a tenant's quota
or a file size limit, therefore filled the backlog, and the ground node withheld credit from every tenant.
`PermanentStoreErrorTest` reproduced it. Only the last option was built.

| Option | Verdict |
| --- | --- |
| Classify by error code | `ENOSPC`, `EACCES`, `EIO` and S3's 403 or 500 can each mean one file or the whole store |
| Infer the cause from other files' successes | There are none once credit is withheld |
| Keep such segments outside the backlog | Memory has no bound |
| Drop the segment | The source would resend it at every repair timeout |
| Probe the store. Drop the segment after three errors with a successful probe, and report it as decoded for 2 s to 15 min | Chosen. It needs no new message, and an outage still causes no retransmission |

The cost is one retransmission of the file's open segments in each interval.

## Resuming after a refusal

The backoff delayed a file by up to 15 minutes after the cause was removed. A nearly full store suffered that too, because
it passed the 5-byte probe. `StoreRecoveryTest` reproduced both.

| Option | Verdict |
| --- | --- |
| Limit the backoff to 30 s | Up to 30 times the retransmissions |
| Always probe with the segment's size | A limit on the size of requests would count as an outage, and stop the small files |
| Probe with more than the segment's size after the third `ENOSPC` | Chosen. A nearly full store is then an outage, and nothing is sent twice. Alone it misses quotas, a lack of inodes and S3's errors |
| Retain one refused segment for each tenant and store, and retry it every 10 s | Chosen too. Its success ends the store's deferrals |

The backoff still decides if the retained segment is refused for another cause than the tenant's other files, if it had
spilled to scratch space, or beyond 32 retained segments.

## One failed store of several

The probe required every store, so one failure counted as a full outage and withheld all credit. Stores are selected by
file ID, so every tenant has files in the failed one. `FailedStoreTest` found a second cause: an inquiry job gave one
store's timeout to all later inquiries, so a restarted source resumed 1 of the working store's 14 files in 20 s.

Probing only the file's store would have sent its segments into the backoff, with a timeout for each try. The node instead
marks the store as failed, calls it only to probe it, and defers its segments without a time limit. It also reports itself
as stalled: it no longer has a backlog, so a node that alone had lost the store would keep its rendezvous keys.

## A long outage of one store

Sources did not know which files were waiting for the failed store. Three tests reproduced the effects: 600 such files
held all 256 slots for resuming, 16,500 exhausted the 16,384 open files, and a 20 MB file was sent whole and dropped.

| Option | Verdict |
| --- | --- |
| Free a slot after a timeout | Not built. A short timeout discards every answer of a slow ground node, and a long one passes 256 files in each period |
| Limits for each store | Not built. Sources would need the list of stores, and would still send data that is dropped |
| The ground answers with a deferral. The source closes the file, and later resumes it as after a restart | Chosen. The later file arrives within 10 s and 2 s in the first two tests, and less than 2 MB of the 20 is sent |

Deferred files are retried in rotation, because two stores can fail and one recover. The limit of 100 a second is about
the query rate that 256 blocked slots had. It also limits the recovery: 16,000 files need 160 s. An older source ignores
the new field and sees silence, which never causes a repair.

## A store that hangs

All stores shared 15 jobs, 16 threads and the backlog, and a failure was noticed only when a call returned. A probe also
tried the other stores in sequence, so a hung store blocked the diagnosis of a failed one. `StoreIsolationTest` reproduced
these in virtual time, and `test_blocked_calls_to_two_stores_do_not_delay_the_third` with real processes.

| Option | Verdict |
| --- | --- |
| Shorter timeouts in the backends | Not built. A system call on a directory has none |
| Jobs and threads for each store | Chosen. Alone, it leaves the hung store's segments in the backlog |
| A time limit on each job | Not built. A read-back or a full queue is slow without being a fault |
| Probe a store whose jobs have stopped finishing, and count an overdue probe as failed | Chosen too. The store is failed after 5 s |

Each probe now calls one store. A store must fail before and after another's success; otherwise the first store to return
from a full outage would make the node drop the segments of the rest. With a fixed timeout, a store whose calls all take
12 s would fail at every job, so the timeout follows the last successful probe.

Not solved: calls that hang while the probe succeeds still fill the backlog, and one job collects all stores in sequence.

## Damage in staging

The contract assumed that a store keeps what it has stored, but staging can last for days, and the source still has a good
copy then. Without the checks, `StagingDamageTest` gets an acknowledgement for a changed file and for a truncated one.
A size check at the commit alone would miss the truncation, because the next segment's write extends the file again. So
each write checks the size too.

| Option | Verdict |
| --- | --- |
| Read back every file | A second read and hash of every byte |
| Read back each old segment | A marker's name cannot hold a time without a format change, so each segment would need another record |
| Read back an attempt that began more than 12 hours ago | Chosen. It costs one empty record for each file of several segments |

S3 parts cannot be read before the upload is complete, so the read-back follows the completion, and damage costs the whole
file. One call reads 256 MiB and records its progress in the store. Otherwise the source's repeated file queries would
occupy both inquiry jobs for as long as a 200 GB read takes.

An inquiry job ran up to 32 such calls in a row (`ReadBackTest`). Inquiries now pass a complete file to a separate job,
which commits one file at a time.

## Writes of equal size

`ForeignWriteTest` got a release after a write between two segments, after the last one, and between the commit and a
delayed publication.

| Option | Verdict |
| --- | --- |
| Read back the segments that the committing process did not write | Every striped file would be read back |
| Remember the modification time after each write | Another ground node's writes look foreign |
| Round the modification time to a whole second after each write, under a shared lock | Chosen before the commit. A fraction without a lock holder removes the start record, which causes the existing read-back. The format is unchanged |
| Hash the file at every retried publication | A query that races with a normal commit would read the whole file, and so would each query of a blocked tenant |
| Hash it if it is newer than its ledger record, and cache the result | Chosen after the commit |

`storage_benchmarks --benchmark_filter=release_large_file/threads:4` used 562, 721 and 608 ms of CPU before and 582, 720 and
589 ms after, alternately on a shared machine. A ground node that is killed during a write now causes a read-back of that
file. The simulated disk has no modification times, so `simulate-faults` does not cover these checks.

## Review of the read-back

`ForeignWriteTest` still got a damaged release in two ways:

- A second write changed a segment that had been read back. A progress record now ends with the modification time, and
  counts only while that is unchanged. A record without it is ignored, which repeats the read-back.
- A duplicate segment removed the start record and rounded the time after the committing node had listed the progress.
  The commit now looks for the start record after it has checked the time.

The hash after the commit reported `Unavailable`, which an inquiry job applies to all later inquiries of that store. It now
reports `Conflict`. It still advances only with queries, because only a foreign write causes it.

Real processes sent a 4 GiB file to ext4, on three shared cores, once for each figure. Three ground nodes that shared its 512
segments read nothing back, before or after these changes. After `SIGKILL` of a single ground node during a write, the
release followed the last segment by 41.2 s, because each 256 MiB step waited for the source's next query.

| Option | Verdict |
| --- | --- |
| Queue the next step when one finishes | Chosen: 6.3 s, or 0.69 GB/s. Direct reads reach 1.4 GB/s and SHA-256 1.5 GB/s, so one thread allows 0.72 GB/s |
| Overlap reads and hashes through the kernel's read-ahead | Not built. It gains at most a factor of two, and could verify the page cache instead of the disk |
| Accept a fractional time if a claim has no marker | Not built. It would hide every foreign write while the node is down |

NFS caches attributes, so a client could see another host's fraction after that host had released its lock. `statx` with
`AT_STATX_FORCE_SYNC` replaces `fstat` for that reason. It has not been tested on NFS.

## Behavior in detail

These rules hold in 0.4.0. The manual has only their summary.

**Free space.** A directory store allocates all of a file's blocks when its first segment arrives, so a file that has started can always finish. It holds
them until the file is released or cancelled, or its lease expires. Files leave 16 MiB of the volume free, or a sixteenth of a smaller one, and 16,384 inodes or half of them,
for the records that commit, cancel, deliver and remove them. A file that does not fit waits on its satellite, and takes the space of an interrupted
upload with its own file ID.

**Store health.**

| Situation | Response |
| --- | --- |
| All stores are down or full | The node keeps its decoded segments and then withholds credit, so nothing is sent twice |
| A directory is full, but holds partly received files | The node drops the segments of other files, so that those can finish, and the sources retry as for a refused file |
| One of several has failed | New files avoid it. An upload starts again in another once it has waited about as long as that takes. Only a repeated receipt, and a file whose rename was in progress, wait |
| A working store refuses one file, as for a quota | The node drops the segment, and the source retries at intervals of 2 s to 15 minutes. For up to 32 files of several segments that lack space, the node retries one segment itself for a day, the source waits, and the stations keep that node |
| A ground node hears no neighbor | It keeps its decoded segments and signs no release, because it may have been revoked |
| Only one ground node cannot use a store | After 15 s, its stations prefer the other ground nodes. It relays the files of a station that reaches no other. |
| A tenant's directory is unusable, or `TENANT/FILE_ID` has other content | Those files wait, and the node logs the cause. The store counts as working |
