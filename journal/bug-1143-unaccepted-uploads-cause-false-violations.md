# Unaccepted uploads caused false violations of promise 5

- **Found by:** the tester of the clients' records, a model.
- **Symptom:** a finite `emulate` exited with 1 for correct refusals, while a user's urgent file waited for space or a user's unfinished upload held it.
  Both were regressions of [an earlier fix](bug-899-waiting-user-file-violation.md). `simulate` did so if it ended during the upload that filled the spool.
- **Cause:** the record had only accepted files of users, and only answered attempts of the simulator's clients.
- **Fix:** the simulator records running uploads as unanswered. On a satellite with a user's requests, a refusal for space that the known load does not explain is
  counted as not checked, in the summary's warnings. The evidence is an accepted or decoded file of a user, or more refusals in the satellite's counter than the launcher had failed attempts.
- **Cost:** a needless refusal on such a satellite gives a warning instead of a violation. Other satellites, rejections and acceptances are checked as before.
- **Open:** a user whose only request is an unfinished upload leaves no such evidence. An attempt to detect the upload by its decoded ranges failed for 15 MB.
  The spool's reported usage is no evidence, because leaked space looks the same, and must stay a violation. A fix needs a counter of started uploads in the node.
  The launcher's unanswered attempts can also hide as many refusals of a user (by reading).
- **Tests:** `test_waiting_urgent_file_is_no_violation`, `test_unfinished_upload_is_no_violation` (one case is expected to fail),
  `test_upload_at_the_end_of_a_simulation_explains_a_refusal` and `OnlyRefusalsBeyondTheRecordedAttemptsShowAUser`.
