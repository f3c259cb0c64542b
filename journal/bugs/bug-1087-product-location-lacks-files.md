# A product's location lacked its files

- **Found by:** the tester of the clients, a model.
- **Symptom:** `product.completed` named `ID/`, although the members had arrived below `by-id/`.
- **Cause:** the event ignored where they were.
- **Fix:** each member's record has its location, and the event omits `location` unless all are below it.
- **Cost:** one read for each member and event.
- **Tests:** `test_product_has_a_location_only_if_its_files_are_there`.
