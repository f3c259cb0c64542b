# Bug 1603: an object that an older ground node had acknowledged was hidden

**Found.** By the fourth tester of the store's fixes, a model. After `store resolve --as lost` on S3, the object returned, and a 0.2.0 ground node acknowledged it.
The satellite deleted its copy, but `releases list` and `deliver` omitted the file with exit code 0.

**Cause.** The fix of bug 1362 let the resolution win in readers. A 0.2.0 ground node ignores it, and records nothing when it repeats a receipt.
The collector of an upgraded node could also delete the returned object, as it does with any attempt of a cancelled file.

**Fix.** That part is undone: readers count a present object. Upgraded ground nodes still give it no receipt, and delete no object that has a resolution.

**Cost.** One GET per discarded attempt on S3, and the first open case below, which every earlier version has too.

**Still open.** A returned object is listed and delivered although its transfer is `conflict`, or, by reading, cancelled. The bucket is the same whether or not an older node has
acknowledged it, so a reader must choose, and hiding it was the attempt that lost the file. If an older node acknowledges it after a delivery has passed the
release, that delivery needs `--again`, as in bug 1362.

**Tests.** `test_collector_keeps_an_object_that_returns_after_a_resolution_as_lost` and
`test_returned_object_that_an_earlier_version_acknowledges_is_delivered`. The latter's second case and `test_resolution_as_lost_is_final_although_the_object_returns` are expected to fail.
