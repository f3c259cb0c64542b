"""Real processes use a station that cannot transmit, first without any return path and then with one."""

import os
import time

from local_fleet import link_nodes, wait_until


def test_files_arrive_open_loop_and_a_later_uplink_carries_receipts_and_feedback(fleet):
    source = fleet.add_node("source", "satellite")
    rented = fleet.add_node("rented", "station")
    uplink = fleet.add_node("uplink", "station")
    ground = fleet.add_node("ground", "ground")
    for station, rate_mbps in (rented, 20), (uplink, 1):
        link_nodes(source, station, rate_mbps)
        link_nodes(station, ground, 100)
    source.settings["ports"][0]["receive_rate_mbps"] = 0
    rented.settings["ports"][0] |= {"rate_mbps": 0, "receive_rate_mbps": 20}
    source.settings["keys"]["station_certificates"] = ["keys/rented.crt"]
    source.settings["contacts"] = [{"port": 0, "peer_name": "rented", "start": time.time(), "end": time.time() + 900}]
    for node in ground, rented, source:
        node.start()
    wait_until(lambda: rented.get_report()["ports"][0]["is_open_loop"])

    path = fleet.directory / "scene.raw"
    path.write_bytes(os.urandom(1_000_000))
    transfer = source.send_files("--file-id", "first", path)[-1]
    wait_until(fleet.get_release_path(transfer).exists)
    assert fleet.get_release_path(transfer).read_bytes() == path.read_bytes()
    assert source.get_report()["sender"]["acknowledged_files"] == 0

    uplink.start()
    wait_until(lambda: source.get_report()["sender"]["acknowledged_files"] == 1)
    wait_until(lambda: (port := source.get_report()["ports"][0])["is_usable"] and not port["is_open_loop"])
    packet_count = rented.get_report()["ports"][0]["received_data_packets"]
    source.send_files("--wait", "--file-id", "second", path)
    assert rented.get_report()["ports"][0]["received_data_packets"] > packet_count
