# A replacement completed a product early

- **Found by:** the tester of the clients, a model.
- **Symptom:** `product.completed` was sent while a member was on the satellite.
- **Cause:** members were counted by file ID.
- **Fix:** files that `crossflow.replaces` links count once.
- **Cost:** none.
- **Test:** `test_replacement_is_no_further_member`.
