# A quota project stopped a tenant's releases

**Found by.** The tester of the store's fixes, a model.

**Symptom.** On XFS, no file was released if the tenant's directory and its staging directory were in a quota project.

**Cause.** The workspace (bug 107) was outside the project, which gives `EXDEV`.

**Fix.** The workspace takes the project of the staged attempt. That costs three system calls for each file.

**Tests.** `test_file_is_released_within_the_quota_project_of_its_tenant`.
