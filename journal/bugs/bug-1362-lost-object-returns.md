# Bug 1362: an object that returned after its resolution as lost was not delivered

**Found.** By the tester of the last fixes, a model. After `store resolve --as lost` on S3, a delivery passed the release. The restore then brought the
object back, and the satellite got a receipt. The file stayed in the store, with a backlog of 0.

**Cause.** Ground nodes and readers ranked a present object above the resolution, but the delivery had treated the resolution as final.

**Fix.** The resolution of a marked file is final, so the transfer becomes `conflict`. A receipt for a present object requires that its marker is gone, and
a resolution looks for the object again after it has written the marker. So a concurrent resolution hides no acknowledged file. Readers first hid the returned object too, which bug 1603 undid.

**Cost.** One GET whenever a node meets a ledger record whose object is present. The returned object stays in the bucket, and its file needs `fleet resend`.

**Tests.** `tests/system/test_lost_object_that_returns.py`.
