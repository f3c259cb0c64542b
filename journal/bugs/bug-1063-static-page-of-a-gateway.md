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

**Revision in 0.4.0.** "Once a server has sent that header, every reply needs it" was wrong: SeaweedFS 4.09 omits it from an object's GET, HEAD and DELETE, and
released nothing. Each reply is now judged by itself, and an ETag that is the content's MD5 is a third proof, which saves the list. A false 204 to a DELETE can
only skip a removal. `rclone serve s3` also omits `IsTruncated` from a list of parts. With three files of 0 to 20 MB, eda05ab and 0.4.0 deliver 3 of 3 to both
real servers, and a541ae8 none on SeaweedFS and 2 to rclone.

The MD5 counts only for a write. The first revision also accepted it for a read, but a static page can have its own MD5 as its ETag.
