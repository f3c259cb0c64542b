# The staged copy of a killed concurrent process stays (open)

- **Found by:** the tester of the last fixes, a model, who killed two `deliver --follow` processes under load.
- **Symptom:** a hidden copy stays in `.partial-staging.d`. No file is lost or repeated.
- **Cause:** both processes read a file's `.staging` record and then replace it, so one handle is lost. Its process discards that copy
  itself, unless it is killed first. The test forces this order; the tester's runs were not traced.
- **Not fixed:** each copy needs a record of its own, which changes the format. A sweep of the directory has no proof that a copy is
  abandoned, because another tenant's delivery can use the same directory. Neither was attempted.
- **Test:** `test_concurrent_process_that_is_killed_leaves_no_staged_copy`, which is expected to fail.
