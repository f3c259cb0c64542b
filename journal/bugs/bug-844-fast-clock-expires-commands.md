# One fast clock expires all waiting commands

**Found by** a model, by reading. A ground node whose clock was days ahead logged every waiting command as expired, for all ground nodes.

**Cause.** Any node's wall clock decided the expiry.

**Fix.** Stations and ground nodes report their time. A ground node that is over a minute ahead of the median uses the median. For 10 s after its start it ends no command,
unless two other clocks have reported. Reports are not signed, so they can delay an expiry but never cause one.

Rejected: the monotonic time since the command's arrival. A clock is usually wrong after a restart, when that time is unknown.

**Cost.** 7 bytes in a report of a station or ground node. A node that hears fewer than two upgraded nodes still relied on its own clock, which [bug 1056](bug-1056-isolated-fast-clock-expires-commands.md) corrects.

**Test.** `test_one_fast_clock_expires_no_command`. It replaces the expected failure `OneFastClockExpiresNoCommand`, whose simulated stations send no reports.
