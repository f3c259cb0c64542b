# Bug 922: a domain's terms served other domains

**Found.** By the tester of the history, a model. A weight of 19 in one domain gave 80% of a downlink to the tenant's shorter file in
another.

**Cause.** The flow graph had one vertex for each tenant.

**Fix.** It has one for each set of equal terms.

**Cost.** A priority moves no share between domains with different terms.

**Test.** `TenantRateTest.DomainsWeightServesOnlyThatDomain`.
