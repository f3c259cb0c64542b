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
Other tenants do not count those bytes. Each delivery repays the overdraft first, so it can make the eviction unnecessary. A crash
between the commit and the eviction leaves the tenant above its limit until files drain, as does a client that raises the candidates'
priority meanwhile, or a concurrent upload of higher priority that takes the only eligible files. Refusing at the commit instead would
break the rule that a file of known size is refused before it is read.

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
| `evicted-equal-priority` | 59 |
| `unrecorded-eviction` | 66 |
| `expiry-by-one-clock` | 20 |
| `removal-overrules-release` | 50 |
| `undescribed-removal` | 68 |

On real processes, eight clients overloaded a spool of 30 MB for 30 s with files of 100 B to 3 MB, 30% of them streamed, while the
satellite was killed six times. In two runs, the 7,839 accepted files ended as 2,634 acknowledged, 4,754 evicted and 451 expired, each as in
the catalog and as its terms allowed. The highest sampled usage was 31.2 MB, and the spool ended empty.

## What remains

1. A second reader for `SpoolSpace`'s overdrafts and `SpoolUpdater::report_evictions()`.
2. The removal trial has no lost store or catalog, and no reserves. Its checker does not require that an eviction was necessary, or that a
   possible one happened; `EvictionTest` does.
3. An eviction frees only bytes. Its record counts against the limits of files and memory until the ground confirms it.
4. On a volume with snapshots, an eviction frees no block, and each retry of the new file can evict more.
5. A watch's marker is sent even if its files were evicted, and the rest of a product stays. Evicting whole products would waste less downlink.
6. `fleet send` and sidecars cannot set the terms, and no command changes them after the acceptance.
7. A satellite with only receive-only passes never learns the ground's time, so only durations expire there.
