# A configured domain entry admits its tenant to all domains

**Found by** the engineer of the commands, a model, by reading. With one `[[tenants]]` entry for the domain `polar` and a quota of 10 bytes, a satellite of another domain accepted 1,000.

**Cause.** The reader gave the tenant default general terms, which have no quota, as `policy set` did in [bug 1164](bug-1164-domain-setting-admits-a-tenant-everywhere.md).

**Fix.** The general terms of such a tenant have a spool quota of 0.

**Cost.** A fleet that relied on the admission needs a general entry. Since [bug 1267](bug-1267-domain-setting-inherits-a-zero-quota.md), a fleet-wide setting also admits the tenant.

**Test.** `test_configured_domain_entry_admits_its_tenant_only_in_its_domain`.
