# Review of the open gaps, the checkers and the newest code

**Problem.** [The mistake tests](operator-mistakes.md) left five gaps, and had relaxed the simulator's auditor three times. A reader
who had written none of that code closed or tried each gap, and then reviewed the changed tests and the newest product code.

## The gaps

### A sparse small file after a power loss and a flipped bit

Recovery took any sector of zeros in a damaged last entry for a torn write. The description now states how many sectors of the content
have at least two set bits, and the entry is torn only if fewer sectors are non-zero. No single flip can cause that.

Counting the non-zero sectors would be simpler, but a flip can empty a sector that has one bit. The price of the chosen rule is that each
such sector can hide one torn sector. That file, whose client got no answer, is then `failed` instead of absent. My first test expected
it to be absent. A second sync for each acceptance was not built, because it would double the syncs of small files.

### A producer that fails

| Option | Result |
| --- | --- |
| `send --exec -- COMMAND` | Chosen. The last chunk of the request follows only exit code 0 |
| A shell string instead of arguments | `sh` has no `pipefail`, so a failed first stage would pass |
| For plain `-`, find the pipe's writers in `/proc` and hold a pidfd | Chosen too. A zombie's status is in `/proc/PID/stat`, and since Linux 6.15 the pidfd keeps it. It misses a producer that ends before `send` starts, which has written at most the pipe's buffer |
| Refuse only after a signal, because `diff` and `grep` exit with 1 | Rejected, because so does a Python program with an exception. The refusal is visible, and `(PRODUCER \|\| true)` avoids it |
| Refuse an empty pipe | Rejected, because an empty file is a documented input |

### A watched file that is reopened too late

No byte was lost with or without `move`, but nothing was reported. The watch now remembers the names that it took only because their
settle time had passed, also across a restart, and reports the next version of one as `reopened`. A mark in the manifest would tell the
tenant too, but a submission that is repeated after the loss of that memory would then conflict with the first.

### A tenant's removal without a sync

`TenantRemovalTest` takes a file at the first instant, does not sync, and cuts the power at one of the next 12 operations.

| Outcome of 600 seeds | Count |
| --- | --- |
| The file stays away | 552 |
| The rename was undone, and the node publishes the same bytes again | 34 |
| The removal was undone | 4 |
| Half of the removal was undone, which leaves an empty directory | 10 |

No seed gave other bytes, and all ended with a receipt. The node cannot tell an undone rename from one that never ran, so the
assumption stays.

### Seed 9561: a relay above its buffer limit

Reading found two causes. The seed itself no longer reproduces, so I do not know which one it met.

- A handoff from the drain reserve released credit to the peer although its symbols stayed in the buffer. Each time that it came back,
  the buffer grew by the reserve. The pool now lowers the port's limit by what it cannot afford.
- After a reset of the handoffs, or when a session replaced another, the link offered its old limit again until the next rebalancing,
  although the old session's symbols could still fill it. The limit is now zero until then.

### Seed 6349: a capacity estimate that stayed at 9%

Only a pair of packets could raise the estimate. With an MTU of 9,000, a buffer of 256 KiB has 29 symbols, so credit and quotas can
allow one symbol at a time, and then there is no pair. A link test shows that state; I did not replay the seed. The estimate now doubles
after 16 reports of data with neither a pair nor a queue, and the first queue brings back the measured rate. Padding a second packet
would measure exactly, but costs half of a link that really is slow.

## Verdicts on changed checkers

| Change | Verdict |
| --- | --- |
| A file is excused if both of its descriptions are flipped | Needed, but too wide. The auditor asked the product to read the manifest, so it would also have excused a spool that ignores the second copy. The excuse now needs two flips in that satellite's packs |
| A file is excused if it is damaged during its upload | Needed, because only reading every byte back could refuse it, and the next flip has the same effect. It covered a flip in any file of the spool, and now only one in a content file. The file must still be reported and kept |
| A file is excused if an operator destroys it before the client's answer | Sound. It needs the independent parser's finding that the record existed and is gone, and covers only submissions that began earlier |
| A lost ledger record excuses one more release; a lost index excuses a forgotten final state | Sound. Both are limited to the affected keys or node, and the bytes must still match |
| A refusal is excused by a waiting file of higher priority | Sound. That file's own refusal needs a cause and is at most 3 s old. Seed 399 showed a false alarm: a file that is submitted again counted as accepted already. Only a later acceptance counts now |
| The test of inherited descriptors takes the minimum of several samples | Needed, but under load an early sample can come from the old process. It now uses the last three |
| An interrupted `emulate` counted every accepted file for promise 2 | Wrong, because it audits no spool. With open files, it now prints "not tested" |
| The share oracle uses the product's `MinCutSolver` | Less independent than the manual said, which is corrected. `RandomProblemsAreMaxMinFairAtAnyScale` checks that solver against every cut |
| The recovery test kills the busiest relay instead of node 18 | Stricter, with the same limit |
| Link tests expect a paused peer's session to survive, and a dead one to end later | As strict. They still require every row back within the old time |
| Link tests count `unknown_packets` with rejected ones, and require an express handoff to complete first instead of arriving first | Equivalent, now that rows are passed on before their handoff is complete |
| About 40 tests of the controller and the mesh forwarder are gone | They tested prices and deadlines, which are gone too. Those for a split domain, a returning region and a policy change have no unit test as a successor |

No workload, fault range, timeout or seed of the fault simulation has changed.

## Findings in the newest code

| Finding | Confirmed by | Fix |
| --- | --- | --- |
| An upload followed a symbolic link at its temporary name, so a user who may write the upload directory could have the node overwrite another file | A system test on the earlier build | `O_NOFOLLOW` |
| A file that was renamed into the spool kept its mode. With mode 0666, a reader could reopen it through `/proc` and damage it | The mode, by a system test on the earlier build | Mode 0600 after the rename |
| The reader of the release log took two missing entries after its cursor for the end of the chain | Reading | It looks further |

Reading found no defect in attached descriptors, reflinks, discarding, the command journal, remote sending, one-way keys or the
operations page's authentication. None of this ran under a sanitizer.

**The early read-back** still reads every byte from the device before the receipt. A mapping needs an open, which fanotify reports. An
overflow or a read error counts as a foreign access, network file systems are excluded, and the change time is taken before the watch
ends. It misses only a process that opens the file between its creation and the mark, and later writes through a mapping.

**A hard link into a store or another node's spool** is still sent. A file with two names is copied, and a move removes only the
link, so nothing is lost. With `fs.protected_hardlinks`, only its owner or a user who can read and write the file can create the link.

## Runs

Seeds 1 to 1,500 had four failures, all the false alarm of seed 399, and those pass with its fix. Seeds 1,501 to 2,500 pass. The
new link and credit tests fail without their fixes, and 6 of 300 seeds catch the new planted defect `no-second-description`. The
real-process audit once crashed in its own backup of a store, because Python cannot copy a tombstone that is a device node.
