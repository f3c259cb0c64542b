# A setting for a second domain inherits a quota of 0

**Found by** the tester of the fixes to the commands, a model. A tenant was configured for one domain. `policy set --domain` for another succeeded, but that domain refused its files.

**Cause.** The fix of [bug 1261](bug-1261-domain-entry-admits-a-tenant-everywhere.md) wrote a quota of 0 into the general terms, which each new domain copies.

**Fix.** `TenantPolicy::is_domain_only` tells that quota from a stated one, for configured and published tenants alike.

**Cost.** None.

**Test.** `test_domain_setting_inherits_only_a_stated_quota`.
