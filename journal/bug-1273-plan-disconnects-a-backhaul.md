# A receive-only plan row disconnects a backhaul

**Found by** the third tester of the pages and plans, a model. A row named a station's backhaul port. After a restart of the ground node, the station stayed silent, so no corrected plan reached it.

**Cause.** Without a session, the station applied the contact to that port.

**Fix.** It ignores a receive-only contact on a port whose latest peer was a ground node.

**Open.** A restarted station knows no port's role. Probing would make a receive-only antenna transmit, and the roles are not stored.

**Cost.** None.

**Test.** `test_receive_only_row_does_not_disconnect_a_backhaul`, whose case with a restarted station is expected to fail.
