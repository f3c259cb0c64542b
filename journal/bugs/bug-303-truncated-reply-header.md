# A reply that ended inside its header read as an empty record

- **Found by:** the tester of the store, a model.
- **Symptom:** a log entry counted as damaged, and the cursor of `deliver` passed it for good.
- **Cause:** libcurl reports success if the connection closes before `Content-Length` and the end of the header.
- **Fix:** a response counts only after the empty line that ends its header. Otherwise the request is `Unavailable`, and is repeated. A
  webhook still needs only its status.
- **Cost:** none.
- **Test:** `test_reply_that_ends_inside_its_header_is_repeated`.
