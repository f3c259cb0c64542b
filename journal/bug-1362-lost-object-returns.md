# Bug 1362: an object that returns after its resolution as lost is not delivered

**Found.** By the tester of the last fixes, a model. After `store resolve --as lost` on S3, a delivery passed the release. The restore then brought the
object back, and the satellite got a receipt. The file stayed in the store, with a backlog of 0.

**Cause.** By reading: `S3Backend::infer_state()` ranks a present object above the resolution, but the delivery had treated the resolution as final.

**Still open.** No fix was built, so there is no cost. One is left to try: keep the resolution final, so that the transfer becomes `conflict`.

**Test.** `test_acknowledged_object_is_delivered_although_it_was_resolved_as_lost` is expected to fail.
