#!/usr/bin/python3
"""Compares the simulator's CPU model with real nodes of which one role has one core each.

Three satellites with a backlog, whose tenants have the weights 1, 1 and 2, send through one station to one ground node.
It needs 16 idle cores and 40 GB in --directory. CROSSFLOW_BINARY selects the executable.
"""

import argparse
import os
import subprocess
import sys
import tempfile
from collections import Counter
from pathlib import Path

from fleet_profiles import write_csv
from run_figures import read_rows

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/system"))
from local_fleet import BINARY  # noqa: E402

TESTBED = BINARY.with_name("crossflow-testbed")
ROLE_NODES = {"satellite": ["sat-0", "sat-1", "sat-2"], "station": ["gs-0"], "ground": ["ground-0"]}
DURATION_S = 10
MEASURED_SECONDS = range(3, DURATION_S)


def write_fleet(directory: Path, role: str) -> None:
    """The files are on board before the run, so the source's cost excludes their intake."""
    directory.mkdir()
    (directory / "scenario.toml").write_text(
        f"duration_s = {DURATION_S}\ndrain_s = 0\nmust_drain = false\nground_nodes = 1\nbackhaul_rate_mbps = 25_000\n"
        f"relay_buffer_bytes = 468_750_000\n{role}_cores = 1\nsource_cpu_s_per_gb = 1.2\n"
    )
    satellites = ROLE_NODES["satellite"]
    nodes = [[name, "satellite"] for name in satellites]
    write_csv(directory / "nodes.csv", "node role", [*nodes, ["gs-0", "station"]])
    links = [[0, 99, name, 4, "gs-0", index, 5000, 5, 0.05] for index, name in enumerate(satellites)]
    link_header = "start_s end_s node_a terminal_a node_b terminal_b rate_mbps delay_ms loss"
    write_csv(directory / "links.csv", link_header, links)
    write_csv(directory / "tenants.csv", "tenant weight", list(zip(satellites, (1, 1, 2))))
    transfers = [[0, name, name, 200_000_000] for name in satellites for _ in range(32)]
    write_csv(directory / "transfers.csv", "start_s node tenant size_bytes", transfers)


def write_pinning_script(path: Path, role: str) -> None:
    """The script starts each node of `role` on a core of its own, and the other nodes on the remaining cores."""
    cores = sorted(os.sched_getaffinity(0))
    cases = "".join(f"*/{name}/*) cores={cores.pop()} ;; " for name in ROLE_NODES[role])
    other_cores = ",".join(map(str, cores))
    path.write_text(
        f'#!/bin/sh\ncase "$*" in {cases}*) cores={other_cores} ;; esac\nexec taskset -c $cores {TESTBED} "$@"\n'
    )
    path.chmod(0o755)


def measure_rates(scenario: Path, command: str, scale: float, *options: str) -> str:
    output = scenario.with_name(command)
    arguments = [str(TESTBED), command, str(scenario), "--output", str(output), "--quiet", f"--scale={scale}"]
    subprocess.run([*arguments, *options], stdout=subprocess.DEVNULL, check=True)
    decoded_bits = Counter[str]()
    for row in read_rows(output / "shares.csv"):
        if int(row["second"]) in MEASURED_SECONDS:
            decoded_bits[row["tenant"]] += int(row["decoded_bytes"]) * 8
    rates = [count / 1e9 / scale / len(MEASURED_SECONDS) for _, count in sorted(decoded_bits.items())]
    return f"{command} {sum(rates):.2f} Gbit/s ({' '.join(f'{rate:.2f}' for rate in rates)})"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, default=Path("/dev/shm"))
    parser.add_argument("--scale", type=float, default=1, help="of the real run; below 1 it only tests this script")
    options = parser.parse_args()
    for role in ROLE_NODES:
        with tempfile.TemporaryDirectory(dir=options.directory) as name:
            scenario, script = Path(name, "scenario"), Path(name, "pin.sh")
            write_fleet(scenario, role)
            write_pinning_script(script, role)
            real = measure_rates(scenario, "emulate", options.scale, "--warm-up=2", f"--node-executable={script}")
            print(f"{role}: {real}; {measure_rates(scenario, 'simulate', 0.02, '--no-payload')}", flush=True)


if __name__ == "__main__":
    main()
