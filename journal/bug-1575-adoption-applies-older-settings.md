# An adoption applies older values of `fleet set`

**Found by** a tester of the fixes, a model. The adopted directory had an older `settings.toml`, which replaced the running values.

**Cause.** The node stored its running values only if that file was absent.

**Fix.** Once a process has loaded or stored such values, they replace a file that differs.

**Cost.** A manual edit of `settings.toml` needs a stopped node: a restart within the process overwrites it.

**Test.** `test_adopted_state_directory_gets_the_running_settings[backup]`.
