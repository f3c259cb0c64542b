# A late refusal removed another process's copy record

- **Found by:** the engineer of delivery, a model, by reading.
- **Symptom:** two processes that were both refused one copy could each publish another.
- **Cause:** a refusal removed the record `.copy` by its name, and a store has no conditional removal.
- **Fix:** a refused record stays. Its refusal and its successor are named by its hash. The expiry removes them, and now also discards the
  selected copy of a file that was given up.
- **Cost:** two more operations in each file's expiry.
- **Tests:** `DeliveryLoopTest.LateRefusalKeepsTheCopyRecordOfAnotherProcess` and `DeliveryLoopTest.ExpiryDiscardsTheCopyOfAFileThatIsGivenUp`.
