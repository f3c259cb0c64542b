# A policy for a full spool

## The problem

An operator's review filled 90 of 100 MB with nine bulk files past their deadlines, without a contact. An urgent file of 12 MB was
refused, also for a tenant of weight 100. The oldest and least valuable file always won, and only `cancel --discard` on board freed
space. The ledger's record of such a file had no name, size, satellite, time or reason.

## One way to delete

An eviction or an expiry is a discard with a reason: the record becomes `Cancelling` with `is_discarded`, is synced, and then loses
its content. Its query asks the ground to cancel, and now describes the file. The ledger decides between that and a release, as it
always did, and the description goes into the store's journal with the cancellation. There is no new message, table or spool state.

The reason is two flags of the status slot, and the terms are four fields of the description. Version 0.3.0 ignores both. After a
rollback, it delivers marked files like any other, and completes a pending removal as `cancelled` (a system test). It drops the terms
when it rewrites a record in the index, so such a file stays unmarked after the next upgrade.

| Option for the state before the ground answers | Verdict |
| --- | --- |
| `evicted` at once, and `acknowledged` later if the release won | A final state would change |
| `evicted` at once if no byte has left | The spool stores no progress, so every restart would lose that fact, and another satellite may have released the ID |
| `cancelling`, with the reason in `failure_reason` (chosen) | Older clients know the state. `send --wait` waits for a contact, as for a receipt |

## When to evict

| Option | Verdict |
| --- | --- |
| The client's thread asks the sender to make room, and retries | Another upload can take the room, and the simulator's jobs cannot block on the sender |
| Evict at admission | An aborted upload, or a stream that turns out too large, has deleted files for nothing |
| Pin the chosen files at admission, and evict at the commit | Each pin must follow deliveries, priority changes and aborts |
| Overdraw at admission, and evict after the commit (chosen) | One number for each tenant |

An upload may exceed the limit by as many bytes as its tenant has evictable at lower priorities, less the other uploads' overdrafts.
Other tenants do not count those bytes. Each delivery repays the overdraft first, so it can make the eviction unnecessary. A client that
raises the candidates' priority meanwhile, or a concurrent upload of higher priority that takes the only eligible files, leaves the tenant
above its limit until files drain. Refusing at the commit instead would break the rule that a file of known size is refused before it is read.

A full volume has nothing to overdraw, so there the eviction comes first and needs a declared size. It skips packed and reflinked
files, whose deletion may free no block. My first version let a stream evict at its start if the volume's margin was already in use.
A reading of the code found that; the simulated disk cannot, because its free space is constant, so the test uses a tmpfs.

The spool thus changes a status behind the sender, which owned all statuses before. The spool skips any update that has overlooked an
eviction, except an acknowledgement, and the sender adopts the evictions before it finishes a transaction or adds a record.

## Clocks

| Option | Verdict |
| --- | --- |
| The satellite's wall clock | One step forward deletes every file with an expiry. As a planted defect, it fails 20 of 300 seeds |
| The acceptance time plus the duration, confirmed by the ground later | Early if the clock was behind at the acceptance, as after a boot in 1970 |
| A persisted count of running time | A write each minute, and a restored count can be too high |
| Monotonic time for a duration, and two clocks for a time (chosen) | A time needs one reply from the ground in each process |

A satellite asks for the ground's time when it first has a path, and then hourly. If it knows that time at a submission, it also
stores the later of both clocks plus the duration plus two minutes, so that restarts do not prolong the duration. A time that has
passed is refused by the same two clocks. I first refused it by the satellite's clock alone, with which a wrong clock would have
refused good files.

## Reserves

For the other tenants, a tenant occupies at least its reserve, of the capacity and of the volume. Within its reserve, only the bytes
that are really in use limit it. Version 0.3.0 refuses and does not forward the setting, but passes on the others.

## Checks

Every fourth seed of `simulate-faults` runs its fleet a second time, with a small spool, a burst of files, removal terms and wrong
clocks on either the satellites or the ground. The first run of each seed has the same workload as before. The checker reads each spool
after every step. An eviction needs a marked file and a running submission of its tenant with a higher priority. An expiry needs the
true time. The catalog must have the same outcome and description, and the file must not be released.

Seeds 100000 to 103999 pass, with 2,724 evictions and 6,769 expiries. I then added the operator's mistakes with spools and
node state, and ran only this second trial on each of the seeds 300000 to 303999: all pass, with 10,732 evictions and 26,376 expiries. The checker found no defect in the product.

| Planted defect | Failing seeds of 300 |
| --- | --- |
| `evicted-unmarked-file` | 85 |
| `evicted-equal-priority` | 53 |
| `omitted-eviction` | 31 |
| `unrecorded-eviction` | 66 |
| `expiry-by-one-clock` | 20 |
| `removal-overrules-release` | 50 |
| `undescribed-removal` | 68 |

On real processes, eight clients overloaded a spool of 30 MB for 30 s with files of 100 B to 3 MB, 30% of them streamed, while the
satellite was killed six times. In two runs, the 7,839 accepted files ended as 2,634 acknowledged, 4,754 evicted and 451 expired, each as in
the catalog and as its terms allowed. The highest sampled usage was 31.2 MB, and the spool ended empty.

## A second reading

It found no way to remove an unmarked file, another tenant's or one of equal priority, and none to two outcomes. It found these defects, each now a test.

| Defect | Correction |
| --- | --- |
| Where a deletion frees no block, each retry evicted more | See below |
| After a crash between commit and eviction, the spool stayed overfull, which refuses every tenant | The description records the overdraft, and the index record follows the evictions. A start that rebuilds such a record evicts the lesser of that and the present excess. It waits for the client's repetition or the first check, after 10 s, because the published quotas arrive after the spool opens |
| An eviction that met a write error was dropped. The stricter checker below found that in 2 of about 5,000 trials | The submission fails like an unconfirmed one, and its repetition or the next check evicts |
| If another tenant's file lowered the default limit during an upload, the evictable files no longer sufficed, so none was evicted: 18.9 MB in a spool of 10 MB | The file then evicts its overdraft |
| A commit whose overdraft a delivery had repaid evicted for another upload, which could still fail | The granted overdrafts are counted apart from the unrepaid ones |
| A repetition with `--expire 48h` succeeded for a file that was spooled with `1h` | It is a conflict |

| Option for blocks that stay in use | Verdict |
| --- | --- |
| Check each file's link count | It misses snapshots and open descriptors |
| Evict one file, and refuse unless its blocks are free | XFS, Btrfs and ZFS can free blocks after the unlink returns, so a good volume would lose a file and refuse the new one |
| Trust one eviction, and make no other among the files of that time until it shows (chosen) | One eviction can be in vain for each start, and for each set of newer files |

An eviction shows if the free bytes plus the spool's content have fallen by less than half of it. Free bytes alone would not do, because the new
file uses them. Another program's growth in that interval looks like a snapshot, which refuses files but deletes none. So did XFS's
speculative preallocation, which gave some files of 9 MB 16 MB of blocks. Of 15 runs with the default options or `allocsize=16m`, one evicted too few files, and one refused a file for over 90 s.
Turning it off in the test only hid that. An upload now truncates its file to its size before the sync, which frees those blocks, and 60 of 60 runs passed.

After the corrections, the removal trial passes on each of the seeds 700000 to 703999.
With SIGKILL at each of nine sync and unlink calls of a submission, under a published quota, the restarted satellite had evicted exactly if it had the new file.

The check of excessive acceptances had exempted every marked file, so a spool that never evicted passed it (`omitted-eviction`). It now exempts only
files that were removed. A removed file may end as `conflict` only if an old disk has undone its removal, and such a file must be intact
again. An old disk suspends the comparison with the catalog only for its own node. The checker newly allows the evictions that complete an unanswered submission.

## Empty files

Two of 30,000 seeds, 7111340 and 7127436, accepted a file beyond the limits. I suspected the latest change to concurrent evictions, but the second seed
also fails without it, and both files were empty. A tenant can be above its limit, because other tenants' files or a new quota lower it. Its evictable bytes then
admitted the empty file, whose overdraft was at most its size, and only an upload with an overdraft evicts. Such a file now overdraws one byte, so it evicts
the tenant's excess as a file of one byte does. Refusing it would have delayed an urgent empty marker while larger urgent files were accepted.

## An eviction that the disk hides

Seed 7125204 was a false alarm. A file's acknowledgement was in the index, but its sync had failed, so the running spool still held the file, and rightly evicted it
for an urgent one. The checker reads a snapshot of the disk, which showed the acknowledgement until 12.12 s. It judged the eviction only then, 40 ms after the urgent
file's submission had ended. It now applies the same rule in the step in which the running spool first shows such an eviction. Only the disk still exempts a file from the check for loss.

## Behavior in detail

- The content is deleted without a contact. At the next one, the catalog records the name, size, satellite, time and reason, and the state becomes `evicted` or `expired`.
- A file that does not fit evicts only its tenant's evictable files of lower priority, and only if it then fits: the lowest priority first, then unsent files, then the oldest.
  Other members of their products are still delivered.
- Evictions follow the upload, so the spool can exceed `spool_bytes` during it. On a full *volume* they precede it, need a known size, and omit small and reflinked files.
  If one frees no blocks, as under a snapshot, the files that were spooled then are not evicted until it does, or until a restart.
- `--expire` takes a duration in `s`, `m`, `h` or `d`, or a time such as `2027-03-01T12:00:00Z`. A time must have passed on both the satellite's and the ground's clock, so it needs one contact
  since the node's start. Without such contacts, a restart starts a duration again.

## What remains

1. The removal trial has no lost store or catalog, and no reserves. Its checker does not require that an eviction was necessary; `EvictionTest` does.
2. An eviction frees only bytes. Its record counts against the limits of files and memory until the ground confirms it.
3. A watch's marker is sent even if its files were evicted. `MarkerDependencies` knows only a hash of the marker's directory, which is enough to delay
   a marker but not to delete one. The rest of a product stays too; evicting whole products would waste less downlink.
4. A second crash within 10 s of the start forgets the interrupted evictions, and a restart forgets that a volume holds blocks.
5. The operations page's form cannot set the terms, and no command changes them after the acceptance.
7. A satellite with only receive-only passes never learns the ground's time, so only durations expire there.
