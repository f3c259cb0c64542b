# Bug 1001: a body that contradicts its Content-MD5 was released

**Found.** By the developer of the fix of bug 801, a model. A tester then saw that a second `Content-Encoding` field escaped its check.

**Cause.** Nothing read `Content-MD5`, and only the first field of each name was checked.

**Fix.** The request reader withholds the last bytes of a body with another hash. A repeated field counts as one list. Refusing the header
would have broken clients that send it correctly.

**Cost.** One MD5 pass, only for a request with the header. A FIPS policy without MD5 refuses such a request.

**Test.** `test_partial_or_encoded_body_is_refused` and `test_body_with_its_content_md5_is_accepted`.
