# Retention never reached some files

- **Found by:** the tester of delivery, a model.
- **Symptom:** the files of a second ground node, or those after one future timestamp, were never removed.
- **Cause:** a delayed task read its next page only once every release of the last one had aged.
- **Fix:** the task holds no page. Its reader stops in each chain at the first entry that is too young, or that the delivery has not passed.
  A release dated in the future moves to the task's own durable queue.
- **Rejected:** rotating the chains after each page lets a page of young releases from a slow node starve a fast one.
- **Remaining limit:** a wrong time that is no longer in the future when the task reaches it delays its own chain by up to the age.
- **Cost:** a task saves its cursor at each step that passes an entry.
- **Tests:** `DeliveryLoopTest.YoungReleasesOfOneGroundNodeDelayNoRemovalOfAnother` and `ReleaseWithAFutureTimeDelaysNoLaterRemoval`.
