# An empty reply counted as a gateway's page

**Found by.** The second tester of the store's fixes, a model, with a proxy before MinIO.

**Symptom.** Every PUT failed on a server without `x-amz-request-id` whose empty replies have the type `text/html`.

**Cause.** The fix of bug 1063 judged a reply by its type alone.

**Fix.** The type no longer matters, because a list confirms such a server's replies.

**Cost.** None beyond that of [bug 1063](bug-1063-static-page-of-a-gateway.md).

**Test.** `S3StoreTest.ServerWithoutRequestIdsIsUsableWithAnyContentType`.
