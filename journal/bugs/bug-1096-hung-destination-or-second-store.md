# A hung destination was not reported, and a hung second store delayed all files

- **Found by:** the tester of the delivery's fixes, a model. The fixes of 419 and 1084 were incomplete.
- **Symptom:** a volume that froze during a copy caused no warning. While a second S3 store did not answer, files of the first took 240 s.
- **Cause:** the hang monitor ignores `write()`. Each step waited for the timeouts of several requests.
- **Fix:** copies use `pwrite()`. A follower reads one record of each further bucket in another thread, and skips the store while that read
  has taken over 5 s. It lists no late releases in a bucket, which has none.
- **Second fix:** a follower's start uses the same probe.
- **Third fix:** so does each batch of retries, which skips the files of a store that fails it.
- **Open:** a request that is in flight, and a hung second directory, still block the process, as in [the case of a removal](bug-1332-hung-removal-stops-delivery.md).
- **Cost:** one more request to each further bucket for each poll, and for a batch of retries [unless the previous read succeeded](bug-1637-retries-of-a-slow-store.md).
- **Tests:** `test_retry_in_an_unresponsive_store_delays_no_file_of_another`,
  `test_copy_is_written_with_a_call_that_the_hang_monitor_reports`, `test_unresponsive_store_delays_no_file_of_another` and
  `test_unresponsive_store_does_not_delay_the_start`.
