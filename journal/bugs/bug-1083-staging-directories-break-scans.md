# Staging directories broke a tenant's recursive scan

- **Found by:** a script of the tester of delivery, a model. It was a regression of the fix of 207.
- **Symptom:** `find` and `rglob` met directories that they could not read, or that vanished, even if they skipped hidden file names.
- **Cause:** each copy had a private directory of its own.
- **Fix:** all copies share one directory that others can list but not change. A staged copy has no permissions for others until its
  publication. The directory is removed when the command ends.
- **Rejected options:** a permanent private directory would make every `find` of another user fail. A plain hidden file lets the tenant take
  the copy under the wrong name. With `O_TMPFILE` alone, a crash before the link needs an operator. A scan that skips no hidden name can
  therefore still meet a staged file that it cannot read.
- **Cost:** one more sync of each copy. An earlier version cannot publish a copy that this one has staged.
- **Tests:** `test_tenant_can_scan_but_not_take_a_staged_copy` and `test_staged_copy_is_private_until_its_publication`.
