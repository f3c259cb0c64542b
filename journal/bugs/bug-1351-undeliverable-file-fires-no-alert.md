# Bug 1351: a failed file fired no alert after a restart

**Found.** By the third tester of the operator's tools, a model, under a real Prometheus. A satellite failed a transfer, and restarted before its next contact.

**Cause.** `CrossflowFileUndeliverable` used the increase of two counters, which a restart resets. It also ended after an hour, while the file stayed.

**Fix.** The rule uses the gauge of held files. The other rules on counters describe events, not states that need an operator.

**Cost.** None. A failed file that a repetition replaces between two scrapes fires no alert.

**Test.** `test_alert_follows_a_constant_state`.
