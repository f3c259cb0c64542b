# A live backup lost the retry of a delivery

- **Found by:** the tester of the operator's tools, a model.
- **Symptom:** after a restore and an adoption, a stored file was never delivered, and the backlog was 0.
- **Cause:** the archive had a cursor that was newer than its retry queue.
- **Fix:** once for each adoption, the delivery queues every passed release that has content and no record of its delivery. For a restore
  without an adoption, the backup procedure stops the delivery services.
- **Rejected option:** the same pass in every copy of a store. During a restore in place it would repeat every file whose record is still to
  come.
- **Cost:** one pass over the log after an adoption. It also queues the files that were given up.
- **Tests:** `test_adopted_store_delivers_the_files_that_its_retry_queue_lacks`.
