"""A torus of real processes under load and faults, for the benchmarks that change a fleet from the ground.

Every crosslink loses 10% of its packets, and the uplinks carry 0.25 Mbit/s. Each node keeps the ca.crt of its launch.
"""

import argparse
import hashlib
import itertools
import json
import random
import shutil
import signal
import sys
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from http.client import HTTPException
from pathlib import Path
from typing import Any

from measure_spread import add_torus

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/system"))
from fleet_operator import Operator  # noqa: E402
from local_fleet import TENANT, LocalFleet, Node, create_fleet, run_crossflow, wait_until  # noqa: E402

TIMEOUT_S = 600


def add_fleet_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--planes", type=int, default=20)
    parser.add_argument("--plane-size", type=int, default=30)
    parser.add_argument("--stations", type=int, default=8)
    parser.add_argument("--files-per-s", type=float, default=5, help="of up to 100 kB, in the whole fleet")
    parser.add_argument("--fault-interval-s", type=float, default=1, help="between two kills or isolations")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--directory", type=Path, help="the parent of the fleet's temporary directory")


def set_isolated(node: Node, is_isolated: bool) -> None:
    node.settings["emulation"]["isolations"] = [{"start": 0, "end": 4e9}] if is_isolated else []
    response = node.reload()
    # With 409, another key needs a restart, but the isolation is in effect.
    assert response.status in (200, 409), response.text


class ChangingFleet:
    def __init__(self, fleet: LocalFleet, options: argparse.Namespace) -> None:
        self.fleet = fleet
        self.options = options
        self.operator = Operator(fleet)
        self.satellites = {name: node for name, node in fleet.nodes.items() if name.startswith("sat-")}
        self.spared_names: set[str] = set()  # No fault hits these satellites. Add them before inject_faults().
        self.fault_counts = Counter[str]()
        self.accepted_files: dict[str, tuple[Node, str]] = {}  # The satellite and the SHA-256, by file ID.
        self.is_sending = True

    def list_nodes(self) -> dict[str, Any]:
        """Returns what the ground knows of each node."""
        nodes = self.operator.ground.send_request("GET", "/v1/fleet/nodes").json["nodes"]
        return {node["name"]: node for node in nodes}

    def measure_progress(self, label: str, names: set[str], is_done: Callable[[Any], Any], start: float) -> None:
        """Waits until `is_done` holds for the telemetry of all `names`. `start` is a time.monotonic()."""
        delays: dict[str, float] = {}
        while missing := names - delays.keys():
            assert time.monotonic() < start + TIMEOUT_S, f"{label}: {sorted(missing)} have not finished"
            nodes = self.list_nodes()
            delays |= {name: time.monotonic() - start for name in missing & nodes.keys() if is_done(nodes[name])}
            time.sleep(0.2)
        values = sorted(delays.values())
        print(f"{label}: {len(values)} nodes; half after {values[len(values) // 2]:.1f} s, "
              f"90% after {values[len(values) * 9 // 10]:.1f} s, all after {values[-1]:.1f} s", flush=True)

    def send_files(self) -> None:
        generator = random.Random(self.options.seed)
        for index in itertools.takewhile(lambda _: self.is_sending, itertools.count()):
            node, file_id = generator.choice(list(self.satellites.values())), f"file-{index}"
            contents = generator.randbytes(generator.randint(1, 100_000))
            try:
                response = node.send_request("POST", f"/v1/transfers?tenant={TENANT}&file_id={file_id}", contents)
            except (OSError, HTTPException):
                continue
            if response.status < 300:
                self.accepted_files[file_id] = node, hashlib.sha256(contents).hexdigest()
            time.sleep(1 / self.options.files_per_s)

    def run_fault(self, node: Node, kind: str, duration_s: float) -> None:
        def try_isolation(is_isolated: bool) -> bool:
            try:
                set_isolated(node, is_isolated)
            except (OSError, HTTPException):  # A command is restarting the node.
                return False
            return True

        if kind == "isolation":
            wait_until(lambda: try_isolation(True))
            time.sleep(duration_s)
            wait_until(lambda: try_isolation(False))
            return
        node.stop(signal.SIGKILL)
        if kind == "kill with lost documents":
            shutil.rmtree(node.socket_path.parent / "fleet", ignore_errors=True)
        time.sleep(duration_s)
        node.start()

    @contextmanager
    def inject_faults(self, kinds: tuple[str, ...] = ("isolation", "kill")) -> Iterator[None]:
        """Each fault lasts up to 10 s, and all have ended at the exit. See run_fault() for the kinds."""
        stop = threading.Event()

        def start_faults() -> None:
            generator = random.Random(self.options.seed)
            faults: dict[str, Future[None]] = {}
            with ThreadPoolExecutor(64) as executor:
                while not stop.wait(self.options.fault_interval_s):
                    name = generator.choice(sorted(self.satellites.keys() - self.spared_names))
                    if name in faults and not faults[name].done():
                        continue
                    if name in faults:
                        faults[name].result()
                    kind = generator.choice(kinds)
                    self.fault_counts[kind] += 1
                    duration_s = generator.uniform(1, 10)
                    faults[name] = executor.submit(self.run_fault, self.satellites[name], kind, duration_s)
            for fault in faults.values():
                fault.result()

        with ThreadPoolExecutor(1) as executor:
            injection = executor.submit(start_faults)
            try:
                yield
            finally:
                stop.set()
            injection.result()

    def verify_files(self) -> None:
        for file_id, (node, _) in self.accepted_files.items():
            target = f"/v1/transfers/{TENANT}/{file_id}"
            wait_until(lambda: node.send_request("GET", target).json["state"] == "acknowledged", TIMEOUT_S, 0.2)
        output = self.fleet.directory / "fetched"
        results = run_crossflow("releases", "fetch", "--store", self.fleet.store_directory, "--output", output,
                                "--ca", self.fleet.directory / "keys/ca.crt", "--json", timeout=TIMEOUT_S).stdout
        release_counts = Counter(json.loads(line)["file_id"] for line in results.splitlines())
        for file_id, (_, sha256) in self.accepted_files.items():
            (path,) = (output / TENANT / file_id).iterdir()
            assert release_counts[file_id] == 1 and hashlib.sha256(path.read_bytes()).hexdigest() == sha256, file_id
        print(f"All {len(self.accepted_files)} accepted files are acknowledged, released once and intact. "
              f"Faults: {dict(self.fault_counts)}")


@contextmanager
def run_changing_fleet(
    options: argparse.Namespace, configure: Callable[[LocalFleet], None] = lambda _: None
) -> Iterator[ChangingFleet]:
    """Calls `configure` before the nodes start. Sends files until the exit, and then verifies each of them."""
    with create_fleet(options.directory) as fleet:
        fleet.issue_keys("satellite", *(f"sat-{index}" for index in range(options.planes * options.plane_size)))
        add_torus(fleet, options.planes, options.plane_size, options.stations, uplink_mbps=0.25, downlink_mbps=20)
        shutil.copy(fleet.directory / "keys/ca.crt", fleet.directory / "launch-ca.crt")
        for node in fleet.nodes.values():
            node.settings["keys"]["ca_certificate"] = "launch-ca.crt"
        configure(fleet)
        start = time.monotonic()
        fleet.start_nodes()
        changing = ChangingFleet(fleet, options)
        changing.measure_progress("Start", set(fleet.nodes), lambda _: True, start)
        with ThreadPoolExecutor(1) as executor:
            load = executor.submit(changing.send_files)
            try:
                yield changing
            finally:
                changing.is_sending = False
            load.result()
        changing.verify_files()
