# Bug 1101: a clock step backdates the datagrams that wait in a socket

**Found.** By a model, while tracing why a script with libfaketime saw no entitlement after the fix of 320.

**Cause.** The kernel stamps a datagram with the wall clock, and the node converts that with the current offset. After a forward step, a
waiting datagram seems as old as the step is long. Its delay sample and the age of its telemetry are wrong. With libfaketime, that holds for
every datagram.

**Fix.** A datagram cannot have arrived before the socket was last empty. An earlier timestamp is replaced by the current time.

**Cost.** One clock read for each receive call. Not timed.

**Test.** `UdpNetworkTest.ClockStepDoesNotBackdateAWaitingDatagram` failed before the fix.
