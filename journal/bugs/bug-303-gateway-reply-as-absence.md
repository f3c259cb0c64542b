# A gateway's reply counted as an absence

**Found by.** The tester of the leads, a model.

**Symptom.** `releases fetch` skipped a file after a plain 404, and `list` was empty after an HTML page. By reading, such a page
also counted as a successful PUT.

**Cause.** The status alone decided.

**Fix.** A 404 of a HEAD is confirmed by a GET that returns `NoSuchKey`. A list needs `IsTruncated`, and a reply about an object
needs an ETag.

**Cost.** One more request for an absent object.

**Tests.** `S3StoreTest.ReplyOfAGatewayIsNeitherAnAbsenceNorASuccess`.
