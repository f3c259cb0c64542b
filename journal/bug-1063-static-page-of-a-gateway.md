# A gateway's static page counted as an S3 object

**Found by.** The second tester of the clients, a model.

**Symptom.** Behind nginx with `error_page 502 =200`, `deliver` skipped releases for good. With a mock gateway, `--remove-after` deleted the only copy,
and a page in reply to the ledger's PUT gave a receipt.

**Cause.** The fixes of bugs 303 and 891 required an ETag, which a static file has too.

**Fix.** A 2xx reply about an object needs positive proof: `x-amz-request-id`, or else a list that has the object's key with the reply's ETag.
Once a server has sent that header, every reply needs it. Always requiring it would exclude the servers and proxies that never send it.

**Failed attempt.** Refusing only HTML let pages of other types pass, and an empty page as the result of a PUT.

**Cost.** A proxy must pass on that header for all replies or for none. Without it, each GET, HEAD and PUT of an object takes a second request.

**Test.** `S3StoreTest.StaticPageOfAGatewayIsNoRecord`.
