# The backlog omitted a tenant whose delivery never started

- **Found by:** the tester of the clients, a model.
- **Symptom:** a wrong secret gave no gauge.
- **Cause:** the start record followed the checks of the destination and the secret.
- **Fix:** it precedes them.
- **Cost:** none.
- **Test:** `test_backlog_shows_a_tenant_whose_delivery_cannot_start`.
