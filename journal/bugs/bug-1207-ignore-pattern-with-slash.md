# Bug 1207: an `ignore` pattern with a slash had no effect

**Found.** By the tester of the clients, a model. `ignore = ["scratch/"]` passed `--check`, and a moving watch sent and removed those files.

**Cause.** A pattern is compared with one component of a path.

**Fix.** `--check` refuses such a pattern, and its watch reports a fault and takes nothing. The node still starts, so an upgrade cannot make a satellite unreachable.

**Cost.** That watch stops until the pattern is corrected.

**Test.** `test_ignore_pattern_with_a_slash_stops_only_its_watch`.
