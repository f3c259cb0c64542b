# `deliver` could not free a full store

- **Found by:** the tester of delivery, a model.
- **Symptom:** each start exited with `ENOSPC`, and removed nothing.
- **Cause:** it wrote its start record before reading it, and ran no removal after a failed delivery.
- **Fix:** it reads first, and the removal task also runs after a failed step, for every age.
- **Cost:** an age of seven days or more needs one more cursor, which reads the log once.
- **Test:** `DeliveryLoopTest.FullStoreDoesNotPreventARemoval`.
