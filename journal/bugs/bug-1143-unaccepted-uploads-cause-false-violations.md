# Unaccepted uploads caused false violations of promise 5

- **Found by:** the tester of the clients' records, a model.
- **Symptom:** a finite `emulate` exited with 1 for correct refusals, while a user's urgent file waited for space or a user's unfinished upload held it.
  Both were regressions of [an earlier fix](bug-899-waiting-user-file-violation.md). `simulate` did so if it ended during the upload that filled the spool.
- **Cause:** the record had only accepted files of users, and only answered attempts of the simulator's clients.
- **Failed attempts:** the first fix excused every unexplained refusal of a satellite that had accepted, sent or refused a user's file, for the whole run. A reviewer
  showed that one overcounted refusal sufficed. An unfinished upload left no such evidence, not even decoded ranges. The spool's reported usage is no evidence,
  because leaked space looks the same. A counter of started uploads was rejected: it has neither times nor sizes, and a kill takes it along.
- **Fix:** the simulator records running uploads as unanswered. An emulated satellite appends each upload's start and end, and its limits, to a log that survives a kill.
  The checker adds a user's uploads to its own account, with their declared sizes and their durations. A refused one holds back only its tenant's lower priorities, for 3 s.
  `--keep-running` is checked in the same way, acceptances included.
- **Cost:** two writes for each submission to an emulated satellite. Submissions during changed limits are counted as not checked, as are unexplained refusals during
  an upload of undeclared size. So are all submissions in a part that an earlier version has written beside users.
- **Tests:** `test_testbed_unaccepted_files.py`, `IntakeHistoryTest`, and the cases of `PromiseCheckerTest` from `UserFileExplainsRefusalsOnlyWhileItCanOccupyTheSpool` to
  `ChangedLimitsLeaveOnlyConcurrentAttemptsUnchecked`.
