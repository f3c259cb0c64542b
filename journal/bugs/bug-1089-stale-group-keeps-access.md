# A tenant's previous group ID kept its access

- **Found by:** the tester of the operator's tools, a model.
- **Symptom:** after a move to another host, an unrelated group with that ID could read and remove the tenant's files.
- **Cause:** `tenant grant` only added an entry to the tenant's ACLs.
- **Fix:** it removes each other group that an earlier grant has named. Those have the entry `---` on the tenant's staging directory, so an
  operator's own entries stay.
- **Cost:** none.
- **Tests:** `test_grant_revokes_the_group_id_that_the_tenant_had_on_another_host`.
