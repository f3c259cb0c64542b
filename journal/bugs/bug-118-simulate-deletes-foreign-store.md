# Bug 118: a second `simulate` deleted a store that no run had created

**Found by** the tester of the tools, a model. `simulate --output .`, then a real fleet with its `store/` in that directory, then the same
`simulate`: exit code 0, and the live store was gone.

**Cause.** The first run left `.crossflow-run`, and that file's existence was taken as proof that every well-known name in the directory belonged to a run.
`heap.csv` was overwritten without any check.

**Fix.** The marker lists each entry that a run wrote, with a fingerprint of the names, sizes and modification times of its files. The next run removes
only entries that still match, or that hold no file, and otherwise refuses before it removes anything. A list of names alone was rejected: a user
can send files into a store that a run created, or replace `nodes.csv`. The first version marked all of `nodes/`, and the tester of the fixes lost a file that
it had put there during the run. That directory is now marked only if it holds nothing but configurations and logs.

**Cost.** The output of an earlier release, of a killed `emulate`, or a copy with new modification times must be removed by hand before its directory is reused.

**Tests.** `tests/system/test_testbed_user_data.py` (seen to fail without the fix) and `RunDirectoryTest`.

## Every deletion and overwrite in the testbed

| Site | What it removes or replaces | Its proof |
| --- | --- | --- |
| `claim_run_directory` (`simulate`, `emulate`, `merge`, `simulate-fleets`) | The record's files, `heap.csv`, `report.html`, `nodes/`, `store/` | The lock, and the entry's fingerprint in the marker |
| `write_run_file`, `write_host_record`, `ConfigurationWriter` | The same entries | They were absent after the claim, and the lock is held. A file that another program creates under such a name during the run is not protected |
| `report` | `report.html` | The command's documented output, in a directory with a valid record |
| `write_scenario` in `simulate-fleets` | The scenario files in `seed-N/NAME/` | The command's documented output. Edits to them are not protected |
| `DirectoryObserver`, `S3Observer` | A released file | Its key is a scenario row's, so its content is generated. Both used to remove any file |
| `remove_deployment_state`: spools, keys | A node's state | The spool opened without a fault, and each open file is a scenario row's, is being cancelled, or has a synced copy (bug 119) |
| `remove_deployment_state`: store | `store/`, or this run's new `run-TIME` below `--store` | A complete listing shows only scenario rows |
| `copy_authority` | `nodes/.keys` | It is inside the claimed `nodes/`, and a copy of `--keys` |
| The fault `wipe` | A node's state | The scenario asks for it, and the reader refuses it for a satellite, so no spool is affected |
| Fault trials, `StoreAuditor` | Files of a `SimulatedDisk` | They exist only in memory |
