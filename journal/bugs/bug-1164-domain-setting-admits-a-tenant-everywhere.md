# A domain's setting admits a new tenant to all domains

**Found by** the tester of the operator's tools, a model. After `policy set NEW --domain D --spool-quota 10000`, a satellite of another domain accepted 1 MB. The manual was first changed to describe that, which the tester of the record reported as a weakened promise.

**Cause.** `apply_settings()` gave the unknown tenant default fleet-wide terms, which have no quota.

**Fix.** A tenant that only domains' settings add has a fleet-wide spool quota of 0. Relays still know its terms. A refusal in `policy set` would have missed a later `policy unset` of the fleet-wide setting.

**Cost.** A fleet that relied on the admission needs a fleet-wide setting. Satellites of an earlier release still admit the tenant.

**Test.** `test_domain_setting_admits_a_new_tenant_only_in_its_domain`.

A quota of 0 now also refuses an empty file: `test_domain_setting_admits_no_empty_file_in_another_domain`.
