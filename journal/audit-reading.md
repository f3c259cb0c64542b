# Reading the newest code behind the promises

## Problem

[The audit](audit.md) runs random faults. Earlier, reading the code behind one promise and trying its likeliest break had found more. The changes since 0cbdb5b5 and
[the independent lanes](independent-lanes.md) had had no reviewer, so someone who wrote none of them read them in that way.

## What broke

Each test fails without its fix.

| Promise | Break | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| With two copies, damage costs no file | **The only intact copy was deleted** | A repair moves a damaged release to `.crossflow/damaged/`, and records that afterwards. After a crash between the two, the store looked empty, and could retire. In a retired store, an absent file without that record counts as taken | The retirement first records the store's quarantined files | `RetirementAfterAnInterruptedRepairCostsNoCopy` |
| A retired store is no longer needed | `Store 0 is retired`, with a file that nobody had taken | The count had begun to use `lstat`, so a tenant's directory that is a symbolic link counted as empty. Publications follow such a link | Only an absent path counts as empty | `test_store_does_not_retire_with_files_behind_a_symbolic_link` |
| The same | The same | The count covered only the catalog's tenants. A damaged journal entry can take all releases of a tenant with it | It also covers the tenants of `unlisted_files` | `test_store_does_not_retire_with_files_of_a_tenant_that_the_catalog_omits` |
| A marker is delivered after its files | After a loss of the catalog, a marker was delivered without its file | The delivery looks for covered files with a lower sequence number. A rebuild numbers the log by session, so with two stores or nodes a marker can come first | A recovery lists the markers last | `test_marker_follows_its_file_after_a_loss_of_the_catalog` |
| A confirmed command survives the catalog | A command that no store had was shown as confirmed | After [a new command log](../docs/recovery.md#the-command-log-is-full), the catalog named the previous log's last entry as saved until a backup succeeded | An entry beyond the log's end does not count | `test_backup_of_the_previous_log_confirms_no_command_of_a_new_one` |

Three of the five are in `store retire`. **It infers from an empty listing that everything was taken, so each new way to make a file absent is a way to lose it.** The other two relied on
numbers that only normal operation keeps in order.

Options for the marker:

| Option | Cost | |
| --- | --- | --- |
| The delivery compares claim numbers, which survive a rebuild | Each marker scans the tenant's whole backlog, and its files may not be queued yet | Rejected |
| A recovery lists all releases at its end, in the order of their claims | One transaction that sorts the whole ledger. It cannot be paged, because the highest listed file number marks what is new | Rejected |
| **A recovery defers only the markers,** in the table `deferred_markers` | One lookup in an empty table for each release | Chosen. Cursors get the same order |

I measured none of them. The first version of the marker's test passed once without the fix, probably because the last outcomes were not yet in the journal, and so were imported last. It now waits for them.

For the quarantine, recording before the move was the alternative. A loss of the catalog can still take that record, so the retirement would have needed the same step.

## What held

The runs used real processes on a busy machine, once each.

| Code | Likeliest break | Result |
| --- | --- | --- |
| [Shared checks](shared-store-checks.md) | A receipt depends on another node's check | Read: it does not. Each journal write checks the previous entry, and each repeated receipt checks its own. Directories share no checks |
| | The flush of outcomes, which no longer follows a check, hides a restore | Read: it checks the previous entry too, and the catalog's last entry stays |
| | The checking node hangs during a restore | Run with three nodes, six prefixes of MinIO and PostgreSQL. Two nodes were paused, and the newest entries deleted. The third refused all six stores 0.5 s after the deletions, and the others 0.1 s after they resumed |
| | One node's endpoint changes to an older copy of the server | Run. The faults of all nodes were complete within 3.3 s. See below |
| Segment records outside the write lock | A deadlock, a lost update or an orphaned row under READ COMMITTED | Read: each such transaction locks one row of `uploads` first, and so does each deleter. A decision still takes the write lock, and its sync covers the earlier records |
| | A crash undoes records that a source was told of | Run with two nodes, three directories, eight files of 60 MB, six crashes of PostgreSQL and a cancellation. Two crashes undid records. Seven files were intact and released once, the cancelled one was not released, and no row remained |
| `save_documents()` without rows | A lost catalog loses more | Read: its callers need only commands and policy. The declaration of a lost satellite writes rows itself, and the periodic backup is unchanged |
| Metrics as text | A name ends its label | Read: all three characters are escaped, and tenants' and nodes' names cannot have them. Prometheus accepts `inf` and `nan` |
| `keys revoke` with `since` | A release is dated after the revocation | Read: an omitted release precedes the revocation's time, which is the minimum anyway |
| Keys after a CA's retirement | A thief's ring claims to be newer, or a repeated step restores an exposed installation key | Read: the ring is verified again, and `ca.crt` keeps its earlier lines |
| Stream keys during a slow save | A key is announced before its save has ended | Read: the announcement follows the save of the state that had the key |
| The watch's records, moves and evictions; filtered cursors; `store resolve` of an unreadable object | A file is removed unsent, or a cursor skips a release | Read: nothing found |
| `crossflow-testbed` | It is absent, or `crossflow` is a symbolic link | Run: exit code 2 with the package's name, and the link is followed |
| Lanes | A nonce repeats | Read: only the node's thread assigns numbers, a deferred run holds its key and checks that it covers them, and each session has new keys |
| | A replay passes | Read: lanes only authenticate. The node's thread checks the key's identity, which the job keeps alive, and then the window |
| | Plaintext leaves with authentication alone | Read: only the encryption of a generation sets the flag. Joined batches must agree on it, and padding is zeroed on both sides |
| | A symbol is used after its release | Read: each path that frees, moves or resends symbols first waits for their ticket |
| | All four | Run through a proxy that dropped 5% and replayed 4,005 packets, with a killed relay and source. 80,000 packets had no known plaintext and no repeated number within a session, and all six files were intact. The rate was too low to start a second lane |

**A node that sees a copy of a bucket can go on using it.** In the run with the changed endpoint, that node refused five of the six stores. It kept releasing into its copy of the sixth, and signed receipts for those files.
The other nodes reported faults. By my reading, unshared checks do the same: a copy that lacks none of the latest entries passes every check, and its first new entry makes the original the incomplete one.
The operator must then keep that copy. By the code, the node that uses it objects to an adoption of the original.

## Allocation and forwarding

These bear only on promise 4. Runs are simulated, with up to 16 satellites, unless they say "real". Real ones shared a busy machine.

| Code | Likeliest break | Result |
| --- | --- | --- |
| [The source rate](simulated-processors.md#rounds-gave-a-source-more-than-it-could-send) | Its default slows a lone source | Real, on one Zen 5 core, whose default is 1.5 Gbit/s: 4.3 to 4.6 Gbit/s with and without the limit, because spare routes carry the rest. Over four paths, a limit of 0.6 of the links cost 11%, and one of 0.15 nothing. A cgroup's quota does not lower the default |
| | Its default lowers a share | **It does.** Real, on that core, with three quarters of a downlink of 4 Gbit/s: 1.4 Gbit/s, against 2.3 without the limit, in one run each. See below |
| | a541ae8 rejects the new field | Real, with two old and two new satellites in three arrangements, one with two domains: efficiency 0.95, weights of 9 to 1 kept, and no malformed message. The limit was reported but did not bind. A flow's limit was only read |
| | The scorer counts it in a scenario that omits it | Read: no. `emulate` then scores the nodes' default against the links alone, and `simulate` has no limit, even with `satellite_cores` |
| [Usable rates](usable-rates.md) | A limit outlasts its cause | The rates returned within 3 s after a pause of 8 s of a source or either relay. `ATenantRegainsItsShareAfterItsDiskRecovers` covers a disk. After a minute in which the only relay read its socket at a tenth of one link's rate, shares returned in 10 to 19 s, with and without the links' limits, on four seeds. I did not trace that delay |
| [Small files' advance](hard-traffic.md#the-burst) | A tenant with only small files exceeds its share, or starves another | With 0.05, 1 and 20 times the other's weight, each tenant got at least 0.915 of its share. Backlogs of 9 s got 0.90 beside small files, and 0.94 beside a large one |
| [Round numbers](load-jumps.md) | A stale round replaces a newer one | Read: the change only keeps the number of the last applied round, which still rejects older ones |
| | The tests pass without the changes | Those of the round numbers, the sum of starts and the period each fail without theirs |

**The source rate narrows promise 4.** It is a setting, so a share that it limits can be less than both the links and the cores allow, and the tenfold scores count the same setting.
Guarantees and scores now say so. I kept the default, because the tenfold fleet has an efficiency of 0.70 without it.

[The overloaded ground's collapse](simulated-processors.md#a-ground-without-enough-cores-collapses) needs only eight satellites and a second of CPU time. With cores for 0.68 of the downlinks, one ground node has an efficiency of 0.66, and four have 0.33,
at times the rate of one of them. Eight nodes behind 16 stations have 0.57 to 0.60. I tried no fix: a station's buffer fills with the slowest node's data, so the other nodes' windows are unused whether or not they have spare cores.

## What remains

1. A node could stop writing to a store while other nodes report that they miss its entries there. Today no node's verdict closes a store for another, so that one wrong mount cannot stop the fleet.
2. Capture the packets of a relay that runs several lanes, across a key update. The run above used one lane.
3. A satellite should derive its source rate from its own CPU time, so that only the hardware limits a share.
4. A ground node should report its CPU load, so that stations bypass a node only if the others can take its data.
