# A product completed early while a second store was unmounted

- **Found by:** the tester of the delivery's fixes, a model, as a lead. It was a regression of the fix of 1084.
- **Symptom:** `product.completed` preceded the product's last file.
- **Cause:** the absent ledger record of a replacement made it count as a further member.
- **Fix:** an absent record counts only if its store is present. Otherwise the file that may complete the product is retried.
- **Cost:** one check of the store for each absent record.
- **Test:** `test_replacement_in_a_failed_store_is_no_further_member`.
