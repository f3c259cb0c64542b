"""Only the ground nodes can read a file, and no loss of their keys makes it undeliverable."""

import hashlib
import json
import re
import shutil
import signal
import socket
import threading
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest
from fleet_operator import Operator
from local_fleet import (
    LAST_RELEASE_BINARY,
    TENANT,
    LocalFleet,
    Node,
    link_nodes,
    remove_installation_key,
    run_crossflow,
    wait_until,
)
from test_rolling_upgrade import send_until_stopped

MARKER = b"secret imagery. "
FILE_NAME = "secret-name.bin"
DATA_PACKET_TYPE = 0x23
CIPHERTEXT_PACKET_TYPE = 0x27
needs_last_release = pytest.mark.skipif(
    not LAST_RELEASE_BINARY.exists(), reason="not built; run scripts/build-released.sh"
)


def read_public_keys(fleet: LocalFleet) -> bytes:
    """Returns the part of the source's file that a ground node has signed, without its version."""
    path = fleet.directory / "source/stream-keys/public-keys.1"
    match = re.search(rb"\x12\x20.{32}\x18.{6}\x22\x20.{32}", path.read_bytes() if path.exists() else b"", re.DOTALL)
    return match[0] if match else b""


def deliver_file(fleet: LocalFleet, file_id: str = "scene") -> None:
    path = fleet.directory / FILE_NAME
    path.write_bytes(MARKER * 200_000)
    [transfer] = fleet.nodes["source"].send_files("--wait", "--file-id", file_id, path)
    assert fleet.get_release_path(transfer).read_bytes() == path.read_bytes()


def find_in_memory(node: Node, pattern: bytes) -> Iterator[int]:
    """Yields the address of the first occurrence in each writable mapping."""
    process = Path(f"/proc/{node.process.pid}")
    with (process / "mem").open("rb", buffering=0) as memory:
        for start, end in re.findall(r"^(\w+)-(\w+) rw", (process / "maps").read_text(), re.MULTILINE):
            memory.seek(int(start, 16))
            with suppress(OSError):  # The node has unmapped it meanwhile.
                if (offset := memory.read(int(end, 16) - int(start, 16)).find(pattern)) >= 0:
                    yield int(start, 16) + offset


def has_plaintext(node: Node) -> bool:
    """Freed symbols stay in their pool, so the memory also shows what the node has relayed."""
    return any(find_in_memory(node, MARKER))


def restart_node(node: Node, binary: Path | None) -> None:
    assert node.stop() == 0
    node.binary = binary
    node.start()


@contextmanager
def record_traffic(first: Node, second: Node) -> Iterator[list[bytes]]:
    """Routes the link from the last port of `first` to the first port of `second` through a recording proxy."""
    datagrams: list[bytes] = []
    stop = threading.Event()
    addresses = [(host, int(port)) for host, port in (node.settings["listen"].split(":") for node in (first, second))]

    def forward_datagrams() -> None:
        while not stop.is_set():
            try:
                datagram, sender = proxy.recvfrom(65536)
            except TimeoutError:
                continue
            datagrams.append(datagram)
            proxy.sendto(datagram, addresses[sender == addresses[0]])

    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as proxy:
        proxy.bind(("127.0.0.1", 0))
        proxy.settimeout(0.1)
        for port in first.settings["ports"][-1], second.settings["ports"][0]:
            port["peer"] = "{}:{}".format(*proxy.getsockname())
        thread = threading.Thread(target=forward_datagrams)
        thread.start()
        try:
            yield datagrams
        finally:
            stop.set()
            thread.join()


def get_encryption(operator: Operator) -> dict[str, str]:
    nodes = json.loads(operator.run_command("status", "--json").stdout)["nodes"]
    return {node["name"]: node["encryption"] for node in nodes}


@pytest.mark.parametrize("is_encrypted", [True, False])
def test_relay_and_station_see_plaintext_only_without_encryption(fleet: LocalFleet, is_encrypted: bool) -> None:
    source = fleet.add_chain(1, 50)
    source.settings["disabled_features"] = [] if is_encrypted else ["encryption"]
    relay, station = fleet.nodes["relay-0"], fleet.nodes["station"]
    with record_traffic(relay, station) as datagrams:
        fleet.start_nodes()
        deliver_file(fleet)
    assert [has_plaintext(node) for node in (relay, station)] == [not is_encrypted] * 2
    counts = Counter(datagram[0] for datagram in datagrams)
    assert counts[CIPHERTEXT_PACKET_TYPE if is_encrypted else DATA_PACKET_TYPE] > 2200
    assert counts[DATA_PACKET_TYPE if is_encrypted else CIPHERTEXT_PACKET_TYPE] == 0
    assert not any(MARKER in datagram or FILE_NAME.encode() in datagram for datagram in datagrams)


def test_payload_that_a_station_changes_is_never_released(fleet: LocalFleet) -> None:
    """The station authenticates the changed symbol as its own, so only the ground node's hash can notice."""
    source = fleet.add_chain(0, 100)
    station, ground = fleet.nodes["station"], fleet.nodes["ground"]
    station.settings["ports"][1]["rate_mbps"] = ground.settings["ports"][0]["rate_mbps"] = 10  # Symbols then queue.
    with record_traffic(source, station) as datagrams, ThreadPoolExecutor() as executor:
        fleet.start_nodes()
        for index in range(10):
            datagrams.clear()
            delivery = executor.submit(deliver_file, fleet, f"scene-{index}")  # It compares the release.
            wait_until(lambda: sum(datagram[0] == CIPHERTEXT_PACKET_TYPE for datagram in datagrams[:]) > 500)
            station.process.send_signal(signal.SIGSTOP)
            try:
                symbols = [datagram for datagram in datagrams[:] if datagram[0] == CIPHERTEXT_PACKET_TYPE]
                with Path(f"/proc/{station.process.pid}/mem").open("r+b", buffering=0) as memory:
                    for address in find_in_memory(station, symbols[-50][500:532]):
                        memory.seek(address)
                        memory.write(bytes(32))
            finally:
                station.process.send_signal(signal.SIGCONT)
            delivery.result()
            if ground.get_report()["receiver"]["corrupt_segments"] > 0:
                return
    pytest.fail("no change has reached the ground node")


@needs_last_release
def test_station_of_a_new_fleet_gains_nothing_by_withholding_the_keys(fleet: LocalFleet) -> None:
    fleet.add_chain(1, 100, delay_ms=5, loss=0.05)
    fleet.nodes["station"].binary = LAST_RELEASE_BINARY  # It passes no keys on.
    fleet.start_nodes()
    deliver_file(fleet)
    wait_until(lambda: read_public_keys(fleet))  # The ground's replies end the use of the installation key.
    deliver_file(fleet, "later")
    assert not has_plaintext(fleet.nodes["station"])


@needs_last_release
def test_upgraded_fleet_starts_to_encrypt_and_continues_after_a_rollback(fleet: LocalFleet) -> None:
    remove_installation_key(fleet.directory / "keys")
    source = fleet.add_chain(1, 100, delay_ms=5, loss=0.05)
    station = fleet.nodes["station"]
    station.binary = LAST_RELEASE_BINARY
    fleet.start_nodes()
    deliver_file(fleet, "before")
    assert has_plaintext(station)
    operator = Operator(fleet, "ground")
    expected = {"source": "off", "relay-0": "off", "station": "unsupported", "ground": "daily"}
    wait_until(lambda: get_encryption(operator) == expected)
    status = operator.run_command("status").stdout
    assert "Upgrade these nodes for end-to-end encryption: station\n" in status
    assert "End-to-end encryption is off on: relay-0 source\n" in status

    restart_node(station, None)
    wait_until(lambda: set(get_encryption(operator).values()) == {"daily"})
    restart_node(station, LAST_RELEASE_BINARY)
    restart_node(source, None)
    deliver_file(fleet, "after")
    assert not has_plaintext(station)
    restart_node(source, LAST_RELEASE_BINARY)
    deliver_file(fleet, "rolled-back")


@needs_last_release
@pytest.mark.parametrize("order", ["source relay-0 station ground", "ground station relay-0 source"])
def test_files_flow_during_an_upgrade_and_the_rollback_of_a_relay(fleet: LocalFleet, order: str) -> None:
    source = fleet.add_chain(1, 100, delay_ms=5, loss=0.05)
    relay = fleet.nodes["relay-0"]
    for node in fleet.nodes.values():
        node.binary = LAST_RELEASE_BINARY
    fleet.start_nodes()
    stop = threading.Event()
    deliveries: dict[int, dict[str, str]] = {300_000: {}, 9_000_000: {}}  # By size.

    def restart_and_wait_for_files(node: Node, binary: Path | None) -> None:
        restart_node(node, binary)
        counts = {size: len(delivered) for size, delivered in deliveries.items()}
        wait_until(lambda: all(len(deliveries[size]) > count for size, count in counts.items()))

    with ThreadPoolExecutor() as executor:
        senders = [executor.submit(send_until_stopped, source, size, stop, deliveries[size]) for size in deliveries]
        try:
            for name in order.split():
                restart_and_wait_for_files(fleet.nodes[name], None)
            operator = Operator(fleet, "ground")
            wait_until(lambda: get_encryption(operator) == dict.fromkeys(fleet.nodes, "daily"))
            restart_and_wait_for_files(relay, LAST_RELEASE_BINARY)
        finally:
            stop.set()
        for sender in senders:
            sender.result()
    paths = (fleet.store_directory / TENANT).glob("*/*")
    released = {path.name: hashlib.sha256(path.read_bytes()).hexdigest() for path in paths}
    assert released == deliveries[300_000] | deliveries[9_000_000]
    deliver_file(fleet)
    assert not has_plaintext(relay)


@pytest.mark.parametrize(
    "rolled_back_name", [None, *(pytest.param(name, marks=needs_last_release) for name in ("relay-0", "station"))]
)
def test_file_is_delivered_after_all_private_keys_are_lost(fleet: LocalFleet, rolled_back_name: str | None) -> None:
    fleet.add_chain(1, 100, delay_ms=5, loss=0.05)
    ground = fleet.nodes["ground"]
    fleet.start_nodes()

    def erase_ground_keys() -> None:
        ground.stop()
        shutil.rmtree(fleet.directory / "ground/stream-keys")
        ground.start()

    wait_until(lambda: read_public_keys(fleet))
    lost_keys = read_public_keys(fleet)
    assert (fleet.directory / "ground/stream-keys").stat().st_mode & 0o077 == 0
    erase_ground_keys()  # The source's version then exceeds the first one of a ground node.
    wait_until(lambda: read_public_keys(fleet) != lost_keys)
    first_keys = read_public_keys(fleet)
    if rolled_back_name:
        restart_node(fleet.nodes[rolled_back_name], LAST_RELEASE_BINARY)  # It passes no keys on.
    erase_ground_keys()
    deliver_file(fleet)
    assert read_public_keys(fleet) != first_keys
    assert not has_plaintext(fleet.nodes["station"])


def test_added_ground_node_gets_the_keys_and_a_revocation_replaces_them(fleet: LocalFleet) -> None:
    fleet.add_chain(1, 100, delay_ms=5, loss=0.05)
    first = fleet.nodes["ground"]
    added = fleet.add_node("added", "ground")
    link_nodes(fleet.nodes["station"], added, 100, delay_ms=5)
    for node in set(fleet.nodes.values()) - {added}:
        node.start()
    wait_until(lambda: read_public_keys(fleet))
    first_keys = read_public_keys(fleet)
    added.start()
    for index in range(1000):
        deliver_file(fleet, f"scene-{index}")
        if added.get_report()["receiver"]["released_files"] > 0:
            break
    assert read_public_keys(fleet) == first_keys
    assert added.get_report()["receiver"]["unknown_key_segments"] == 0

    first.stop()
    run_crossflow("keys", "revoke", "ground", "--keys", fleet.directory / "keys", "--socket", added.socket_path)
    wait_until(lambda: read_public_keys(fleet)[:34] != first_keys[:34])
    assert read_public_keys(fleet)[-32:] != first_keys[-32:]
    deliver_file(fleet, "after")
    assert not has_plaintext(fleet.nodes["station"])


def test_revocation_of_a_ground_node_replaces_the_installation_key(fleet: LocalFleet) -> None:
    source = fleet.add_chain(0, 100)
    station, ground = fleet.nodes["station"], fleet.nodes["ground"]
    # Without an uplink, the source needs the installation key.
    source.settings["ports"][0]["receive_rate_mbps"] = 0
    station.settings["ports"][0] |= {"rate_mbps": 0, "receive_rate_mbps": 100}
    source.settings["keys"]["station_certificates"] = ["keys/station.crt"]
    source.settings["contacts"] = [{"port": 0, "peer_name": "station", "start": 0, "end": 4e9}]
    keys = fleet.directory / "keys"

    def read_lines(name: str) -> list[str]:
        return re.findall(r"Installation-Key: .*", (keys / name).read_text())

    run_crossflow("keys", "issue", "--role", "ground", "--keys", keys, "stolen")
    old_key_file = (keys / "ground.key").read_text()
    ground.start()
    for name, line_count in ("operator", 1), ("stolen", 2):
        run_crossflow("keys", "revoke", name, "--keys", keys, "--socket", ground.socket_path)
        assert len(set(read_lines("ca.crt"))) == len(set(read_lines("ca.key"))) == line_count
    run_crossflow("keys", "issue", "--role", "ground", "--keys", keys, "later")
    old_line, new_line = read_lines("ca.key")
    assert read_lines("stolen.key") == [old_line]
    assert set(read_lines("ground.key")) == set(read_lines("later.key")) == {old_line, new_line}
    assert read_lines("station.key") == read_lines("source.key") == []

    new_key_file = (keys / "ground.key").read_text()
    (keys / "ground.key").write_text(old_key_file)
    restart_node(ground, None)
    wait_until(lambda: "lacks the last 'Installation-Key:' line" in json.dumps(ground.get_report()["faults"]))
    (keys / "ground.key").write_text(new_key_file.replace(old_line, ""))  # Only the new key can then decrypt.
    restart_node(ground, None)
    station.start()
    source.start()
    wait_until(lambda: station.get_report()["ports"][0]["is_open_loop"])
    [transfer] = source.send_files("-", input=MARKER.decode() * 1000)
    wait_until(fleet.get_release_path(transfer).exists)
    assert fleet.get_release_path(transfer).read_bytes() == MARKER * 1000
    assert not read_public_keys(fleet) and not has_plaintext(station)
    assert ground.get_report()["receiver"]["unknown_key_segments"] == 0


def test_file_is_delivered_after_every_key_file_is_damaged(fleet: LocalFleet) -> None:
    fleet.add_chain(1, 100)
    fleet.start_nodes()
    wait_until(lambda: read_public_keys(fleet))
    for node in fleet.nodes.values():
        node.stop()
    paths = list(fleet.directory.glob("*/stream-keys/*-keys.1"))
    assert len(paths) == len(fleet.nodes) + 1
    for path in paths:
        path.write_bytes(path.read_bytes()[:-1])
    fleet.start_nodes()
    deliver_file(fleet)
    assert not has_plaintext(fleet.nodes["station"])


def test_node_makes_its_restored_keys_private(fleet: LocalFleet) -> None:
    fleet.add_chain(0, 100)
    fleet.start_nodes()
    wait_until(lambda: read_public_keys(fleet))
    for name in "source", "ground":
        directory = fleet.directory / name / "stream-keys"
        directory.chmod(0o755)
        restart_node(fleet.nodes[name], None)
        assert directory.stat().st_mode & 0o077 == 0


def test_ground_node_refuses_a_key_file_without_the_installation_key(fleet: LocalFleet) -> None:
    ground = fleet.add_node("ground", "ground")
    path = fleet.directory / "keys/ground.key"
    path.write_text(path.read_text().partition("Installation-Key:")[0])
    assert "lacks the 'Installation-Key:' line" in run_crossflow(
        "node", "--config", ground.write_configuration(), exit_code=2
    ).stderr
