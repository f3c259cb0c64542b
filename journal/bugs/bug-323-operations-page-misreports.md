# Bug 323: the operations page repeated commands and misreported results

**Found by** the tester of the pages, a model, in Chromium.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A double click withdrew two commands, and two Enter keys issued two | Only the submit button ignored a repetition | Withdraw ignores a second click, and the form a second Enter within 500 ms |
| A pause after a lost response and a resume did nothing | The old idempotency key was reused | Pause, resume and priority always get a new key, because repeating them is harmless |
| A cancel hid the ledger's decision, and an unconfirmed command looked recorded | The page ignored `ledger_outcome` and `is_confirmed` | It shows both, and offers no Withdraw for a cancel |
| A search missed another tenant's file, or showed a cancelled one as queued | It ended at the first exact ID in telemetry | It always asks, and a final state replaces telemetry's |
| "No file matches" and "Refuses files: now" for a satellite out of contact | Absence and extrapolation were shown as facts | The note names such satellites, and the time is marked as estimated |
| "örebro" did not match "Örebro" | Only ASCII letters were folded | `matches_search` uses the C library's C.UTF-8 tables |

**Cost.** A search for a listed file now also asks the satellites, every 5 s.

**Tests.** The last four of `test_operations_problems.py`, and `test_operations_uncertainty.py`. All were seen to fail without the fixes.
