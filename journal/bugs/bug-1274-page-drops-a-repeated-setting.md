# The operations page drops a setting after a newer one

**Found by** the third tester of the pages and plans, a model. The answer to `log.level=debug` was lost. After `info`, a new `debug` was reported as recorded, but did not run.

**Cause.** The page kept the first idempotency key. Only commands for files discarded superseded keys.

**Fix.** A `set` discards the keys of other settings for its satellite.

**Cost.** None.

**Test.** `test_setting_after_a_lost_response_and_another_setting_takes_effect`.
