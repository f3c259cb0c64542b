# A refused delivery set the start time

- **Found by:** the tester of the fixes of the tools, a model.
- **Symptom:** the next run ignored its `--since`.
- **Cause:** the fix of bug 884 wrote the start record before the checks.
- **Fix:** a refusal writes a separate record, which only the backlog reads.
- **Cost:** one empty record for each such tenant.
- **Test:** `test_start_time_applies_after_a_refused_command`.
