# A policy change without the store overrides a concurrent one

**Found by** the project's own list of caveats. The publishers' clocks decided, after a warning.

**Cause.** The client published the change whatever the policy log had answered.

**Fix.** `policy set` and `policy unset` fail unless the store has ordered the change, or the operator adds `--unordered`. A revocation needs neither.

**Cost.** A change through a station or satellite, or during a store outage, needs the option.

**Test.** `test_only_an_unordered_change_or_a_revocation_is_published_while_the_store_hangs`.
