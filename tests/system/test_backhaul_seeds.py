"""Seeds that are aliases, name the node itself or do not resolve, and senders that must get no session."""

import os
import socket
import time
from select import select

import pytest
from local_fleet import run_crossflow, wait_until
from test_backhaul import DISCOVERY, add_dialing_node, list_peers, split_address
from unix_users import needs_mounts

OBSERVATION_S = 3  # Six rounds of dialing.
MAX_PENDING_PORT_COUNT = 128


def mount_etc_files(fleet, node, *names):
    """The node sees the files `names` of the fleet's directory in /etc."""
    script = f'for name in {" ".join(names)}; do mount --bind "$0/$name" "/etc/$name"; done; exec "$@"'
    node.command_prefix = ["unshare", "--mount", "sh", "-ec", script, str(fleet.directory)]


def test_station_of_a_region_keeps_the_session_of_a_seed_that_is_another_name(fleet):
    ground = add_dialing_node(fleet, "ground", "ground", region="west")
    port = split_address(ground.settings["listen"])[1]
    ground.settings["listen"] = seed = f"127.0.0.1:{port}"
    ground.settings["backhaul"].update(advertise=f"localhost:{port}", seeds=[])
    station = add_dialing_node(fleet, "station", "station", seed, region="west")
    fleet.start_nodes()
    wait_until(lambda: station.read_log_events("link_up"))
    time.sleep(OBSERVATION_S)
    assert station.read_log_events("link_down") == []
    assert list_peers(station) == ["ground"]


@pytest.mark.parametrize("seed_host", ["127.0.0.1", "127.0.1.1"])
def test_ground_node_on_a_wildcard_address_does_not_dial_itself(fleet, seed_host):
    ground = add_dialing_node(fleet, "ground", "ground")
    port = split_address(ground.settings["listen"])[1]
    ground.settings["listen"] = f"0.0.0.0:{port}"
    ground.settings["backhaul"].update(advertise=f"127.0.0.2:{port}", seeds=[f"{seed_host}:{port}"])
    ground.start()
    time.sleep(OBSERVATION_S)
    assert ground.get_faults() == {}
    assert ground.get_report()["ports"] == []


@needs_mounts
def test_lookup_that_blocks_delays_neither_another_seed_nor_a_stop(fleet):
    ground = add_dialing_node(fleet, "ground", "ground")
    station = add_dialing_node(fleet, "station", "station", seeds=["0.invalid:7400", ground.settings["listen"]])
    (fleet.directory / "nsswitch.conf").write_text("hosts: files\n")
    os.mkfifo(fleet.directory / "hosts")  # It has no writer, so each lookup blocks.
    mount_etc_files(fleet, station, "nsswitch.conf", "hosts")
    fleet.start_nodes()
    wait_until(lambda: list_peers(station) == ["ground"], timeout_s=30)
    assert station.stop() == 0


def test_station_without_seeds_is_refused(fleet):
    station = add_dialing_node(fleet, "station", "station", seeds=[])
    result = run_crossflow("node", "--check", "--config", station.write_configuration(), exit_code=2)
    assert "backhaul.seeds: a station needs" in result.stderr


def test_revoked_station_loses_its_session_and_gets_no_other(fleet):
    ground = add_dialing_node(fleet, "ground", "ground")
    station = add_dialing_node(fleet, "station", "station", ground.settings["listen"])
    fleet.start_nodes()
    wait_until(lambda: ground.read_log_events("link_up"))
    run_crossflow("keys", "revoke", "station", "--keys", fleet.directory / "keys", "--socket", ground.socket_path)
    wait_until(lambda: list_peers(ground) == [])
    station.stop()
    station.settings["listen"] = f"127.0.2.1:{split_address(station.settings['listen'])[1]}"
    station.start()
    wait_until(lambda: len(ground.get_report()["ports"]) == 2)
    time.sleep(OBSERVATION_S)
    assert len(ground.read_log_events("link_up")) == 1


def test_senders_without_a_certificate_get_a_bounded_number_of_ports(fleet):
    ground = add_dialing_node(fleet, "ground", "ground")
    ground.start()
    address = split_address(ground.settings["listen"])
    for index in range(MAX_PENDING_PORT_COUNT + 20):
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            sender.bind((f"127.0.3.{index + 1}", 0))
            wait_until(lambda: sender.sendto(DISCOVERY, address) and select([sender], [], [], 0.2)[0])
            sender.sendto(b"\x2f" + sender.recv(2048)[1:], address)
    wait_until(lambda: ground.read_log_events("dial_refused"))
    assert len(ground.get_report()["ports"]) == MAX_PENDING_PORT_COUNT
