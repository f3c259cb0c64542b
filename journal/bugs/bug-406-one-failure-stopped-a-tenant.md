# One rejected event, failed removal or lost member stopped a tenant

- **Found by:** the testers of delivery, of the clients and of the operator's tools, all models.
- **Symptom:** no later file or `product.incomplete` arrived, also after a restart.
- **Cause:** the error of a delayed action ended the whole step, before the log was read.
- **Fix:** a failed action moves its file to the task's own queue, which is durable before the cursor passes. A member that the ledger has
  lost still counts. An unreadable log entry stops only its chain, and a failed compaction only its store; these two have no test.
- **Cost:** one empty record for each task and waiting file.
- **Tests:** `test_rejected_product_event_delays_no_other_event_or_file` and `test_member_that_the_ledger_has_lost_still_counts`.
