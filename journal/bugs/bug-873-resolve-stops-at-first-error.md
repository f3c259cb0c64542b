# `store resolve` stopped at its first error

**Found by.** The tester of the operator's tools, a model.

**Symptom.** A repeated command never reached the files after one that was already resolved.

**Cause.** The loop returned each error.

**Fix.** It reports the error and continues, unless the node is unavailable.

**Tests.** `test_resolution_continues_after_an_error`.
