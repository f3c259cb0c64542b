#!/usr/bin/python3
"""Prints what one hop costs the satellites of an emulated fleet with the links of the full-size run.

80 satellites drain a backlog through four downlinks, over about five hops. It needs 3 cores and 6 GB in --directory.
CROSSFLOW_BINARY selects the executable.
"""

import argparse
import random
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

from fleet_profiles import Profile, write_csv, write_scenario
from run_figures import Row
from write_scenarios import replace_rows

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/system"))
from local_fleet import BINARY, Node, wait_until  # noqa: E402

PROFILE = Profile(8, 10, 4, 8, arrival_gbps=0.5, duration_s=12, drain_s=1)
SATELLITE_COUNT = PROFILE.plane_count * PROFILE.plane_size
SYMBOL_BYTES = 1408
WARM_UP_S = 3


def limit_rate(link: Row) -> list[Row]:
    rate = "500" if link["node_b"].startswith("gs-") else "450"
    return [link | {"rate_mbps": rate, "planned_rate_mbps": rate}]


def write_fleet(directory: Path) -> None:
    write_scenario(directory, PROFILE, 3)
    replace_rows("links.csv", limit_rate, directory)
    draw = random.Random(1)
    sizes = [20_000_000, 40_000_000, 100_000_000]
    files = [
        [0, f"sat-{draw.randrange(SATELLITE_COUNT):04}", f"tenant-0{draw.randrange(8)}", draw.choice(sizes)]
        for _ in range(50)
    ]
    write_csv(directory / "transfers.csv", "start_s node tenant size_bytes", files)


def sum_counters(nodes: list[Node]) -> Counter[str]:
    totals = Counter[str]()
    for report in map(Node.get_report, nodes):
        totals["symbols"] += report["forwarder"]["relayed_symbols"] + report["forwarder"]["source_symbols"]
        totals["cpu_seconds"] += report["process"]["cpu_seconds"]
        totals["wakeup"] += report["loop"]["wakeups"]
        totals["batch"] += report["network"]["sent_batches"]
        for port in report["ports"]:
            totals.update(handoff=port["sent_handoffs"], packet=port["sent_data_packets"])
    return totals


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, default=Path("/dev/shm"))
    with tempfile.TemporaryDirectory(dir=parser.parse_args().directory) as name:
        scenario, output = Path(name, "scenario"), Path(name, "run")
        write_fleet(scenario)
        nodes = [Node(output / "nodes", f"sat-{index:04}", {}) for index in range(SATELLITE_COUNT)]
        command = [str(BINARY), "emulate", str(scenario), "--output", str(output), "--quiet", f"--warm-up={WARM_UP_S}"]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as launcher:
            wait_until(lambda: all(node.socket_path.exists() for node in nodes), timeout_s=20)
            time.sleep(WARM_UP_S + 3)
            first_totals = sum_counters(nodes)
            time.sleep(5)
            totals = sum_counters(nodes) - first_totals
    if launcher.returncode != 0:
        sys.exit(f"the emulation exited with {launcher.returncode}")
    units = "packet", "handoff", "batch", "wakeup"
    ratios = (f"symbols_per_{unit}={totals['symbols'] / totals[unit]:.2f}" for unit in units)
    print(f"cpu_s_per_gb={totals['cpu_seconds'] / totals['symbols'] / SYMBOL_BYTES * 1e9:.2f}", *ratios)


if __name__ == "__main__":
    main()
