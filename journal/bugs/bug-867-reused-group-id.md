# A reused group ID gave a tenant another tenant's files

**Found by.** The tester of the operator's tools, a model.

**Symptom.** On a replacement host, grants in another order let each tenant read and remove the files of the other.

**Cause.** ACLs hold numeric IDs, and `tenant grant` only added entries.

**Fix.** A grant removes its group from the directories of all other tenants. An ID that now belongs to a group without a grant
on this store keeps its entry, which looks like one that the operator has added.

**Tests.** `test_group_loses_the_access_that_its_id_had_on_another_host`.
