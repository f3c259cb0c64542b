# An adoption applies older values of `fleet set` (open)

**Found by** a tester of the fixes, a model. The adopted directory had an older `settings.toml`, which replaced the running values.

**Cause.** The node stored its running values only if that file was absent.

**Failed attempt.** The running values replaced a file that differed. A tester, a model, then started a satellite on an older, refused directory. When the
right volume returned, the older values overwrote its confirmed ones for good. That is worse, so the change is undone. Repeat `fleet set` after such an adoption.

**Cost.** None.

**Test.** `test_adopted_state_directory_gets_the_running_settings[backup]`, expected to fail.
