# An adoption drops the values of `fleet set` at the next start

**Found by** the fourth tester of the operator's tools, a model. `fleet set` had corrected a port, and the state volume was replaced and adopted. The next start returned to the wrong port, which cut the satellite off.

**Cause.** The node kept its running values if `settings.toml` was absent, but only a confirmation wrote that file.

**Fix.** When the node loads a usable state directory without that file, it stores its running values there. A failure is a fault.

**Cost.** One write. A process that has started without the old volume has no such values, and runs with those of its file, as before.

**Test.** `test_adopted_state_directory_gets_the_running_settings`.
