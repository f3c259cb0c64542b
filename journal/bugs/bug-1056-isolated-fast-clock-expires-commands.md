# A fast ground node without its backhaul expires commands

**Found by** the second tester of the command fixes, a model. Ten seconds after its start, it logged a waiting command as expired for all ground nodes.

**Cause.** The fix of [bug 844](bug-844-fast-clock-expires-commands.md) fell back to the node's own clock after a timeout.

**Fix.** An expiry needs a second witness: another node's clock, or the monotonic time since this process learned of the command. Without one, the command is neither sent nor ended.

**Cost.** After a restart, a ground node that hears no upgraded node with an agreeing clock lists an expired command as `waiting` for up to its lifetime.
Later commands for that satellite wait too, unless the operator withdraws it, or [it is a cancellation](bug-1162-expired-cancellation-blocks-commands.md).

**Test.** `FastClockThatNoOtherConfirmsExpiresNoCommand`.
