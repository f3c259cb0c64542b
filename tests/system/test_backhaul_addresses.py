"""Backhauls whose addresses change: seeds, host names, a host's own address and the port of a NAT."""

import shutil
import signal
import time

import pytest
from local_fleet import link_nodes, run_crossflow, wait_until
from test_backhaul import add_dialing_node, list_peers, send_files, split_address
from test_backhaul_seeds import OBSERVATION_S, mount_etc_files
from test_kernel_network import network  # noqa: F401
from unix_users import needs_mounts

RECOVERY_TIMEOUT_S = 40
SAVED_ADDRESSES_PATH = "station/ground-addresses"


def wait_for_peers(node, *names):
    wait_until(lambda: sorted(set(list_peers(node))) == sorted(names), timeout_s=RECOVERY_TIMEOUT_S)


def wait_for_saved_address(fleet, ground):
    path, address = fleet.directory / SAVED_ADDRESSES_PATH, ground.settings["listen"].encode()
    wait_until(lambda: path.exists() and address in path.read_bytes(), timeout_s=RECOVERY_TIMEOUT_S)


def start_two_ground_nodes(fleet, **backhaul):
    """Returns them and their station, whose only seed is the first."""
    first = add_dialing_node(fleet, "first", "ground", **backhaul)
    second = add_dialing_node(fleet, "second", "ground", first.settings["listen"], **backhaul)
    station = add_dialing_node(fleet, "station", "station", first.settings["listen"], **backhaul)
    fleet.start_nodes()
    wait_for_peers(station, "first", "second")
    return first, second, station


def revoke_first_node(fleet, ground):
    """Leaves the nodes' CA file as it was, so that they learn of the revocation only from `ground`."""
    key_directory = shutil.copytree(fleet.directory / "keys", fleet.directory / "operator-keys")
    run_crossflow("keys", "revoke", "first", "--keys", key_directory, "--socket", ground.socket_path)


def move_ground_node(ground, host):
    address = f"{host}:{split_address(ground.settings['listen'])[1]}"
    ground.settings["listen"] = ground.settings["backhaul"]["advertise"] = address


@pytest.mark.parametrize("backhaul", [{}, {"region": "west"}])
def test_station_restarts_after_all_its_seeds_were_replaced(fleet, backhaul):
    first, second, station = start_two_ground_nodes(fleet, **backhaul)
    first.stop()
    wait_for_peers(station, "second")
    wait_for_saved_address(fleet, second)
    station.stop(signal.SIGKILL)
    station.start()
    wait_for_peers(station, "second")


def test_station_restarts_with_outdated_and_invalid_saved_addresses(fleet):
    _, second, station = start_two_ground_nodes(fleet)
    wait_for_saved_address(fleet, second)
    station.stop()
    second.stop()
    move_ground_node(second, "127.0.9.1")
    path = fleet.directory / SAVED_ADDRESSES_PATH
    path.write_bytes(b"\xff\0invalid\n\n" + path.read_bytes())
    fleet.start_nodes()
    wait_for_peers(station, "first", "second")
    wait_for_saved_address(fleet, second)
    assert station.get_faults() == {}


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_all_nodes_follow_a_seed_to_its_new_address(fleet, signal_number):
    first, second, station = start_two_ground_nodes(fleet)
    first.stop(signal_number)
    move_ground_node(first, "127.0.9.1")
    first.start()
    wait_for_peers(first, "second", "station")
    assert second.stop() == 0
    wait_for_peers(station, "first")


def test_ground_nodes_exchange_their_addresses_while_both_are_down(fleet):
    first, second, station = start_two_ground_nodes(fleet)
    for ground in first, second:
        ground.stop(signal.SIGKILL)
    for key in "listen", "backhaul":
        first.settings[key], second.settings[key] = second.settings[key], first.settings[key]
    fleet.start_nodes()
    wait_for_peers(first, "second", "station")
    wait_for_peers(second, "first", "station")


@needs_mounts
@pytest.mark.parametrize("ground_host", ["127.0.9.1", "127.0.9.2"])
def test_seed_name_with_two_addresses_needs_only_one_that_answers(fleet, ground_host):
    ground = add_dialing_node(fleet, "ground", "ground", seeds=[])
    move_ground_node(ground, ground_host)
    seed = f"ground.invalid:{split_address(ground.settings['listen'])[1]}"
    station = add_dialing_node(fleet, "station", "station", seed)
    (fleet.directory / "nsswitch.conf").write_text("hosts: files\n")
    (fleet.directory / "host.conf").write_text("multi on\n")
    (fleet.directory / "hosts").write_text("")
    mount_etc_files(fleet, station, "nsswitch.conf", "host.conf", "hosts")
    fleet.start_nodes()
    wait_until(lambda: "cannot resolve" in station.get_faults().get("backhaul", ""))
    (fleet.directory / "hosts").write_text("127.0.9.1 ground.invalid\n127.0.9.2 ground.invalid\n")
    wait_for_peers(station, "ground")
    time.sleep(OBSERVATION_S)
    assert station.read_log_events("link_down") == []
    assert station.get_faults() == {}


def test_revoked_seed_gets_no_session_with_a_restarted_station(fleet):
    first, second, station = start_two_ground_nodes(fleet)
    revoke_first_node(fleet, second)
    wait_for_peers(station, "second")
    wait_for_peers(second, "station")
    time.sleep(OBSERVATION_S)
    station.stop()
    session_count, seed_session_count = (len(node.read_log_events("link_up")) for node in (station, first))
    station.start()
    wait_for_peers(station, "second")
    time.sleep(OBSERVATION_S)
    assert len(station.read_log_events("link_up")) == session_count + 1
    wait_for_peers(first)  # The earlier session stays usable for kMaxFadeAllowance (8 s) if it is the only path.
    assert len(first.read_log_events("link_up")) == seed_session_count


def add_remote_station(fleet, station_namespace, ground_namespace, is_dialed=True):
    """Starts a station on a wildcard address with its source, and a ground node behind the router."""
    ground = fleet.add_node("ground", "ground", listen="10.0.2.2:7000")
    station = fleet.add_node("station", "station", listen="127.0.0.1:7000")
    source = fleet.add_node("source", "satellite", listen="127.0.0.1:7001")
    link_nodes(source, station, 200)
    station.settings["listen"] = "0.0.0.0:7000"
    ground.settings["backhaul"] = {"seeds": [], "rate_mbps": 200, "advertise": "10.0.2.2:7000"}
    if is_dialed:
        station.settings["backhaul"] = {"seeds": ["10.0.2.2:7000"], "rate_mbps": 200}
    else:
        station.settings["ports"].append({"peer": "10.0.2.2:7000", "rate_mbps": 200})
    ground_namespace.start_node(ground)
    for node in station, source:
        station_namespace.start_node(node)
    send_files(fleet, source, "before", 1, 1000)
    return source


@pytest.mark.parametrize("is_dialed", [True, False])
def test_station_on_a_wildcard_address_survives_a_new_address_of_its_host(fleet, network, is_dialed):  # noqa: F811
    host, _, site = network
    source = add_remote_station(fleet, host, site, is_dialed)
    host.run_script("""ip address flush dev eth0; ip address add 10.0.1.4/24 dev eth0
                       ip route replace default via 10.0.1.1""")
    send_files(fleet, source, "after", 1, 1000)


def test_station_that_missed_the_revocation_of_its_seed_moves_to_the_other_node(fleet):
    first, second, station = start_two_ground_nodes(fleet)
    wait_for_saved_address(fleet, second)
    station.stop()
    first.stop()
    revoke_first_node(fleet, second)
    second.process.send_signal(signal.SIGSTOP)  # So that the seed answers first.
    first.settings["store"] = {"locations": [fleet.directory / "unmounted"], "catalog": "absent/catalog.sqlite"}
    first.settings["backhaul"]["seeds"] = []
    try:
        fleet.start_nodes()
        wait_for_peers(station, "first")
        time.sleep(1)
    finally:
        second.process.send_signal(signal.SIGCONT)
    wait_for_peers(station, "second")


def translate_source_port(router, port):
    router.run_script(f"""nft 'flush ruleset; add table ip nat
                               add chain ip nat out {{ type nat hook postrouting priority 100; }}
                               add rule ip nat out ip protocol udp oifname veth2 masquerade to :{port}'""")


@pytest.mark.skipif(not shutil.which("nft", path="/usr/sbin"), reason="needs nftables")
def test_dialing_station_survives_a_new_address_of_the_kernels_nat(fleet, network):  # noqa: F811
    host, router, site = network
    translate_source_port(router, 8000)
    source = add_remote_station(fleet, host, site)
    translate_source_port(router, 8001)
    # The kernel deletes the mappings of an address that it loses.
    router.run_script("ip address flush dev veth2; ip address add 10.0.2.3/24 dev veth2")
    site.run_script("ip route replace default via 10.0.2.3")
    send_files(fleet, source, "after", 1, 1000)
    assert ":8001" in (fleet.directory / "ground.log").read_text()


def test_ground_node_restarts_after_all_its_seeds_were_replaced(fleet):
    first, second, station = start_two_ground_nodes(fleet)
    third = add_dialing_node(fleet, "third", "ground", first.settings["listen"])
    for node in first, station:
        node.stop()
    third.start()
    wait_for_peers(third, "second")
    second.stop(signal.SIGKILL)
    move_ground_node(second, "127.0.9.1")
    second.start()
    wait_for_peers(second, "third")


def test_ground_node_with_only_configured_ports_keeps_its_peer_at_a_new_address(fleet, network):  # noqa: F811
    host, _, site = network
    for name, namespace in ("east", host), ("west", site):
        # The router stands in for a station that is down.
        ports = [{"peer": "10.0.1.1:7000", "rate_mbps": 100}]
        namespace.start_node(fleet.add_node(name, "ground", listen="0.0.0.0:7000", ports=ports))
    west = fleet.nodes["west"]
    wait_for_peers(west, "east")
    host.run_script("""ip address flush dev eth0; ip address add 10.0.1.4/24 dev eth0
                       ip route replace default via 10.0.1.1""")
    wait_for_peers(west)
    wait_until(lambda: list_peers(west) == ["east"], timeout_s=15)
