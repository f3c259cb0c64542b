# A rollback undoes a reload

**Found by** the third tester of the pages and plans, a model. A reload during the trial of `fleet set` succeeded. After the rollback, the satellite sent before its `transmit_start`.

**Cause.** The rollback restored the whole configuration of the time before the trial.

**Fix.** A reload also reads `transmit_start` and `contacts` into that configuration, with its own overrides.

**Cost.** A reload during a trial fails if the file is invalid with the previous overrides.

**Test.** `test_reload_during_a_trial_outlasts_the_rollback`.
