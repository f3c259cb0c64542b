"""Stations and ground nodes that find each other from seed addresses."""

import os
import signal
import socket
import threading
from contextlib import contextmanager
from select import select

import pytest
from local_fleet import LAST_RELEASE_BINARY, TENANT, link_nodes, run_crossflow, wait_until
from unix_users import needs_mounts

DISCOVERY = b"\x20XFLW" + (1500).to_bytes(2, "little") + (1500 ^ 0xFFFF).to_bytes(2, "little")


def add_dialing_node(fleet, name, role, seed=None, **backhaul):
    node = fleet.add_node(name, role)
    seed = seed or node.settings["listen"]
    advertise = {"advertise": node.settings["listen"]} if role == "ground" else {}
    node.settings["backhaul"] = {"seeds": [seed], "rate_mbps": 400} | advertise | backhaul
    return node


def add_source(fleet, *stations):
    source = fleet.add_node("source", "satellite")
    for station in stations:
        link_nodes(source, station, 200)
    return source


def list_peers(node):
    return sorted(port["peer"]["name"] for port in node.get_report()["ports"] if port["is_usable"])


def send_files(fleet, source, prefix, count, size):
    paths = [fleet.directory / f"{prefix}-{index}" for index in range(count)]
    for path in paths:
        path.write_bytes(os.urandom(size))
    transfers = [line for line in source.send_files("--wait", *paths) if line["state"] == "acknowledged"]
    assert len(transfers) == count
    for transfer in transfers:
        assert fleet.get_release_path(transfer).read_bytes() == (fleet.directory / transfer["name"]).read_bytes()


def split_address(text):
    host, port = text.split(":")
    return host, int(port)


@contextmanager
def run_nat(ground_address):
    """Yields its inner address, and a list whose first socket is the outer one."""
    inner, *outers = sockets = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(3)]
    for nat_socket in sockets:
        nat_socket.bind(("127.0.0.1", 0))
    stop = threading.Event()

    def translate_datagrams():
        station_address = None
        while not stop.is_set():
            for nat_socket in select(sockets, [], [], 0.1)[0]:
                datagram, sender = nat_socket.recvfrom(2048)
                if nat_socket is inner:
                    station_address = sender
                    outers[0].sendto(datagram, split_address(ground_address))
                elif nat_socket is outers[0] and station_address:
                    inner.sendto(datagram, station_address)

    thread = threading.Thread(target=translate_datagrams)
    thread.start()
    try:
        yield f"127.0.0.1:{inner.getsockname()[1]}", outers
    finally:
        stop.set()
        thread.join()
        for nat_socket in sockets:
            nat_socket.close()


def test_ground_node_joins_and_leaves_a_loaded_fleet_without_a_repair(fleet):
    first = add_dialing_node(fleet, "first", "ground")
    seed = first.settings["listen"]
    stations = [add_dialing_node(fleet, f"station-{index}", "station", seed) for index in range(2)]
    source = add_source(fleet, *stations)
    fleet.start_nodes()
    wait_until(lambda: all("first" in list_peers(station) for station in stations))
    wait_until(lambda: first.get_report()["process"]["uptime_seconds"] > 10, interval_s=0.5)

    stop, file_ids = threading.Event(), []

    def submit_files():
        while not stop.wait(0.1):
            target = f"/v1/transfers?tenant={TENANT}&name=scene"
            file_ids.append(source.send_request("POST", target, os.urandom(1_000_000)).json["file_id"])

    thread = threading.Thread(target=submit_files)
    thread.start()
    try:
        second = add_dialing_node(fleet, "second", "ground", seed)
        second.start()
        wait_until(lambda: second.get_report()["receiver"]["released_files"] >= 10)
        assert list_peers(second) == ["first", "station-0", "station-1"]
        assert first.stop() == 0
        released_count = second.get_report()["receiver"]["released_files"]
        wait_until(lambda: second.get_report()["receiver"]["released_files"] >= released_count + 20)
    finally:
        stop.set()
        thread.join()
    wait_until(lambda: source.get_report()["sender"]["acknowledged_files"] == len(file_ids))
    assert source.get_report()["sender"]["repair_symbols"] == 0


def test_station_dials_its_own_region_and_another_only_while_that_is_down(fleet):
    west = add_dialing_node(fleet, "west", "ground", region="west")
    seed = west.settings["listen"]
    east = add_dialing_node(fleet, "east", "ground", seed, region="east")
    stations = [add_dialing_node(fleet, f"{name}-station", "station", seed, region=name) for name in ("east", "west")]
    source = add_source(fleet, *stations)
    fleet.start_nodes()
    wait_until(lambda: [list_peers(station) for station in stations] == [["east", "source"], ["source", "west"]])
    send_files(fleet, source, "both", 10, 3_000_000)
    assert sum(ground.get_report()["node"]["redirected_symbols"] for ground in (east, west)) > 0
    for ground in east, west:
        wait_until(lambda: len(ground.send_request("GET", "/v1/fleet/nodes").json["nodes"]) == 5)

    east.stop(signal.SIGKILL)
    wait_until(lambda: list_peers(stations[0]) == ["source", "west"])
    send_files(fleet, source, "west", 2, 1_000_000)
    east.start()
    wait_until(lambda: list_peers(stations[0]) == ["east", "source"])


@pytest.mark.parametrize("is_dialed", [True, False])
def test_backhaul_returns_after_a_nat_has_changed_its_port(fleet, is_dialed):
    ground = add_dialing_node(fleet, "ground", "ground") if is_dialed else fleet.add_node("ground", "ground")
    with run_nat(ground.settings["listen"]) as (inner_address, outers):
        station = fleet.add_node("station", "station", ports=[{"peer": inner_address, "rate_mbps": 50}])
        if not is_dialed:
            ground.settings["ports"] = [{"peer": f"127.0.0.1:{outers[0].getsockname()[1]}", "rate_mbps": 50}]
        source = add_source(fleet, station)
        fleet.start_nodes()
        send_files(fleet, source, "before", 1, 1000)
        outers.reverse()
        send_files(fleet, source, "after", 1, 1000)


def test_station_of_the_last_release_keeps_its_ports_beside_dialing_nodes(fleet):
    first = add_dialing_node(fleet, "first", "ground")
    second = add_dialing_node(fleet, "second", "ground", first.settings["listen"])
    old_station = fleet.add_node("old-station", "station")
    link_nodes(old_station, first, 400)
    station = add_dialing_node(fleet, "station", "station", second.settings["listen"])
    source = add_source(fleet, old_station, station)
    old_station.binary = source.binary = LAST_RELEASE_BINARY
    fleet.start_nodes()
    wait_until(lambda: list_peers(first) == ["old-station", "second", "station"])
    send_files(fleet, source, "scene", 16, 2_000_000)
    assert first.get_report()["node"]["redirected_symbols"] > 0


def test_sender_gets_a_port_only_for_the_cookie_of_its_own_address(fleet):
    ground = add_dialing_node(fleet, "ground", "ground")
    fleet.start_nodes()
    address = split_address(ground.settings["listen"])
    with socket.socket(type=socket.SOCK_DGRAM) as sender, socket.socket(type=socket.SOCK_DGRAM) as other:

        def request_challenge(client):
            wait_until(lambda: client.sendto(DISCOVERY, address) and select([client], [], [], 0.2)[0])
            return client.recv(2048)

        challenge = request_challenge(sender)
        assert len(challenge) == len(DISCOVERY)
        other.sendto(b"\x2f" + challenge[1:], address)
        request_challenge(other)  # The node has then read the response.
        assert ground.get_report()["ports"] == []
        sender.sendto(b"\x2f" + request_challenge(sender)[1:], address)
        wait_until(lambda: len(ground.get_report()["ports"]) == 1)


def test_one_host_without_a_certificate_takes_only_some_of_the_pending_ports(fleet):
    ground = add_dialing_node(fleet, "ground", "ground")
    fleet.start_nodes()
    address = split_address(ground.settings["listen"])
    for host, sender_count, port_count in ("127.0.8.1", 24, 16), ("127.0.8.2", 1, 17):
        for _ in range(sender_count):
            with socket.socket(type=socket.SOCK_DGRAM) as sender:
                sender.bind((host, 0))
                wait_until(lambda: sender.sendto(DISCOVERY, address) and select([sender], [], [], 0.2)[0])
                sender.sendto(b"\x2f" + sender.recv(2048)[1:], address)
        wait_until(lambda: len(ground.get_report()["ports"]) == port_count)


@pytest.mark.parametrize("listen_host", ["127.0.0.1", "0.0.0.0"])
@pytest.mark.parametrize("station_count", [1, 2])
def test_ground_nodes_with_only_configured_ports_find_each_other_and_pass_data_on(fleet, listen_host, station_count):
    grounds, stations = [fleet.add_node(name, "ground") for name in ("east", "west")], []
    for ground in grounds:
        for index in range(station_count):
            stations.append(fleet.add_node(f"station-{len(stations)}", "station"))
            stations[-1].binary = LAST_RELEASE_BINARY if index else stations[-1].binary
            link_nodes(stations[-1], ground, 400)
        ground.settings["listen"] = ground.settings["listen"].replace("127.0.0.1", listen_host)
    source = add_source(fleet, *stations)
    source.settings["express_file_bytes"] = 0  # A small file is sent again if a busy machine delays it by 300 ms.
    fleet.start_nodes()
    wait_until(lambda: "west" in list_peers(grounds[0]) and "east" in list_peers(grounds[1]))
    wait_until(lambda: len(list_peers(source)) == len(stations))
    send_files(fleet, source, "first", 10, 3_000_000)  # Streams can need repairs while the ground nodes start.
    repair_count = source.get_report()["sender"]["repair_symbols"]
    send_files(fleet, source, "scene", 10, 3_000_000)
    assert sum(ground.get_report()["node"]["redirected_symbols"] for ground in grounds) > 0
    assert source.get_report()["sender"]["repair_symbols"] == repair_count

    grounds[0].stop(signal.SIGKILL)
    wait_until(lambda: "east" not in list_peers(grounds[1]))
    grounds[0].start()
    wait_until(lambda: "east" in list_peers(grounds[1]))


def test_fleet_status_names_an_advertised_address_that_does_not_answer_once(fleet, silent_address):
    first = add_dialing_node(fleet, "first", "ground")
    seed = first.settings["listen"]
    second = add_dialing_node(fleet, "second", "ground", seed, advertise=silent_address)
    for index in range(2):
        add_dialing_node(fleet, f"station-{index}", "station", seed)
    fleet.start_nodes()

    def list_faults():
        lines = run_crossflow("fleet", "status", "--socket", first.socket_path).stdout.splitlines()
        return [line for line in lines if line.startswith("FAULT")]

    prefix = f"FAULT station-0, station-1 ground address: a running ground node does not answer at {silent_address};"
    wait_until(lambda: [line.startswith(prefix) for line in list_faults()] == [True], interval_s=0.5)
    second.stop()
    second.settings["backhaul"]["advertise"] = second.settings["listen"]
    second.start()
    wait_until(lambda: not list_faults(), interval_s=0.5)


@pytest.mark.parametrize(
    "role, backhaul, problem",
    [
        ("satellite", {}, "backhaul: the certificate has the role satellite"),
        ("ground", {}, "backhaul.advertise: a ground node needs the address"),
        ("ground", {"advertise": "0.0.0.0:7400"}, "not a wildcard"),
        ("station", {"advertise": "127.0.0.1:7400"}, "only a ground node is dialed"),
        ("station", {"seeds": ["127.0.0.1"]}, "seeds"),
    ],
)
def test_invalid_backhaul_section_is_refused(fleet, role, backhaul, problem):
    node = fleet.add_node("node", role, backhaul={"seeds": ["127.0.0.1:7401"], "rate_mbps": 100} | backhaul)
    result = run_crossflow("node", "--check", "--config", node.write_configuration(), exit_code=2)
    assert problem in result.stderr


def test_inventory_with_seeds_changes_no_station_for_a_new_ground_node(fleet):
    path, output = fleet.directory / "inventory.toml", fleet.directory / "fleet"
    text = 'backhaul_rate_mbps = 100\nbackhaul_seeds = ["ground-1"]\n[defaults.ground]\nstore.locations = ["/store"]\n'
    text += '[[links]]\nnodes = ["satellite-1", "station-1"]\nrate_mbps = 100\n'
    for index, name in enumerate(["satellite-1", "station-1", "ground-1", "ground-2"]):
        text += f'[[nodes]]\nname = "{name}"\nrole = "{name.split("-")[0]}"\naddress = "127.0.0.{index + 1}:7400"\n'
        if name.startswith("ground"):
            path.write_text(text)
            changes = run_crossflow("inventory", "generate", path, "--output", output).stdout
    assert changes == f"{output}/ground-2.toml: new; start the node\n"
    assert "127.0.0.3:7400" in (output / "station-1.toml").read_text()


@pytest.fixture
def silent_address():
    with socket.socket(type=socket.SOCK_DGRAM) as silent_socket:
        silent_socket.bind(("127.0.0.1", 0))
        yield f"127.0.0.1:{silent_socket.getsockname()[1]}"


def test_files_avoid_an_unlinked_region_that_has_lost_the_store(fleet, silent_address):
    source = fleet.add_chain(relay_count=1)
    station, ground = fleet.add_node("east-station", "station"), fleet.add_node("east", "ground")
    link_nodes(source, station, 200)
    link_nodes(station, ground, 200)
    ground.settings["backhaul"] = {"seeds": [], "rate_mbps": 200, "advertise": silent_address}
    ground.settings["store"] = {"locations": [mount := fleet.directory / "east-store"]}
    mount.symlink_to(fleet.store_directory)
    fleet.start_nodes()
    send_files(fleet, source, "before", 1, 1000)
    wait_until(lambda: source.get_report()["hop_distance"] == 1)
    mount.unlink()
    wait_until(lambda: source.get_report()["hop_distance"] == 2)
    send_files(fleet, source, "after", 4, 1_000_000)
    mount.symlink_to(fleet.store_directory)
    wait_until(lambda: source.get_report()["hop_distance"] == 1)


@needs_mounts
@pytest.mark.parametrize("is_dialed", [True, False])
def test_station_follows_the_host_name_of_a_ground_node(fleet, is_dialed):
    ground, station = fleet.add_node("ground", "ground"), fleet.add_node("station", "station")
    source = add_source(fleet, station)
    port = split_address(ground.settings["listen"])[1]
    name = f"ground.invalid:{port}"
    if is_dialed:
        station.settings["backhaul"] = {"seeds": [name], "rate_mbps": 100}
        ground.settings["backhaul"] = {"seeds": [], "rate_mbps": 100, "advertise": name}
    else:
        link_nodes(station, ground, 100)
        station.settings["ports"][-1]["peer"] = name
    (fleet.directory / "nsswitch.conf").write_text("hosts: files\n")  # No query leaves the machine.
    script = 'for name in nsswitch.conf hosts; do mount --bind "$0/$name" "/etc/$name"; done; exec "$@"'
    station.command_prefix = ground.command_prefix = ["unshare", "--mount", "sh", "-ec", script, str(fleet.directory)]
    for host in "127.0.9.1", "127.0.9.2":
        (fleet.directory / "hosts").write_text(f"{host} ground.invalid\n")
        ground.settings["listen"] = f"{host}:{port}"
        fleet.start_nodes()
        send_files(fleet, source, host, 1, 1000)
        assert ground.stop() == 0
