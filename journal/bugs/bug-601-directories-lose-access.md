# New directories lacked their owner or ACL

**Found by.** The testers of the guards, of delivery and of the clients, all models.

**Symptom.** After a command of root, the service could not deliver. After the removal of `staging/` or of `TENANT/`, a tenant
could read no new release.

**Cause.** Only `tenant grant` set owners and ACLs.

**Fix.** Root gives each new directory and empty record the owner of its parent. `staging/TENANT` and `TENANT` each regain their
ACL from the other.

**Cost.** Removing a tenant's directory does not end its access.

**Tests.** `test_access_outlasts_the_removal_of_a_directory` and
`test_records_of_a_delivery_by_root_belong_to_the_owner_of_the_store`.
