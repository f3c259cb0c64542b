"""Upgrades a loaded fleet node by node. A node that disables a feature negotiates as a version without it does."""

import hashlib
import itertools
import random
import threading
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPException

from fleet_operator import Operator
from local_fleet import TENANT, LocalFleet, Node, link_nodes, wait_until

LINKS = "sat-0:sat-1 sat-0:sat-2 sat-1:station-0 sat-2:station-1".split() + [
    f"station-{station}:ground-{ground}" for station in range(2) for ground in range(2)
]
UPGRADE_ORDER = "sat-1 ground-0 station-1 sat-0 ground-1 station-0 sat-2".split()


def send_until_stopped(source: Node, stop: threading.Event, delivered: dict[str, str]) -> None:
    """Keeps one file in flight, and adds the SHA-256 of each acknowledged file to `delivered`."""
    for index in itertools.takewhile(lambda _: not stop.is_set(), itertools.count()):
        file_id = f"{source.log_path.stem}-{index}"
        contents = random.Random(file_id).randbytes(300_000)

        def is_acknowledged() -> bool:
            try:
                source.send_request("POST", f"/v1/transfers?tenant={TENANT}&file_id={file_id}", contents)
                response = source.send_request("GET", f"/v1/transfers/{TENANT}/{file_id}?timeout_s=5")
            except (OSError, HTTPException):
                return False
            return bool(response.json.get("state") == "acknowledged")

        wait_until(is_acknowledged)
        delivered[file_id] = hashlib.sha256(contents).hexdigest()


def has_negotiated_features(fleet: LocalFleet, upgraded_names: set[str]) -> bool:
    return all(
        port["is_usable"] and bool(port["features"] & 1) == ({name, port["peer"]["name"]} <= upgraded_names)
        for name, node in fleet.nodes.items()
        for port in node.get_report()["ports"]
    )


def test_files_flow_at_every_step(fleet: LocalFleet) -> None:
    for name in UPGRADE_ORDER:
        fleet.add_node(name, name.partition("-")[0].replace("sat", "satellite"), disabled_features=["operations"])
    for link in LINKS:
        first, second = link.split(":")
        link_nodes(fleet.nodes[first], fleet.nodes[second], 100 if "ground" in link else 20)
    fleet.start_nodes()
    stop = threading.Event()
    deliveries: dict[str, dict[str, str]] = {"sat-0": {}, "sat-2": {}}
    with ThreadPoolExecutor() as executor:
        senders = [
            executor.submit(send_until_stopped, fleet.nodes[name], stop, deliveries[name]) for name in deliveries
        ]
        try:
            for step, name in enumerate(UPGRADE_ORDER, 1):
                assert fleet.nodes[name].stop() == 0
                del fleet.nodes[name].settings["disabled_features"]
                fleet.nodes[name].start()
                wait_until(lambda: has_negotiated_features(fleet, set(UPGRADE_ORDER[:step])))
                counts = {source: len(delivered) for source, delivered in deliveries.items()}
                wait_until(lambda: all(len(deliveries[source]) > count for source, count in counts.items()))
        finally:
            stop.set()
        for sender in senders:
            sender.result()

    paths = (fleet.store_directory / TENANT).glob("*/*")
    released = {path.name: hashlib.sha256(path.read_bytes()).hexdigest() for path in paths}
    assert released == deliveries["sat-0"] | deliveries["sat-2"]
    operator = Operator(fleet, "ground-1")
    operator.wait_for_nodes(*UPGRADE_ORDER)
    assert "node_started" in operator.run_command("logs", "sat-0", "--lines", "1000").stdout
