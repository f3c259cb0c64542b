#!/usr/bin/python3
"""Measures the goodput of N ground machines, each with a ground node and its own MinIO, also while one is down.

Start `run` on 2N disposable hosts, with the requirements of benchmarks/fleet/run_host.sh. The first N are the ground
machines. Each other host has two stations, and a backlogged satellite above each. Then pass all outputs to `summarize`.
A ground machine can end minutes after the others, so wait for all hosts before the next run.
"""

import argparse
import csv
import json
import os
import random
import re
import signal
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterable, Sequence
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
BINARY = os.environ.get("CROSSFLOW_BINARY", str(ROOT / "build/release/crossflow"))
STATIONS_PER_MACHINE = 2
TENANT_WEIGHTS = [8, 3, 2, 1, 1, 1]
STRIPED_FILE_BYTES = 1_100_000_000
WARM_UP_S, OUTAGE_START_S, OUTAGE_END_S, DURATION_S, DRAIN_S = 5, 20, 45, 50, 35
CHECK_START_S = DURATION_S + DRAIN_S + 5  # By then, every host has connected to every store for its last checks.
MINIO_PORT = 9000
BACKLOG_S = 10  # A file is submitted this long before its tenant's share of the downlink could send it.


def write_csv(path: Path, header: str, rows: Iterable[Sequence[object]]) -> None:
    with path.open("w", newline="") as file:
        csv.writer(file).writerows([header.split(), *rows])


def read_csv(path: Path) -> list[dict[str, str]]:
    with path.open(newline="") as file:
        return list(csv.DictReader(file))


def draw_transfers(satellite_count: int, link_mbps: float, seed: int) -> list[tuple[float, str, str, int]]:
    """Sizes are log-uniform from 1 to 200 MB, and one satellite of each host starts with a striped file."""
    generator = random.Random(seed)
    transfers = []
    for satellite in range(satellite_count):
        for rank, weight in enumerate(TENANT_WEIGHTS):
            bytes_per_s = link_mbps * 1e6 / 8 * weight / sum(TENANT_WEIGHTS)
            total_bytes, offset = int(bytes_per_s * DURATION_S), 0
            while offset < total_bytes:
                is_striped = offset == rank == satellite % STATIONS_PER_MACHINE == 0
                size = STRIPED_FILE_BYTES if is_striped else int(1e6 * 200 ** generator.random())
                size = min(size, total_bytes - offset)
                start_s = round(max(0, offset / bytes_per_s - BACKLOG_S), 3)
                transfers.append((start_s, f"sat-{satellite}", f"tenant-{rank}", size))
                offset += size
    return sorted(transfers)


def write_scenario(directory: Path, machine_count: int, rate_mbps: float, seed: int) -> None:
    directory.mkdir(parents=True)
    (directory / "scenario.toml").write_text(
        f'name = "ground_scaling"\nseed = {seed}\nduration_s = {DURATION_S}\ndrain_s = {DRAIN_S}\n'
        f"ground_nodes = {machine_count}\n"
    )
    link_mbps = rate_mbps / STATIONS_PER_MACHINE
    nodes, links = [], []
    placement = [(f"ground-{index}", index) for index in range(machine_count)]
    for index in range(machine_count * STATIONS_PER_MACHINE):
        satellite, station = f"sat-{index}", f"gs-{index}"
        nodes += [(satellite, "satellite", f"domain-{index}"), (station, "station", "")]
        links.append((0, DURATION_S + DRAIN_S + 10, satellite, 4, station, 0, link_mbps, 5, 0.01))
        placement += [(name, machine_count + index // STATIONS_PER_MACHINE) for name in (satellite, station)]
    write_csv(directory / "nodes.csv", "node role domain", nodes)
    link_header = "start_s end_s node_a terminal_a node_b terminal_b rate_mbps delay_ms loss"
    write_csv(directory / "links.csv", link_header, links)
    write_csv(directory / "placement.csv", "node host", placement)
    tenants = [(f"tenant-{rank}", weight) for rank, weight in enumerate(TENANT_WEIGHTS)]
    write_csv(directory / "tenants.csv", "tenant weight", tenants)
    transfers = draw_transfers(len(links), link_mbps, seed)
    write_csv(directory / "transfers.csv", "start_s node tenant size_bytes", transfers)
    if machine_count > 1:
        fault = OUTAGE_START_S, "ground-1", "kill", OUTAGE_END_S - OUTAGE_START_S
        write_csv(directory / "faults.csv", "at_s node action duration_s", [fault])


def has_store_clients() -> bool:
    """Returns whether the local MinIO has an established connection."""
    rows = [line.split() for table in Path("/proc/net").glob("tcp*") for line in table.read_text().splitlines()]
    return any(row[1].endswith(f":{MINIO_PORT:04X}") and row[3] == "01" for row in rows)


def control_store(log_path: Path, start_time: float, has_outage: bool) -> None:
    """Suspends the local MinIO during the outage, and ends it once no host's checks read from it."""

    def sleep_until(time_s: float) -> None:
        time.sleep(max(0, start_time + time_s - time.time()))

    sleep_until(OUTAGE_START_S)
    [process_id] = map(int, re.findall(r"MinIO is process (\d+)", log_path.read_text()))
    if has_outage:  # A stopped server, like a machine without power, neither answers nor resets its connections.
        os.kill(process_id, signal.SIGSTOP)
        sleep_until(OUTAGE_END_S)
        os.kill(process_id, signal.SIGCONT)
    sleep_until(CHECK_START_S)
    idle_seconds = 0
    while idle_seconds < 3:
        time.sleep(1)
        idle_seconds = 0 if has_store_clients() else idle_seconds + 1
    os.kill(process_id, signal.SIGKILL)


def run_host(options: argparse.Namespace) -> int:
    machine_count, remainder = divmod(len(options.hosts.split(",")), 2)
    if remainder:
        sys.exit(f"--hosts is {options.hosts}, but must name an even number of hosts")
    if options.start_time < time.time() + 10:
        sys.exit(f"--start-time is {options.start_time}, but must be at least 10 s ahead")
    scenario = options.output.resolve() / "scenario"
    write_scenario(scenario, machine_count, options.rate_mbps, options.seed)
    with tempfile.TemporaryDirectory(dir=scenario.parent) as store_directory:
        command = [ROOT / "benchmarks/fleet/run_host.sh", options.hosts, options.host_index, machine_count]
        command += [store_directory, scenario, "--placement", scenario / "placement.csv", "--quiet"]
        command += ["--output", scenario.with_name("record"), "--keys", options.keys.resolve()]
        command += ["--start-time", options.start_time, "--pack-bytes", options.pack_bytes]
        log_path = scenario.with_name("host.log")
        with log_path.open("w") as log, subprocess.Popen(list(map(str, command)), stdout=log) as launcher:
            if options.host_index < machine_count:
                control_store(log_path, options.start_time, options.host_index == 1 and options.outage == "machine")
    return launcher.returncode


def summarize_run(options: argparse.Namespace) -> int:
    records = [part / "record" for part in options.parts]
    command = [BINARY, "merge", options.parts[0] / "scenario", *records, "--output", options.output]
    exit_code = subprocess.run(command, stdout=sys.stderr, check=False).returncode
    if exit_code > 1:
        return exit_code
    gigabits: defaultdict[int, float] = defaultdict(float)
    for row in read_csv(options.output / "progress.csv"):
        gigabits[int(row["second"])] += 8e-9 * int(row["decoded_bytes"])
    deliveries = read_csv(options.output / "deliveries.csv")
    receipt_times = [float(row["acknowledged_s"]) for row in deliveries if row["acknowledged_s"]]

    releases = [(float(row["released_s"]), 8e-9 * int(row["size_bytes"])) for row in deliveries if row["released_s"]]

    def get_release_rate(start_s: int, end_s: int) -> float:
        return round(sum(size for time_s, size in releases if start_s <= time_s < end_s) / (end_s - start_s), 2)

    def get_mean_rate(start_s: int, end_s: int) -> float:
        return round(sum(gigabits[second] for second in range(start_s, end_s)) / (end_s - start_s), 2)

    figures = {
        "ground_machines": len(records) // 2,
        "gbit_per_s": get_mean_rate(WARM_UP_S, OUTAGE_START_S),
        "outage_gbit_per_s": get_mean_rate(OUTAGE_START_S, OUTAGE_END_S),  # A single machine has no outage.
        # These omit the segments that wait for the stopped store, but also those of every incomplete file.
        "released_gbit_per_s": get_release_rate(WARM_UP_S, OUTAGE_START_S),
        "outage_released_gbit_per_s": get_release_rate(OUTAGE_START_S, OUTAGE_END_S),
        "gbit_per_s_by_5_s": [get_mean_rate(second, second + 5) for second in range(0, DURATION_S + DRAIN_S, 5)],
        "files": len(deliveries),
        "acknowledged_files": len(receipt_times),
        "last_receipt_s": max(receipt_times, default=None),
    }
    print(json.dumps(figures))
    return exit_code


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    run = commands.add_parser("run", help="run this host's part")
    run.set_defaults(handler=run_host)
    run.add_argument("--hosts", required=True, help="separated by commas")
    run.add_argument("--host-index", type=int, required=True)
    run.add_argument("--start-time", type=float, required=True, help="the Unix time of second 0; about 30 s ahead")
    run.add_argument("--keys", type=Path, required=True, help="a copy of one `crossflow keys init` directory")
    run.add_argument("--output", type=Path, required=True, help="a new directory, which also holds spools or the store")
    run.add_argument("--rate-mbps", type=float, default=400, help="of the downlinks for each ground machine")
    run.add_argument("--outage", choices=["machine", "node"], default="machine", help="node leaves the store running")
    run.add_argument("--pack-bytes", type=int, default=0, help="as for `crossflow emulate`")
    run.add_argument("--seed", type=int, default=1)
    summarize = commands.add_parser("summarize", help="check the promises, and print the figures as JSON")
    summarize.set_defaults(handler=summarize_run)
    summarize.add_argument("parts", type=Path, nargs="+", help="the --output of every host")
    summarize.add_argument("--output", type=Path, required=True, help="for the merged run record")
    options = parser.parse_args()
    return int(options.handler(options))


if __name__ == "__main__":
    sys.exit(main())
