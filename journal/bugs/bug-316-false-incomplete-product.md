# A complete product got `product.incomplete`

- **Found by:** the tester of delivery, a model.
- **Symptom:** after a downtime, the event preceded `product.completed`.
- **Cause:** the timeout was checked before the rest of the log was read.
- **Fix:** it is checked only in a step that has reached the end of every log and of the retry pass.
- **Cost:** the event waits while the delivery is more than a page behind.
- **Test:** `DeliveryLoopTest.ProductIsNotIncompleteWhileTheLogHasItsLastFile`.
