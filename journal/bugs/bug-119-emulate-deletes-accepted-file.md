# Bug 119: Ctrl-C of `emulate --keep-running` deleted a user's accepted file

**Found by** the tester of the tools, a model: `send --move`, and Ctrl-C before the receipt, left no copy and no message.

**Cause.** The launcher removed every spool at its end, as if all data were generated. The same assumption removed a user's released file
without `--keep-running`, and let the next run remove a store with the user's files.

**Fix.** `deployment_cleanup.cpp` opens each spool, copies every open file that is not a scenario row to `undelivered-*/NAME`, syncs it and prints
the path. After any error the spool stays. A store with a foreign file stays, and is not marked for the next run (bug 118). Only keeping the spool was
rejected, because a user cannot read a spool without a running node.

**Cost.** Each spool is opened once more at the end of a run.

**Tests.** `tests/system/test_testbed_user_data.py`, seen to fail without the fix.
