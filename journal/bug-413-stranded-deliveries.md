# SIGTERM, a store outage or a taken name stranded a delivery

- **Found by:** the tester of delivery, a model.
- **Symptom:** files got no event, and needed `--again` without any crash.
- **Cause:** the process died, or forgot a publication, before `.published` was written. `ENOTDIR` was an error instead of a refusal.
- **Fix:** a signal waits for the running publications. An unrecorded publication stays in memory until its record is written. A taken
  directory name selects another path.
- **Still open:** a crash or a lost reply inside a publication, if the tenant then takes the file. In a bucket, a taken object and a lost
  upload leave the same state. An empty staging directory could mark a rename, but a power loss or root can empty it too, and it would then
  permit a removal.
- **Cost:** a stop can take a minute during an outage of the store.
- **Tests:** `test_termination_waits_for_the_record_of_a_publication`, `test_publication_is_remembered_while_the_store_refuses_its_record`
  and `test_copy_whose_directory_name_is_taken_arrives_by_id`.
