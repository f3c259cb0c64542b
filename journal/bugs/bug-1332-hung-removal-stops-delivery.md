# A frozen second directory store stops `--remove-after` and all deliveries (open)

- **Found by:** the tester of the histories, a model.
- **Symptom:** the command waits in a removal until the volume is thawed. Nothing is lost.
- **Cause:** one loop handles the files of all stores, and a call on a frozen volume has no timeout.
- **Not fixed:** a probe reads, which a frozen volume allows. A loop for each store needs a cursor for each, which is too large a change for a delay.
- **A dropped attempt:** each removal ran on a detached thread with a timeout of 2 s, and the store was skipped while one was running. That passed the test.
  But the removal cannot be cancelled: it would still run after an `--again` has queued the file, and after the command has closed its store. It also left every other call without a timeout.
- **Cost:** none.
- **Test:** `test_hung_removal_in_the_second_store_delays_no_file_of_the_first`, which is expected to fail.
