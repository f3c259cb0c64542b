"""A reload that succeeds during the trial of `fleet set` must outlast the rollback."""

import pytest

from fleet_operator import Operator
from local_fleet import LocalFleet, link_nodes, wait_until


@pytest.mark.parametrize("edit", ["append_and_change_rate", "remove_last"])
def test_contacts_of_a_successful_reload_outlast_the_rollback(fleet: LocalFleet, edit: str) -> None:
    """Port 0 leads to the station before, during and after the trial."""
    source = fleet.add_chain()
    unused = fleet.add_node("unused", "satellite")
    if edit == "remove_last":
        link_nodes(source, unused, 10)
    for name in "source", "station", "ground":
        fleet.nodes[name].start()
    operator = Operator(fleet)
    operator.wait_for_nodes("source")
    if edit == "remove_last":
        source.settings["ports"].pop()
    else:
        link_nodes(source, unused, 10)
    if edit == "append_and_change_rate":
        source.settings["ports"][0]["rate_mbps"] = 100
    source.write_configuration()
    operator.queue_command("set", "source", "mtu=1200", "--rollback-after", "10")
    wait_until(lambda: len(source.read_log_events("node_started")) == 2)
    source.settings["contacts"] = [{"port": 0, "peer_name": "station", "start": 0, "end": 4e9, "receive_rate_mbps": 0}]
    assert source.reload().status == 200
    wait_until(lambda: len(source.read_log_events("node_started")) == 3, 35)
    wait_until(lambda: "station is receive-only" in source.get_faults().get("port 0", ""), 20)


def test_rollback_after_a_reload_restores_the_receive_only_downlink(fleet: LocalFleet) -> None:
    """Only the port of the receive-only station `rented` has a contact, in every version of the file."""
    source = fleet.add_chain()
    link_nodes(source, fleet.add_node("rented", "station"), 10)
    source.settings["ports"][1]["receive_rate_mbps"] = 0
    source.settings["keys"]["station_certificates"] = ["keys/rented.crt"]
    contact = {"port": 1, "peer_name": "rented", "start": 0, "end": 4e9, "receive_rate_mbps": 0}
    source.settings["contacts"] = [contact]
    for name in "source", "station", "ground":
        fleet.nodes[name].start()
    operator = Operator(fleet)
    operator.wait_for_nodes("source")
    fleet.nodes["station"].stop()  # Beside an uplink, nothing is sent to a station that does not answer.
    wait_until(lambda: source.get_report()["ports"][1]["is_open_loop"], 30)
    fleet.nodes["station"].start()
    source.settings["ports"].reverse()
    contact["port"] = 0
    source.write_configuration()
    operator.queue_command("set", "source", "mtu=1200", "--rollback-after", "10")
    wait_until(lambda: len(source.read_log_events("node_started")) == 2)
    assert source.reload().status == 200
    wait_until(lambda: len(source.read_log_events("node_started")) == 3, 35)
    fleet.nodes["station"].stop()
    wait_until(lambda: source.get_report()["ports"][1]["is_open_loop"], 20)
