"""Upgrades a loaded fleet node by node, from the last release, and from a configuration that disables a feature."""

import hashlib
import itertools
import random
import threading
from collections import ChainMap
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPException

import pytest
from fleet_operator import Operator
from local_fleet import LAST_RELEASE_BINARY, TENANT, LocalFleet, Node, link_nodes, wait_until

LINKS = "sat-0:sat-1 sat-0:sat-2 sat-1:station-0 sat-2:station-1".split() + [
    f"station-{station}:ground-{ground}" for station in range(2) for ground in range(2)
]
UPGRADE_ORDER = "sat-1 ground-0 station-1 sat-0 ground-1 station-0 sat-2".split()
SENDERS = [("sat-0", 300_000), ("sat-2", 300_000), ("sat-0", 9_000_000)]  # The last has two segments.


def send_until_stopped(source: Node, size_bytes: int, stop: threading.Event, delivered: dict[str, str]) -> None:
    """Keeps one file in flight, and adds the SHA-256 of each acknowledged file to `delivered`."""
    for index in itertools.takewhile(lambda _: not stop.is_set(), itertools.count()):
        file_id = f"{source.log_path.stem}-{size_bytes}-{index}"
        contents = random.Random(file_id).randbytes(size_bytes)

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


@pytest.mark.parametrize(
    "is_from_release, order, has_domains",
    [
        (False, UPGRADE_ORDER, False),
        (True, UPGRADE_ORDER, False),
        (True, UPGRADE_ORDER[::-1], False),
        (True, ["sat-0", *(name for name in UPGRADE_ORDER if name != "sat-0")], True),
        (True, [*(name for name in UPGRADE_ORDER if name != "sat-0"), "sat-0"], True),
    ],
    ids=["feature", "release", "release-reversed", "domain-without-downlink-first", "domain-without-downlink-last"],
)
def test_files_flow_at_every_step(
    fleet: LocalFleet, is_from_release: bool, order: list[str], has_domains: bool
) -> None:
    """With `has_domains`, each satellite is a coordinator, so both versions solve each round."""
    if is_from_release and not LAST_RELEASE_BINARY.exists():
        pytest.skip("the last release is not built; run scripts/build-released.sh")
    for name in order:
        node = fleet.add_node(name, name.partition("-")[0].replace("sat", "satellite"))
        if has_domains and name.startswith("sat"):
            node.settings["domain"] = name
        if is_from_release:
            node.binary = LAST_RELEASE_BINARY
        else:
            node.settings["disabled_features"] = ["operations"]
    for link in LINKS:
        first, second = link.split(":")
        link_nodes(fleet.nodes[first], fleet.nodes[second], 100 if "ground" in link else 20)
    fleet.start_nodes()
    stop = threading.Event()
    deliveries: dict[tuple[str, int], dict[str, str]] = {sender: {} for sender in SENDERS}
    with ThreadPoolExecutor() as executor:
        senders = [
            executor.submit(send_until_stopped, fleet.nodes[name], size_bytes, stop, delivered)
            for (name, size_bytes), delivered in deliveries.items()
        ]
        try:
            for step, name in enumerate(order, 1):
                assert fleet.nodes[name].stop() == 0
                fleet.nodes[name].settings.pop("disabled_features", None)
                fleet.nodes[name].binary = None
                fleet.nodes[name].start()
                wait_until(lambda: has_negotiated_features(fleet, set(order if is_from_release else order[:step])))
                counts = {source: len(delivered) for source, delivered in deliveries.items()}
                wait_until(lambda: all(len(deliveries[source]) > count for source, count in counts.items()))
        finally:
            stop.set()
        for sender in senders:
            sender.result()

    paths = (fleet.store_directory / TENANT).glob("*/*")
    released = {path.name: hashlib.sha256(path.read_bytes()).hexdigest() for path in paths}
    assert released == dict(ChainMap(*deliveries.values()))
    operator = Operator(fleet, "ground-1")
    operator.wait_for_nodes(*UPGRADE_ORDER)
    assert "node_started" in operator.run_command("logs", "sat-0", "--lines", "1000").stdout
