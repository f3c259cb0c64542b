# A second upgrade resumed at a stale cursor

- **Found by:** the tester of the ground's fixes, a model.
- **Symptom:** files that were delivered and purged during a downgrade entered the retry queue.
- **Cause:** the fix of bug 604 always preferred the new key, although eda05ab advances only the old one.
- **Fix:** the old key counts while it has the exact form, and is kept current until it gets the form of 0.2.0.
- **Cost:** one more read for each step.
- **Test:** `test_second_upgrade_continues_after_the_deliveries_of_the_downgrade`.
