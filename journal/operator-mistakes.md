# Testing operator mistakes

**Problem.** The new spool, store and identity code had only its authors' directed tests. Nothing combined a mistake with crashes,
power losses and outages, and nothing checked that those alone raise no alarm. [The manual](../docs/testbed.md)
describes the result.

## Method

| Question | Options | Choice and reason |
| --- | --- | --- |
| What may a mistake cost? | Whatever the product's recovery no longer lists, as for an old disk; what the remaining bytes cannot prove | The second. The first excuses every file that a faulty recovery drops. The checker uses only the parsers of packs and the index |
| When is a rollback detectable? | After a grace period; when the releasing node holds a head that the store lacks | The second needs no time limit, so pauses and slow disks cannot make it flaky. It trusts that nodes remember heads, which `test_store_identity.py` checks |
| When does the operator recover? | At a planned time; after the alarm | After the alarm. A missing report then fails the seed without a deadline of its own |
| How is a second release provoked? | The 0 to 3 repeated submissions of a seed; all acknowledged files again | All, at the end, and in half of the seeds also in the instant of a store's mistake |

Mistakes and the number of stores use a third random stream. Seeds with a small spool get no mistake, because the refusal check
does not model restored files. A seed costs about 0.15 CPU s in a development build.

## Findings

Seeds name the build that found them. The first run had 75 failures in 4,800 seeds, and the next two had 107 and 5 in 10,000.

| Finding | Found by | Fix |
| --- | --- | --- |
| A ground node kept cached receipts after it had closed a restored store, so a satellite could delete the only copy | Reading | [They are discarded](publication-evidence.md) |
| A power loss drops the commit marker and the index record of an accepted small file. One flipped bit then made it a torn write, and it vanished without a report. This needs no mistake | Seeds 735, 1221, 1998, 3988, 4197 | Only a short entry or a sector of zeros counts as torn |
| The marker stayed lost, so a later loss of the content and the index was silent | Seeds 3327, 5608, 9261 | A start writes it again |
| Deleted proofs, as after `cp ledger/TENANT/*`, allowed a second release | Reading; seed 194 | The publication is unresolved until an operator decides |
| A deleted ledger record allowed a second outcome on another node, and an adoption left all older records unprotected | Reading; seeds 3318, 4617, 6113 | Marks, and an import of the ledger |
| A node released a file although it knew a head that the store lacked | Reading; 7 of 4,800 seeds | A directory is compared before every call |
| A flipped bit in an election stopped its file for good | Seeds 698, 1111 | The path no longer comes from that field |
| No hash covered the satellite's name and the acceptance time in a staged manifest, which the node then signed | Reading | A checksum |
| A small file was refused with "not found" after the open pack was deleted | 4 of 4,800 seeds | A new pack |
| A restored final record could displace a newer copy, because sequences restart after a lost index | Reading | The acceptance times decide |
| The background comparison would return to the oldest record only after a whole pass, which takes 144 days for 100 million | Reading | It checks that record every 30 s |
| A clone whose only neighbor is its original has no route, so nobody reported it | Seeds 313, 387 | Both report it, and the original tells the ground |
| A restart behind a paused ground node was reported as a clone | Seed 1669 | A start time counts as exact only after two announcements agree |
| `policy set --domain` with a misspelled domain was silent | An author | Satellites announce their domain. It is a warning, because a whole domain can be out of contact |
| The check of `unchecked-signature` named a test executable that no longer exists | Running it | Corrected |

For the torn write I also considered a second sync before each acceptance, which doubles the syncs of small files, and reporting every
damaged last entry, which makes an ordinary power loss need an operator. Neither was built. The chosen rule still drops a file whose
content has a sector of zeros if a power loss and a flipped bit both hit it before the next start.

### Wrong guesses in the checker

- I let the operator adopt another fleet's store, and then counted that store's records as violations.
- I required an alarm for a deleted history that had been empty, and for a deleted proof that nobody asked about.
- Two flipped bits can hit both descriptions of one file, which then correctly fails. The old auditor compared only the content
  (seed 127), and my check of false alarms repeated the error (seed 3631).
- A deletion can remove the whole spool, after which the operator must adopt.
- A deletion can destroy a file between its commit and the client's answer (seeds 6176 and 7124), and since uploads take several
  steps, a bit can flip before the commit (38 seeds). The auditor required both files to be intact.

### The last runs, and what is open

All 10,000 seeds pass, 5,020 of them with 13,240 mistakes. Three earlier failures were not fixed, and stopped reproducing when other changes
altered the timing or replaced the code.

| Seed and commit | Failure | State |
| --- | --- | --- |
| 9561 at 7f38de7 | A station buffers 263,296 bytes with a limit of 262,144, without any mistake | Open. By reading, each batch that `CreditPool`'s drain reserve sends and gets back frees credit once more |
| 6349 at a1277b8 | After a hidden bottleneck, a link with an MTU of 9,000 keeps an estimate of 9% of its rate for 120 s | It passes with the new forwarder. The cause was not confirmed; the estimator needs pairs of packets |
| 4257, before a1277b8 | A satellite got no planned rate after its clone had stopped | That control plane is gone |

[A later review](final-review.md) found causes for the first two.

### What it does not cover

S3, a mistake inside one store job, two mistakes with spools or with stores' records in one seed, and format 1. An acknowledgement of a
file that a rollback has removed is excused until the recovery ends, because its receipt may be in transit. The simulation
therefore cannot find the cached receipts above. The real-process audit pauses the ground nodes at arbitrary instructions, but
takes only one sample of each mistake in a run.

## Review of changed tests

| Change | Verdict |
| --- | --- |
| The audit lets a resubmitted file open again | Needed, but it also excused `failed`, `conflict` and `cancelled`, and watches without `move`. Both are violations again |
| The audit stops its probe after one acceptance | As strict. The earlier repetitions needed no space, and would now reopen the transfer forever |
| A respooled duplicate explains refusals until the next receipt | It did so forever if the receipt overtook the answer. Fixed |
| The spool's fault falls in the first 300 operations instead of 8,000 | By reading, a run has only a few hundred operations without SQLite, so the old range would rarely hit one |
| `no-database-fsync` became `no-pack-fsync` | Equivalent, and caught by seed 1 |
| `staged_content_test` replaces `foreign_write_test`, and the test of an old attempt was split | Each kind of damage keeps a test, except a write to a segment that was already read back. The change time has since closed that gap |
| `staging_damage_test` expects 20 reads instead of 0 | Stricter, because every segment is verified |

## The known cases

All 26 scripts of the first two tables other than the cloned satellite's exit with 0. `spool_wal_bit_flip.sh` does so only because there is
no log to damage. `cloned_satellite_starves_relay.sh` passes all eight rounds under direct allocation, also without its line that accepts
any warning.

These trials on real nodes replace the first of the two, and cover the rows without a script.

| Trial | Result |
| --- | --- |
| A flipped bit in the index of 20 files | 20 delivered, and `spool_repaired` |
| The same in the log of the released version, then an upgrade | 1 delivered; 19 kept and reported |
| The same in the header of its `spool.db` | The node runs, and 20 are delivered |
| 1,623 files of 30 kB fill 64 MiB, and another program fills the rest | All delivered on the full volume. Without that program's file, 40 MB are then accepted |
| An upload that lasts 3 s | `accepted_time` is its end |
| Seven file IDs that S3 must encode, on MinIO | All listed |

The other rows have tests in `test_degraded_node.py`, `test_watch.py`, `test_unfinished_files.py`, `test_fleet_policy.py` and `StoreHealthTest`.

## The manual's assumptions and warnings

The journals of the [spool](self-describing-spool.md), the [store](store-format-2.md), its [identity](store-identity.md) and
[degraded nodes](degraded-nodes.md) list the trials of their pages. These are the remaining statements.

| Statement | Trial | Result |
| --- | --- | --- |
| Never delete `spool/content`, or copy a backup over it | About 400 seeds of each | Only deleted bytes are lost |
| Back up the ledger's hidden files | Deleted them, and sent a taken file again | No release; the fault `publication` |
| The ledger must not expire | Deleted a record of the released version after the upgrade, and sent its file again | No release; the fault `store` |
| Deleting from `staging`, `elections` or `progress` only repeats files | About 1,200 seeds | True, but a committed file can need `store resolve` |
| Every node must list the stores in one order | Swapped two under running nodes | A fault; deliveries resume after the swap back |
| Stations and ground nodes need no backup | About 2,000 seeds with damaged state | No effect |
| A key belongs to one node | About 400 seeds, for all three roles | Reported, and no file is lost |
| The bucket must exist | A missing bucket | A fault that names it |
| A sync is durable | `AuditorTest` with disks that ignore syncs | Files are lost, and the checker says so |

Three statements can still give a wrong result under default settings, because the information does not exist. A pipe whose writer fails is
delivered as it is. A producer that reopens a file after more than 30 s gets it delivered in parts. A tenant that takes a file in the instant
of its release, without a sync, can see it again after a power loss; this one was not tried.

Also not tried: NFS, Amazon S3, a volume without hard links or with case-insensitive names, a rename that is not atomic, and systemd itself.
