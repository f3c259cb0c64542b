# SIGTERM, a store outage or a taken name stranded a delivery

- **Found by:** the tester of delivery, a model.
- **Symptom:** files got no event, and needed `--again` without any crash.
- **Cause:** the process died, or forgot a publication, before `.published` was written. `ENOTDIR` was an error instead of a refusal.
- **Fix:** a signal waits for the running publications. An unrecorded publication stays in memory until its record is written. A taken
  directory name selects another path.
- **Second fix:** the rename into a directory leaves a whiteout at the staged name, which proves the publication until the store has its
  record. A lock on the copy keeps another process from renaming that whiteout. An empty staging directory was rejected as proof, because a
  power loss or root can empty it too.
- **Still open:** a crash or a lost reply inside a publication to a bucket, or to a volume without whiteouts, if the file is then absent. A taken
  object and a lost upload leave the same state, and need opposite answers. `test_upload_that_is_lost_in_its_completion_needs_no_operator`
  is expected to fail.
- **Second reading** (a model): the argument holds. The publication and its record are in two systems, so a crash can separate them, and only the
  destination could keep evidence. S3 forgets a completed upload like an aborted one; delete markers need versioning and another permission.
  On NFS, a copy with one link is either not yet linked or already taken. The test's own case, a refusal of the first completion, looks decidable, but a
  concurrent process may have completed that upload. Either guess can lose or repeat a file, so asking the operator stays.
- **Cost:** a stop can take a minute during an outage of the store.
- **Tests:** `test_termination_waits_for_the_record_of_a_publication`, `test_publication_is_remembered_while_the_store_refuses_its_record`
  `test_copy_whose_directory_name_is_taken_arrives_by_id` and `test_file_that_is_taken_after_a_crash_in_its_publication_needs_no_operator`.
