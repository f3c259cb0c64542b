# A gateway's static page counted as an S3 object

**Found by.** The second tester of the clients, a model.

**Symptom.** Behind nginx with `error_page 502 =200`, `deliver` skipped releases for good. With a mock gateway, `--remove-after` deleted the only copy,
and a page in reply to the ledger's PUT gave a receipt.

**Cause.** The fixes of bugs 303 and 891 required an ETag, which a static file has too.

**Fix.** A 2xx reply without `x-amz-request-id` is refused if the server has sent that header before, if it is HTML, or if it is a PUT's and has a body.
Always requiring the header would exclude the servers and proxies that never send it. With those, and before a client's first real reply, a page of
another type still passes as the result of a GET.

**Cost.** A proxy must pass on that header for all replies or for none.

**Test.** `S3StoreTest.StaticPageOfAGatewayIsNoRecord`. `PlainPageIsNoRecordOfAServerWithoutRequestIds` is expected to fail.
