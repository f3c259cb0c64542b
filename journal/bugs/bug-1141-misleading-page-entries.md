# Bug 1141: three misleading entries of the pages

**Found by** the tester of the pages, a model, in Chromium. Each test failed before its fix. The fixes cost nothing.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A store's fault was listed twice | The page derived one from `is_store_down` beside the node's own | It does so only if the node reports none | `test_store_fault_is_listed_once` |
| A tenant with only the user's files had a goodput of 0 | The scores omit seconds without the scenario's demand | That cell is empty, and a column shows the rate while one of those files was unfinished | `test_page_shows_a_late_user_file_and_the_interruption` |
| An oversized file was a "Full spool" | `deliveries.csv` did not tell a rejection from a refusal | The column `is_rejected` | `test_oversized_file_is_no_full_spool` |
