"""The contacts of a reload must reach the ports that the file names."""

import time

import pytest

from fleet_operator import Operator
from local_fleet import LocalFleet, find_free_port, link_nodes, wait_until


def test_contacts_outlast_the_rollback_of_a_listen_address(fleet: LocalFleet) -> None:
    """Port 0 is the only port, and leads to the station. The trial also applies a new `listen` address."""
    source = fleet.add_chain()
    fleet.start_nodes()
    operator = Operator(fleet)
    operator.wait_for_nodes("source")
    source.settings["listen"] = f"127.0.1.1:{find_free_port()}"
    source.write_configuration()
    operator.queue_command("set", "source", "mtu=1200", "--rollback-after", "10")
    wait_until(lambda: len(source.read_log_events("node_started")) == 2, 20)
    source.settings["contacts"] = [{"port": 0, "peer_name": "station", "start": 0, "end": 4e9, "receive_rate_mbps": 0}]
    assert source.reload().status == 200
    wait_until(lambda: len(source.read_log_events("node_started")) == 3, 35)
    wait_until(lambda: "station is receive-only" in source.get_faults().get("port 0", ""), 12)


@pytest.mark.parametrize("edit", ["insert", "remove"])
def test_contacts_outlast_a_rollback_that_shifts_their_port(fleet: LocalFleet, edit: str) -> None:
    """The trial inserts or removes port 0, so the station's port has another index after the rollback."""
    source = fleet.add_chain()
    ports = source.settings["ports"]
    unused_port = {"rate_mbps": 10, "peer": f"127.0.1.1:{find_free_port()}"}
    source.settings["ports"] = ports if edit == "insert" else [unused_port, *ports]
    fleet.start_nodes()
    operator = Operator(fleet)
    operator.wait_for_nodes("source")
    source.settings["ports"] = [unused_port, *ports] if edit == "insert" else ports
    source.write_configuration()
    operator.queue_command("set", "source", "mtu=1200", "--rollback-after", "10")
    wait_until(lambda: len(source.read_log_events("node_started")) == 2, 20)
    trial_port = len(source.settings["ports"]) - 1
    source.settings["contacts"] = [
        {"port": trial_port, "peer_name": "station", "start": 0, "end": 4e9, "receive_rate_mbps": 0}]
    assert source.reload().status == 200
    wait_until(lambda: len(source.read_log_events("node_started")) == 3, 35)
    wait_until(lambda: "station is receive-only" in source.get_faults().get(f"port {1 - trial_port}", ""), 20)
    assert f"port {trial_port}" not in source.get_faults()


def test_reload_with_swapped_ports_keeps_their_contacts(fleet: LocalFleet) -> None:
    """In every version of the file, only the port of `rented` has a receive-only contact. There is no trial."""
    source = fleet.add_chain()
    link_nodes(source, fleet.add_node("rented", "station"), 10)
    source.settings["ports"][1]["receive_rate_mbps"] = 0
    source.settings["keys"]["station_certificates"] = ["keys/rented.crt"]
    contact = {"port": 1, "peer_name": "rented", "start": 0, "end": 4e9, "receive_rate_mbps": 0}
    source.settings["contacts"] = [contact]
    for name in "source", "station", "ground":
        fleet.nodes[name].start()
    Operator(fleet).wait_for_nodes("source")
    fleet.nodes["station"].stop()
    wait_until(lambda: source.get_report()["ports"][1]["is_open_loop"], 30)
    source.settings["ports"].reverse()
    contact["port"] = 0
    source.reload()
    deadline = time.monotonic() + 30
    wait_until(lambda: time.monotonic() > deadline or source.get_report()["ports"][0]["is_open_loop"])
    assert [port["is_open_loop"] for port in source.get_report()["ports"]] == [False, True]


@pytest.mark.parametrize("changes_peer", [True, False])
def test_reload_names_the_contacts_that_await_the_restart(fleet: LocalFleet, changes_peer: bool) -> None:
    source = fleet.add_chain()
    source.start()
    source.settings["contacts"] = [{"port": 0, "peer_name": "station", "start": 0, "end": 4e9, "receive_rate_mbps": 0}]
    source.settings["ports"][0] |= {"peer": f"127.0.1.1:{find_free_port()}"} if changes_peer else {"rate_mbps": 7}
    expected_keys = "ports, contacts" if changes_peer else "ports"
    assert f"restart the node to apply {expected_keys};" in source.reload().text
