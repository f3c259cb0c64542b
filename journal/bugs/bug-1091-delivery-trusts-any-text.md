# Delivery took any text for its records

- **Found by:** the tester of the clients, a model.
- **Symptom:** a gateway's page in place of `.published` let `--remove-after` delete the only copy. Pages in place of log entries moved a
  cursor past the end of the log.
- **Cause:** a successful read counted as proof, whatever it returned.
- **Fix:** `.published` must name the location of the copy record, and `.finished` a location of the release. In a bucket, a reader passes
  an unparsable entry only if a listing has it, and a second read fails to parse too.
- **Cost:** a listing of the log for each damaged entry in a bucket.
- **Tests:** `test_arbitrary_text_is_no_record_of_a_delivery` and `test_cursor_passes_no_page_of_a_gateway`.
