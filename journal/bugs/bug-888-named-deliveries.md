# One unknown ID stopped all named deliveries, and a repeated ID was delivered twice

- **Found by:** the testers of delivery and of the clients, both models.
- **Symptom:** `--again a missing b` delivered nothing.
- **Cause:** the first error ended the command, and the IDs were not deduplicated.
- **Fix:** each distinct ID is prepared separately.
- **Cost:** none.
- **Test:** `test_named_files_are_delivered_once_despite_an_unknown_one`.
