# Retries ignored the age, the interval and removed entries

- **Found by:** the tester of delivery, a model.
- **Symptom:** a young file was removed, a retry took 482 s, and 256 removed entries returned.
- **Cause:** an entry named tasks without their age. The backoff applied to each batch. A retry created its entry again.
- **Fix:** every action checks the age. The backoff separates the starts of whole passes. A retry needs its entry, and never creates one.
- **Cost:** a long queue of failures is tried completely every 50 s.
- **Tests:** `DeliveryLoopTest.RetriedFileIsRemovedOnlyAtThePresentRetention`, `EveryQueuedFileIsRetriedWithinAMinute` and
  `FileThatIsGivenUpDuringAPassIsNotQueuedAgain`.
