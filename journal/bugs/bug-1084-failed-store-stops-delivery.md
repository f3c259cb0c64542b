# One failed store stopped the delivery from the others

- **Found by:** the tester of the clients, a model.
- **Symptom:** with the second of two stores unmounted, the first store's releases were not delivered.
- **Cause:** the command and its feed opened only with all stores.
- **Fix:** `deliver` needs only the first store, which has its records. It opens each other store when it reads it, and keeps that store's
  part of the cursor until then. Removals and expiries wait meanwhile, because the absent files would seem to be gone.
- **Unchanged:** a tenant's first run needs all stores. `backlog` fails rather than print a count that is too low.
- **Cost:** one more read of the format record at each opening.
- **Tests:** `test_failed_store_delays_only_its_own_files`.
