# A gateway's page counted as a deletion

- **Found by:** the tester of the fixes of the tools, a model.
- **Symptom:** retention left an object in the store.
- **Cause:** any 2xx reply to DELETE was a success.
- **Fix:** DeleteObject requires 204. An abort of an upload may also get an empty 200.
- **Cost:** a server that answers DeleteObject with 200 is unavailable.
- **Test:** `test_page_instead_of_a_deletion_skips_no_removal`.
