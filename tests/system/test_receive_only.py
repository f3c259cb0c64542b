"""Real processes use a station that cannot transmit, first without any return path and then with one."""

import json
import os
import time

from fleet_operator import Operator
from local_fleet import link_nodes, run_crossflow, wait_until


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


def test_station_that_restarts_without_its_ground_node_keeps_a_planned_pass(fleet):
    """Only the published plan makes the station's port receive-only."""
    source, ground = fleet.add_node("source", "satellite"), fleet.add_node("ground", "ground")
    rented = fleet.add_node("rented", "station")
    link_nodes(source, rented, 20)
    link_nodes(rented, ground, 100)
    source.settings["ports"][0]["receive_rate_mbps"] = 0
    source.settings["keys"]["station_certificates"] = ["keys/rented.crt"]
    source.settings["contacts"] = [{"port": 0, "peer_name": "rented", "start": 0, "end": 4e9}]
    for node in ground, rented:
        node.start()
    plan_path = fleet.directory / "links.csv"
    plan_path.write_text("start_s,end_s,node_a,terminal_a,node_b,terminal_b,rate_mbps,reverse_rate_mbps\n"
                         "0,3600,source,0,rented,0,20,0\n")
    wait_until(lambda: ground.send_request("GET", "/v1/fleet").json["neighbor_count"] == 1, 30)
    run_crossflow("plan", "publish", plan_path, "--epoch", "now", env=Operator(fleet).environment)
    wait_until(lambda: rented.send_request("GET", "/v1/fleet").json["contact_count"] == 1, 30)
    for node in ground, rented:
        node.stop()
    rented.start()
    time.sleep(6)  # The contact must stay in effect while no ground node appears.
    source.start()
    wait_until(lambda: rented.get_report()["ports"][0]["is_open_loop"], 20)
    transfer = source.send_files("-", input="x" * 25_000)[-1]
    wait_until(lambda: rented.get_report()["ports"][0]["received_data_packets"] > 0, 20)
    ground.start()
    wait_until(fleet.get_release_path(transfer).exists, 30)


def test_plan_carries_the_certificate_of_a_station_that_is_rented_after_launch(fleet):
    source, ground = fleet.add_node("source", "satellite"), fleet.add_node("ground", "ground")
    rented, uplink = fleet.add_node("rented", "station"), fleet.add_node("uplink", "station")
    for station in rented, uplink:
        link_nodes(source, station, 20)
        link_nodes(station, ground, 100)
    source.settings["ports"][0]["receive_rate_mbps"] = 0
    rented.settings["ports"][0] |= {"rate_mbps": 0, "receive_rate_mbps": 20}
    fleet.start_nodes()
    plan_path = fleet.directory / "links.csv"
    plan_path.write_text("start_s,end_s,node_a,terminal_a,node_b,terminal_b,rate_mbps,reverse_rate_mbps\n"
                         "0,3600,source,0,rented,0,20,0\n0,3600,source,1,uplink,0,20,20\n"
                         "0,3600,other,0,unknown,0,20,0\n")
    arguments = plan_path, "--epoch", "now", "--force", "--json"
    result = run_crossflow("plan", "publish", *arguments, env=Operator(fleet).environment)
    assert json.loads(result.stdout)["station_certificate_count"] == 2
    assert "no valid certificate of the receive-only stations [unknown]" in result.stderr
    wait_until(lambda: source.send_request("GET", "/v1/fleet").json["contact_count"] == 2)
    uplink.stop()
    source.stop()
    source.start()  # It has stored the certificate.
    wait_until(lambda: rented.get_report()["ports"][0]["is_open_loop"])
    transfer = source.send_files("-", input="x" * 25_000)[-1]
    wait_until(fleet.get_release_path(transfer).exists)
