# An empty reply counted as a gateway's page

**Found by.** The second tester of the store's fixes, a model, with a proxy before MinIO.

**Symptom.** Every PUT failed on a server without `x-amz-request-id` whose empty replies have the type `text/html`.

**Cause.** The fix of bug 1063 judged a reply by its type alone.

**Fix.** A page also needs a body or a nonzero length.

**Test.** `S3StoreTest.EmptyReplyOfTypeHtmlIsNoPageOfAGateway`.
