# A read error queued a purged file for good

- **Found by:** the engineer of delivery, a model, by reading the fix of 1094.
- **Symptom:** after an adoption, each run exited with 1 and the backlog counted a file that its tenant had.
- **Cause:** the audit queues a file whose content it cannot open, and a queued file whose content is gone stays reported.
- **Fix:** such an entry says that its content was never seen. It ends once the content is known to be gone.
- **Rejected option:** failing the audit lets one unreadable file stop all others.
- **Cost:** two more reads for each file that an audit or a gap queues.
- **Test:** `test_read_error_during_an_adoption_leaves_no_removed_file_in_the_queue`.
