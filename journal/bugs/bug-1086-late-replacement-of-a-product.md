# A late replacement made a complete product incomplete

- **Found by:** the tester of the clients, a model.
- **Symptom:** `--replaces` of a member after 8 days led to `product.incomplete`.
- **Cause:** the expiry left no trace of the product.
- **Fix:** it leaves an empty record. A product with that record, whose only present members are replacements, is not reported.
- **Cost:** one permanent empty record for each complete product.
- **Tests:** `DeliveryLoopTest.LateReplacementLeavesItsProductComplete`.
