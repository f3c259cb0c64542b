# A resumed upload releases the file's tail

**Found by** the testers of the clients and of the leads, both models. `curl -C 600000` got 201 for the last 400,000 bytes.

**Cause.** No code read `Content-Range`.

**Fix.** Every route refuses that header with status 400.

**Cost.** None.

**Test.** `test_partial_or_encoded_body_is_refused` in `tests/system/test_api_limits.py`.
