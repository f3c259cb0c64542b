"""A node's configuration file, and the UDP arrangements that it can describe."""

import os
import re
import shutil
import signal
import socket
import subprocess
from collections import defaultdict
from typing import Any

import pytest

from local_fleet import (
    BINARY, REPOSITORY, TIMEOUT_S, LocalFleet, find_free_port, link_nodes, run_crossflow, wait_until
)

PORT = {"peer": "127.0.0.1:1", "rate_mbps": 1}
CONTACT = {"port": 0, "peer_name": "other", "start": 0, "end": 10}


@pytest.mark.parametrize(
    "settings, message",
    [
        ({"spool_byte": 1}, "spool_byte: unknown key"),
        ({"ports": [{"peer": "127.0.0.1:1", "rate_mpbs": 1}]}, "ports[0].rate_mpbs: unknown key"),
        ({"mtu": "1500"}, "mtu: expected an integer from 576 to 9216"),
        ({"spool_bytes": -1}, "spool_bytes: expected an integer"),
        ({"source_rate_mbps": -1}, "source_rate_mbps: expected"),
        ({"min_segment_bytes": 5_242_879}, "min_segment_bytes: expected at least 5242880"),
        ({"listen": "127.0.0.1"}, "write HOST:PORT"),
        ({"listen": "127.0.0.1:70000"}, "write HOST:PORT"),
        ({"ports": PORT}, "write [[ports]]"),
        ({"ports": [PORT, PORT]}, "ports[1].peer: an earlier port"),
        ({"ports": [PORT | {"peer": "[::1]:1"}]}, "IPv4"),
        ({"contacts": [CONTACT]}, "contacts[0].port: no such port"),
        ({"ports": [PORT], "contacts": [CONTACT, CONTACT | {"start": 9, "end": 20}]}, "overlaps"),
        ({"tenants": [{"name": "a/b"}]}, "tenants[0].name"),
        ({"routing": "fastest"}, "shortest-path"),
        ({"store": {"locations": ["store"]}}, "store: the certificate has the role satellite"),
        ({"api": {"socket": "s" * 110}}, "shorter api.socket"),
        ({"watch": [{"directory": "absent", "tenant": "a"}]}, "create it"),
        ({"watch": [{"directory": ".", "tenant": "a"}]}, "use a separate directory"),
    ],
)
def test_check_names_the_file_and_the_key(fleet: LocalFleet, settings: dict[str, Any], message: str) -> None:
    path = fleet.add_node("source", "satellite", **settings).write_configuration()
    error = run_crossflow("node", "--check", "--config", path, exit_code=2).stderr
    assert str(path) in error and message in error


@pytest.mark.parametrize("encoding", ["utf-8-sig", "utf-16"])
def test_windows_file_equals_the_clean_file(fleet: LocalFleet, encoding: str) -> None:
    path = fleet.add_chain().write_configuration()
    expected = run_crossflow("node", "--check", "--config", path).stdout
    path.write_text(path.read_text(), encoding=encoding, newline="\r\n")
    assert run_crossflow("node", "--check", "--config", path).stdout == expected
    assert not (fleet.directory / "source").exists()


@pytest.mark.parametrize("role, name", [("satellite", "sat-1"), ("station", "station-1"), ("ground", "ground-1")])
def test_example_is_valid(fleet: LocalFleet, role: str, name: str) -> None:
    fleet.add_node(name, role)
    path = shutil.copy(REPOSITORY / f"examples/{role}.toml", fleet.directory)
    assert f"{role} {name}" in run_crossflow("node", "--check", "--config", path).stdout


def test_second_node_cannot_take_the_state_or_the_socket(fleet: LocalFleet) -> None:
    first = fleet.add_node("first", "satellite")
    second = fleet.add_node("second", "satellite", api={"socket": first.socket_path})
    first.start()
    assert "state_directory" in run_crossflow("node", "--config", first.configuration_path, exit_code=6).stderr
    assert "api.socket" in run_crossflow("node", "--config", second.write_configuration(), exit_code=6).stderr
    assert first.get_report()["name"] == "first"


def test_unequal_mtu_is_refused_and_logged_once(fleet: LocalFleet) -> None:
    source = fleet.add_chain()
    source.settings["mtu"] = 1400
    fleet.start_nodes()
    for node, mtu, peer_mtu in (source, 1400, 1500), (fleet.nodes["station"], 1500, 1400):
        wait_until(lambda: node.read_log_events("mtu_mismatch"))
        count = node.get_report()["ports"][0]["mtu_mismatches"]
        wait_until(lambda: node.get_report()["ports"][0]["mtu_mismatches"] > count + 4)
        expected = f"the peer has mtu {peer_mtu}, but this node has mtu {mtu}"
        assert [event["error"] for event in node.read_log_events("mtu_mismatch")] == [expected]
        assert expected in node.run_client("status", "--node").stdout
        assert node.get_report()["ports"][0]["sessions_established"] == 0


def test_reason_of_failed_handshake_is_logged_on_both_nodes(fleet: LocalFleet) -> None:
    source = fleet.add_chain()
    run_crossflow("keys", "init", "--keys", fleet.directory / "foreign-keys")
    run_crossflow("keys", "issue", "--keys", fleet.directory / "foreign-keys", "--role", "satellite", "source")
    source.settings["keys"] = {name: f"foreign-{path}" for name, path in source.settings["keys"].items()}
    fleet.start_nodes()
    nodes = source, fleet.nodes["station"]

    def read_errors() -> str:
        return "\n".join(event["error"] for node in nodes for event in node.read_log_events("handshake_failed"))

    wait_until(lambda: "not issued by the configured CA" in read_errors())
    wait_until(lambda: "the peer refused this node's certificate" in read_errors())


def test_smallest_s3_part_is_a_valid_segment_size(fleet: LocalFleet) -> None:
    path = fleet.add_node("source", "satellite", min_segment_bytes=5_242_880).write_configuration()
    assert "is valid" in run_crossflow("node", "--check", "--config", path).stdout


def test_upgraded_ground_node_refuses_an_empty_mount_point(fleet: LocalFleet) -> None:
    ground = fleet.add_node("ground", "ground")
    (fleet.directory / "ground").mkdir()
    (fleet.directory / "ground/store.opened").touch()
    ground.start()
    wait_until(lambda: "has used one before" in str(ground.get_report()["faults"]))
    assert not list(fleet.store_directory.iterdir())


def test_reload_keeps_sessions_and_refuses_an_invalid_file(fleet: LocalFleet) -> None:
    source = fleet.add_chain()
    source.settings["transmit_start"] = 4e9
    fleet.start_nodes()
    [transfer] = source.send_files("-", input="contents")
    wait_until(lambda: source.get_report()["hop_distance"])
    source.settings["transmit_start"] = "now"
    assert source.reload().status == 400
    assert "transmit_start" in source.run_client("status", transfer["file_id"]).stdout
    del source.settings["transmit_start"]
    source.write_configuration()
    assert source.process
    source.process.send_signal(signal.SIGHUP)
    source.run_client("status", "--wait", transfer["file_id"])
    assert source.get_report()["ports"][0]["sessions_established"] == 1


@pytest.mark.parametrize("host", ["127.0.0.1", "[::1]"])
def test_nodes_with_and_without_offload_interoperate(fleet: LocalFleet, host: str) -> None:
    if host == "[::1]":
        try:
            socket.create_server(("::1", 0), family=socket.AF_INET6).close()
        except OSError:
            pytest.skip("the machine has no IPv6 loopback address")
    source, station, ground = (
        fleet.add_node(role, role, listen=f"{host}:{find_free_port()}", udp_offload=role != "station")
        for role in ("satellite", "station", "ground")
    )
    link_nodes(source, station, 200)
    link_nodes(station, ground, 200)
    fleet.start_nodes()
    [transfer] = source.send_files("--wait", "-", input="0123456789" * 300_000)
    assert fleet.get_release_path(transfer).read_text() == "0123456789" * 300_000
    with_offload, without_offload = source.get_report()["network"], station.get_report()["network"]
    assert with_offload["sent_batches"] < with_offload["sent_datagrams"] / 2
    assert without_offload["sent_batches"] == without_offload["sent_datagrams"]


def test_commands_of_the_deployment_guide_deliver_files(fleet: LocalFleet) -> None:
    script = "".join(re.findall(r"```sh\n(.*?)```", (REPOSITORY / "docs/deploy.md").read_text(), re.DOTALL))
    free_ports: dict[str, int] = defaultdict(find_free_port)
    script = re.sub(r"\b74\d\d\b", lambda match: str(free_ports[match[0]]), script)
    directory = fleet.directory / "guide"
    directory.mkdir()
    command = ["timeout", str(TIMEOUT_S), "bash", "-ec", f"trap 'kill $(jobs -p)' ERR\n{script}"]
    subprocess.run(command, cwd=directory, env={"PATH": f"{BINARY.parent}:{os.defpath}"}, check=True)
    [released] = directory.glob("store/imaging/*/scene.tif")
    assert released.read_bytes() == (directory / "outgoing/scene.tif").read_bytes()
