# Bug 501: an MTU black hole stopped a station, or was silent

**Found.** By the tester of the network, a model. With a black hole toward one of two ground nodes, 18 of 20 files stayed open. One on an
uplink raised no fault, and retransmissions took 90% of it.

**Cause.** A station selected ground nodes by session, which a black hole keeps. Only directions with data had a monitor.

**Fix.** The selector ranks such a node last, and its link adds no capacity. An uplink may be too narrow for padded probes, so 32
consecutive losses of one message fragment raise the fault there. The fragment is then repeated twice a second.

**Cost.** None measured. The blocked message still waits for the repair of the path.

**Test.** `test_station_avoids_the_ground_node_behind_an_mtu_black_hole` and `MtuBlackHoleTest.UplinkReportsItAndRepeatsItsMessageSlowly`.
