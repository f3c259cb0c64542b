"""A node that lacks one resource keeps relaying, reports the fault and recovers."""

import os
import signal
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from http.client import HTTPException

import pytest

from local_fleet import BINARY, TENANT, TIMEOUT_S, LocalFleet, Node, find_free_port, wait_until
from unix_users import needs_mounts, needs_other_users, use_service_account


def wait_for_fault(node: Node, component: str, is_expected: bool = True) -> None:
    def has_expected_state() -> bool:
        with suppress(OSError, HTTPException, KeyError):  # The API closes while the node reloads its state.
            return (component in node.get_faults()) == is_expected
        return False

    wait_until(has_expected_state)


def move_socket(fleet: LocalFleet, node: Node) -> None:
    """Moves the API socket out of the state directory."""
    node.socket_path = fleet.directory / "api.sock"
    node.settings["api"] = {"socket": node.socket_path}


def test_port_and_metrics_start_once_their_addresses_are_free(fleet: LocalFleet) -> None:
    source = fleet.add_chain()
    host, port = source.settings["listen"].split(":")
    with socket.socket(type=socket.SOCK_DGRAM) as udp, socket.create_server(("127.0.0.1", 0)) as tcp:
        udp.bind((host, int(port)))
        metrics_address = tcp.getsockname()
        source.settings["api"] = {"metrics_listen": f"127.0.0.1:{metrics_address[1]}"}
        fleet.start_nodes()
        assert set(source.get_faults()) == {"port 0", "metrics"}
        assert "FAULT port 0: cannot listen" in source.run_client("status").stdout
        assert 'crossflow_component_faults{component="metrics"} 1' in source.send_request("GET", "/metrics").text
        wait_until(lambda: len(source.read_log_events("fault_raised")) == 2)
        [transfer] = source.send_files("-", input="contents")
    source.run_client("status", "--wait", transfer["file_id"])
    wait_until(lambda: len(source.read_log_events("fault_cleared")) == 2)
    socket.create_connection(metrics_address).close()


@needs_mounts
def test_peer_name_is_resolved_again(fleet: LocalFleet) -> None:
    source = fleet.add_chain()
    host, port = source.settings["ports"][0]["peer"].split(":")
    source.settings["ports"][0]["peer"] = f"station.invalid:{port}"
    source.settings["ports"].append({"peer": f"absent.invalid:{find_free_port()}", "rate_mbps": 1})
    (fleet.directory / "nsswitch.conf").write_text("hosts: files\n")  # No query leaves the machine.
    (fleet.directory / "hosts").touch()
    script = 'for name in nsswitch.conf hosts; do mount --bind "$0/$name" "/etc/$name"; done; exec "$@"'
    source.command_prefix = ["unshare", "--mount", "sh", "-ec", script, str(fleet.directory)]
    fleet.start_nodes()
    wait_for_fault(source, "port 0")
    (fleet.directory / "hosts").write_text(f"{host} station.invalid\n")
    source.send_files("--wait", "-", input="contents")
    assert list(source.get_faults()) == ["port 1"]


def test_relay_works_without_its_state_directory(fleet: LocalFleet) -> None:
    source = fleet.add_chain(1)
    relay, state = fleet.nodes["relay-0"], fleet.directory / "relay-0"
    move_socket(fleet, relay)
    state.symlink_to("volume/state")
    fleet.start_nodes()
    assert "state_directory" in relay.get_faults()
    source.send_files("--wait", "-", input="relayed")
    relay.send_files("-", input="refused", exit_code=4)
    (fleet.directory / "volume/state").mkdir(parents=True)
    wait_for_fault(relay, "state_directory", is_expected=False)
    relay.send_files("--wait", "-", input="accepted")


def test_node_writes_nothing_to_an_empty_mount_point(fleet: LocalFleet) -> None:
    source = fleet.add_node("source", "satellite", state_mount_point="source")
    move_socket(fleet, source)
    (fleet.directory / "source").mkdir()
    source.start()
    assert "no volume is mounted" in source.get_faults()["state_directory"]
    source.send_files("-", input="refused", exit_code=4)
    assert os.listdir(fleet.directory / "source") == []


def test_transfers_resume_after_the_state_volume_returns(fleet: LocalFleet) -> None:
    source, state = fleet.add_chain(), fleet.directory / "source"
    move_socket(fleet, source)
    source.start()
    [transfer] = source.send_files("-", input="x" * 200_000)
    state.rename(fleet.directory / "unmounted")
    state.mkdir()
    wait_for_fault(source, "state_directory")
    source.send_files("-", input="refused", exit_code=4)
    (fleet.directory / "unmounted").replace(state)  # Fails unless the mount point is still empty.
    wait_for_fault(source, "state_directory", is_expected=False)
    fleet.start_nodes()
    source.run_client("status", "--wait", transfer["file_id"])
    assert len(source.read_log_events("state_directory_created")) == 1


def test_removed_socket_is_created_again(fleet: LocalFleet) -> None:
    source = fleet.add_node("source", "satellite")
    source.start()
    source.socket_path.unlink()
    wait_until(source.is_ready)


def test_blocked_log_stops_neither_transfers_nor_the_exit(fleet: LocalFleet) -> None:
    source = fleet.add_chain()
    read_descriptor, write_descriptor = os.pipe2(os.O_NONBLOCK)
    with open(read_descriptor, "rb"), open(write_descriptor, "wb", buffering=0) as pipe:
        while pipe.write(bytes(4096)):
            pass
        os.set_blocking(write_descriptor, True)
        source.process = subprocess.Popen([BINARY, "node", "--config", source.write_configuration()], stderr=pipe)
        fleet.start_nodes()
        wait_for_fault(source, "log")
        source.send_files("--wait", "-", input="contents")
        assert source.stop() == 0


@pytest.mark.parametrize("target", ["events?cursor=latest&", f"transfers/{TENANT}/scene?"])
def test_abandoned_long_polls_free_their_connections(fleet: LocalFleet, target: str) -> None:
    source = fleet.add_node("source", "satellite")
    source.start()
    source.send_files("--file-id", "scene", "-", input="contents")
    for _ in range(300):
        with source.connect() as connection:
            connection.sendall(f"GET /v1/{target}timeout_s=300 HTTP/1.1\r\n\r\n".encode())
    assert source.is_ready()
    wait_until(lambda: source.get_report()["process"]["open_descriptors"] < 40)


@pytest.mark.parametrize(
    "limit", ["--as=1024000000", "--as=300000000", pytest.param("--nproc=12", marks=needs_other_users)]
)
def test_node_survives_more_clients_than_it_can_start_threads_for(fleet: LocalFleet, limit: str) -> None:
    if subprocess.run(["prlimit", limit, BINARY, "--version"], capture_output=True).returncode != 0:
        pytest.skip("a sanitizer needs more address space")
    source = fleet.add_chain()
    if "nproc" in limit:
        use_service_account(fleet, user_id=100_000 + os.getpid())  # The limit counts all threads of the user.
        fleet.nodes["station"].command_prefix = fleet.nodes["ground"].command_prefix = []
    source.command_prefix += ["prlimit", limit]
    source.start()
    for index in range(20):
        source.send_request("POST", f"/v1/transfers?tenant={TENANT}&file_id={index}", bytes(200_000))
    with ExitStack() as stack:
        for _ in range(200):
            stack.enter_context(source.connect())
        fleet.start_nodes()
        wait_until(lambda: fleet.nodes["ground"].get_report()["receiver"]["released_files"] == 20)
    wait_until(source.is_ready)


def test_timeout_applies_to_a_stalled_node(fleet: LocalFleet) -> None:
    source = fleet.add_node("source", "satellite")
    source.start()
    (fleet.directory / "input").mkdir()
    for index in range(100):
        (fleet.directory / f"input/{index}").touch()
    commands = [("send", fleet.directory / "input"), ("status", "scene"), ("cancel", "scene")]
    options = ["--tenant", TENANT, "--wait", "--timeout", "0.1"]
    assert source.process
    source.process.send_signal(signal.SIGSTOP)
    with ThreadPoolExecutor() as executor:  # Without --timeout, the shortest wait is 30 s.
        list(executor.map(lambda command: source.run_client(*command, *options, exit_code=4, timeout=25), commands))
    source.process.send_signal(signal.SIGCONT)


def test_reload_names_the_keys_that_need_a_restart(fleet: LocalFleet) -> None:
    source = fleet.add_node("source", "satellite")
    source.start()
    [transfer] = source.send_files("-", input="contents")
    original = dict(source.settings)
    source.settings |= {"spool_bytes": 5, "log": {"format": "json", "level": "debug"}, "transmit_start": 4e9}
    response = source.reload()
    assert response.status == 409 and "apply log.level, spool_bytes;" in response.text
    assert "spool_bytes" in source.get_faults()["configuration"]
    assert "transmit_start" in source.run_client("status", transfer["file_id"]).stdout
    source.settings = original
    assert source.reload().status == 200 and source.get_faults() == {}


@pytest.mark.parametrize("redirection", ["> /dev/full", ">&-"])
def test_commands_fail_when_their_output_does(fleet: LocalFleet, redirection: str) -> None:
    source = fleet.add_node("source", "satellite")
    source.start()
    for arguments in "--version", "keys list", "node --check -c source.toml", "status -s source/api.sock":
        command = ["sh", "-c", f'"$0" {arguments} {redirection}', BINARY]
        result = subprocess.run(command, cwd=fleet.directory, capture_output=True, text=True, timeout=TIMEOUT_S)
        assert result.returncode == 1 and "standard output" in result.stderr, arguments
