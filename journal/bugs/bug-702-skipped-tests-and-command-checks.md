# Bug 702: tests skipped themselves, and the command checks had no planted defect

**Found** in this journal's own list of weaknesses.

**Skips.** A missing MinIO, earlier release or package only skipped its tests. `.ci/run` now sets `CI=true`. A system test then fails if
its skip reason names a script or a listed package, and a C++ test aborts without MinIO. Skips for privileges and kernel features remain.

**Planted defects.** Each of the five command checks has one: `unpublished-upload`, `inverted-ledger-outcome`, `repeated-upload`,
`unordered-commands` and `stale-list-cursor`. A defect in `StoredCursor::save_position` did not trigger `wrong_log`, because `releases list` has its own cursor.

**Power loss.** `test_power_loss.py` puts a spool or a store on ext4 on a loop device, and shuts it down without a flush of its journal straight
after the last confirmation. The planted defect `no-fdatasync` fails all three cases of the spool, and `no-group-sync` the store's case of 500 files.
A loop device loses no write that it has received, so the test cannot show a missing cache flush. At first, it missed `no-group-sync` in two of four runs. A store
avoids the group sync while the machine has much unwritten data, so the test now gives the node a fixed `/proc/meminfo`, and covers both ways.

**Second reading of `early_deletion` (6265a55): correct, and stricter.** A file counts as present only if a range of the disk has its size and its
SHA-256, so the change excuses no file whose bytes are gone. The check now starts at 16 bytes instead of 64 KiB. Releases only shorten the search,
and the check judges them again. As before, it proves that the bytes exist, not that a record names them, which is the task of `lost_file`.

**Second reading of `RecoveryTest` (f3495f1): justified, but loosened in every case.** A single second decodes 0.88 of the bound long after the
fault, so the old limit was noisy. But innovative symbols do not show a stall of decoding. With the decodes of every eighth second delayed
by 1 s, all seven cases passed. They all fail if, after the recovery, each second must decode 85% and any two seconds 90%.
A repair timeout of 6 s changes neither measure.

**Restored coverage.** The page's entitled bytes of two periods add up. `PipelineTest` also runs with the default `max_utilization`. `ControllerTest` has a
split domain, a returning region and a new weight. Each fails with a defect: the sum if the period's start is ignored, the three
cases of `ControllerTest` if all weights are sent as 1, and the pipeline's instance, by not ending, if a received batch is skipped.
`emulate --keep-running` checks refusals too (bug 1143).

**The testbed's C++ tests can fail.** The fixes were reverted in dae8397.

| Bug | Reverted | Failing tests |
| --- | --- | --- |
| 118 | The comparison of fingerprints | `RunDirectoryTest.ReplacesOnlyTheFilesOfAnEarlierRun` |
| 119 | Nothing | It has only system tests, which failed before its fix |
| 324 | The oracle and the capacities, to eda05ab | All six new cases of `ShareTest` |
| 325 | `waiting_bytes` as a demand | `ScoreTest.UserFilesBacklogIsADemand` |
| 326 | `src/text` and the plan reader, to eda05ab | Both new cases of `CsvReaderTest`, `OnlyCommaSeparatorImpliesADecimalMark` and `InvalidLinksAreNotPublished` |
