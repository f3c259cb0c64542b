# A user's own file caused false violations, and disabled checks

- **Found by:** the tester of the fixes of the tools, a model.
- **Symptom:** a finite `emulate` reported promise 5 for a waiting file, and promise 3 for a released one whose source was down at the end.
  The first fix made any user's file disable the checks of refusals and acceptances.
- **Cause:** only a running satellite could list the user's files, and the checker did not know of them.
- **Fix:** the launcher reads the spool of each satellite that does not answer its last listing. The files are now observations, so `merge` knows
  those of other hosts too (not tested). The refusal checker counts each from the start of the run, because the start of its upload is unknown, until it is seen finished.
- **Cost:** a satellite is listed periodically once a user's file from it has been decoded.
- **Limit:** the live page learns of a file only at its first decode, so until then it can misjudge a refusal. Unaccepted requests are [a further bug](bug-1143-unaccepted-uploads-cause-false-violations.md).
- **Tests:** `test_user_file_is_no_violation`, of which three cases failed before, and `UserFileExplainsRefusalsOnlyWhileItCanOccupyTheSpool`.
