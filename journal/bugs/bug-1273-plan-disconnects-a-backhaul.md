# A receive-only plan row disconnects a backhaul

**Found by** the third tester of the pages and plans, a model. A row named a station's backhaul port. After a restart of the ground node, the station stayed silent, so no corrected plan reached it.

**Cause.** Without a session, the station applied the contact to that port.

**Fix.** It ignores a receive-only contact on a port whose latest peer was a ground node.

**Open.** A restarted station knows no port's role. One fix was built, tested and undone: a station that had met no ground node after 5 s ignored such contacts on all ports.
It then [dropped a correctly planned pass](bug-1571-restarted-station-drops-a-planned-pass.md), which is worse. Stored roles were rejected, because a new configuration can renumber the ports.

**Cost.** None.

**Test.** `test_receive_only_row_does_not_disconnect_a_backhaul`, whose case with a restarted station is expected to fail.
