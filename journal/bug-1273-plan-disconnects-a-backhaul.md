# A receive-only plan row disconnects a backhaul

**Found by** the third tester of the pages and plans, a model. A row named a station's backhaul port. After a restart of the ground node, the station stayed silent, so no corrected plan reached it.

**Cause.** Without a session, the station applied the contact to that port.

**Fix.** It ignores a receive-only contact on a port whose latest peer was a ground node.

A restarted station knows no port's role. If it has met no ground node 5 s after it has loaded the plan, it ignores such contacts on all ports without a session, until it meets one.
With several ground nodes, the corrected plan arrives through the first. Stored roles were rejected, because a new configuration can renumber the ports.

**Cost.** In that state, an antenna that only the plan calls receive-only sends discovery packets, as it does between contacts, and takes no open-loop data, which the station could not deliver. A port with `rate_mbps = 0` stays silent.

**Test.** `test_receive_only_row_does_not_disconnect_a_backhaul`.
