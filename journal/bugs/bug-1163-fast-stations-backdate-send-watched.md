# Two fast stations make `send-watched` refuse an unchanged file

**Found by** the third tester of the fixes, a model. It was a regression of [bug 1054](bug-1054-slow-ground-node-backdates-send-watched.md).

**Cause.** The command's age was the fast median clock minus the signer's correct time.

**Fix.** The age is the larger of two: the median clock minus the acceptance, which that clock has dated, and the earlier of the own and the median clock minus the issue time.

**Cost.** A sending ground node that is slow omits the time between the signature and the acceptance. The satellite still uses no time after the signed one.

**Test.** `test_fast_stations_do_not_backdate_send_watched`.
