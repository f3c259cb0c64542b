# Bug 325: the testbed reported false violations and causes

**Found by** the testers of the tools and the pages, both models.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Promise 5 failed if a duplicate started before its original row | The row's load ended at a receipt before its start | It ends at the next receipt |
| A user's own file made promise 4 fail | Its decoded bytes were its demand, so its headers became the other tenants' share | Bytes that are decoded later are a demand from the acceptance, unless the file was seen paused |
| A user's file in a finite run violated promise 3 | Only `--keep-running` tracked such files | A foreign decode makes the launcher list the satellites' transfers. A release that none has accepted is still a violation |
| Two runs had "the same options" | summary.json lacked four of them | It has them |
| A dead satellite or ground showed as "No path", or as nothing | One sample was stretched over the outage | Outages are causes, and are subtracted from the samples |
| Files for a dead satellite counted as accepted | The backlog started at the submission | It starts at the acceptance |

Bug 324 has the false violation below a minimum rate. The fixes cost nothing measurable.

**Tests.** `test_simulated_refusals.py`, `test_report.py` and `test_testbed_user_data.py`, seen to fail without the fixes, and
`ScoreTest.UserFilesBacklogIsADemand`, which covers only the scorer's half of its fix.
