# Bug 1123: infeasible minimum rates did not shrink in proportion across partitions

**Found.** By the second tester of the history, a model, with real processes. A tenant got 0.52.

**Cause.** What the remote flows carried lowered a weight, instead of counting toward the total.

**Fix.** What they carry is a downlink of that guarantee's vertex. Of the tester's 127 partitioned fleets, none is below 0.78, instead of 9.

**Cost.** The solver version is 4.

**Test.** `InfeasibleMinimumRatesShrinkInProportionAcrossPartitions`.
