# Bug 1352: no alert fired while all ground nodes were down

**Found.** By the third tester of the operator's tools, a model, under a real Prometheus.

**Cause.** Every rule needed a metric of a running node. Without one, the alerts that had fired were resolved, too.

**Fix.** `CrossflowScrapeFails` fires for each target that does not answer.

**Cost.** The name of a scrape job must start with `crossflow`, as in the manual's example.

**Test.** `test_alert_follows_a_constant_state`.
