# An encoded body is released as the file

**Found by** a tester of the clients, a model. The MIME envelope of `curl -F`, or gzip data, was released under the name of the file.

**Cause.** No code read the headers that declare an encoding.

**Fix.** Every route refuses `multipart/form-data`, a content encoding and any transfer encoding but `chunked`.

**Cost.** A client that stores compressed bytes on purpose must omit `Content-Encoding`. `Content-MD5` is still ignored; the response has the SHA-256.

**Test.** `test_partial_or_encoded_body_is_refused` in `tests/system/test_api_limits.py`.
