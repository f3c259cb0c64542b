# A tenant could take a partial copy, and overlapping runs repeated files

- **Found by:** the tester of delivery, a model.
- **Symptom:** a tenant that moved every file took `.partial-*`. Two runs delivered old files twice, and left staged copies.
- **Cause:** copies grew as plain files in the tenant's directory. An absent `.finished` counted as "not delivered", although it expires
  with the content. Both runs overwrote one `.staging` record.
- **Fix:** a copy is an unnamed file in a directory of mode 0700 until it is complete. A new `.copy` record counts only if the store still
  has the content. A process that loses the record discards its own copy, and one whose cursor was advanced by another queues no failure.
- **Remaining limit:** root and the delivery's own user can enter the staging directory. They find only complete files there, if the volume
  supports `O_TMPFILE`.
- **Cost:** a directory, one more sync and one more open of the release for each file. An earlier version cannot publish a copy that this
  one has staged, and asks for `--again`.
- **Side effect:** a recursive scan can meet a staging directory that disappears, which `pathlib.rglob` of Python 3.11 does not tolerate.
  Linking the unnamed file directly to its path would avoid that, but a crash before the link would then need an operator.
  [A later fix](bug-1083-staging-directories-break-scans.md) replaced these directories.
- **Tests:** `test_incomplete_copy_is_not_visible`, and `DeliveryLoopTest.PausedProcessDoesNotRepeatADeliveryThatAnotherHasPurged` and
  `ProcessThatLosesTheCopyRecordDiscardsItsOwnCopy`.
