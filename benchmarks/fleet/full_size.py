#!/usr/bin/python3
"""Prepares and summarizes the main job at full size on many hosts, on each of which full_size_host.py runs."""

import argparse
import csv
import json
import os
import secrets
import shutil
import subprocess
import sys
import tarfile
import tempfile
import tomllib
from collections import Counter
from pathlib import Path

from place_nodes import place_nodes, read_rows

ROOT = Path(__file__).resolve().parents[2]
BINARY = os.environ.get("CROSSFLOW_BINARY", ROOT / "build/release/crossflow")
SIMULATION_SCALE = 0.02
START_DELAY_S = 50  # The hosts submit the onboard files in this time.
MAX_HOST_BYTES = 12e9
MAX_POWER_LOSS_BYTES = 6e9


def run_crossflow(*arguments: object) -> int:
    """Returns 1 if a promise was violated."""
    exit_code = subprocess.call([BINARY, *map(str, arguments)])
    if exit_code not in (0, 1):
        sys.exit(f"crossflow {arguments[0]} exited with code {exit_code}")
    return exit_code


def write_rows(path: Path, *rows: tuple[object, ...]) -> None:
    with path.open("w", newline="") as table:
        csv.writer(table).writerows(rows)


def prepare_run(options: argparse.Namespace) -> int:
    output, scenario = options.output, options.output / "scenario"
    writer = ROOT / "benchmarks/mesh/write_ground_scenarios.py"
    with tempfile.TemporaryDirectory() as directory:
        subprocess.run([sys.executable, writer, directory, str(options.seed), options.scenario], check=True)
        shutil.copytree(Path(directory, f"seed{options.seed}", options.scenario), scenario)
        simulated = Path(directory, "simulated")
        run_crossflow("simulate", scenario, "--scale", SIMULATION_SCALE, "--no-payload", "--output", simulated)
        for name in ("summary.json", "time_table.md"):
            shutil.copy(simulated / name, output / f"simulated_{name}")
        hosts = place_nodes(simulated, options.host_count - 1, MAX_HOST_BYTES * SIMULATION_SCALE)
    write_rows(output / "placement.csv", ("node", "host"), *hosts.items())
    run_crossflow("keys", "init", "--keys", output / "keys")
    (output / "secret").write_text(secrets.token_hex(16))

    host_bytes = Counter[int]()
    for transfer in read_rows(scenario / "transfers.csv"):
        host_bytes[hosts[transfer["node"]]] += int(transfer["size_bytes"])
    settings = tomllib.loads((scenario / "scenario.toml").read_text())
    # The busiest host whose spools fit a small volume.
    power_loss_host = next(host for host, size in host_bytes.most_common() if size <= MAX_POWER_LOSS_BYTES)
    outages = {
        "cut_off": {"host": 1, "at_s": 0.4 * settings["duration_s"], "duration_s": 30},
        "power_loss": {"host": power_loss_host, "at_s": 0.5 * settings["duration_s"], "duration_s": 20},
    }
    # The scores must know the outages, which also fixes their times exactly.
    faults = [(outage["at_s"], node, "isolate", outage["duration_s"])
              for outage in outages.values() for node, host in hosts.items() if host == outage["host"]]  # fmt: skip
    shutil.copytree(scenario, output / "faults")
    write_rows(output / "faults/faults.csv", ("at_s", "node", "action", "duration_s"), *faults)
    plan = {"host_count": options.host_count, "ground_host_count": settings["ground_nodes"], "slow_host": 0, **outages}
    plan |= {"start_delay_s": START_DELAY_S, "end_s": settings["duration_s"] + settings["drain_s"]}
    plan |= {"max_host_bytes": max(host_bytes.values()), "power_loss_bytes": host_bytes[power_loss_host]}
    (output / "plan.json").write_text(json.dumps(plan, indent=2))
    return 0


def summarize_run(options: argparse.Namespace) -> int:
    parts = [options.output / "parts" / str(index) for index in range(len(options.results))]
    for result, part in zip(options.results, parts):
        with tarfile.open(result) as archive:
            archive.extractall(part)
    scenario = options.prepared / ("faults" if options.faults else "scenario")
    exit_code = run_crossflow("merge", scenario, *parts, "--output", options.output, "--clock-tolerance", 1)
    real = json.loads((options.output / "summary.json").read_text())
    simulated = json.loads((options.prepared / "simulated_summary.json").read_text())
    print("\n| | This run | Simulator, without faults | Ratio |\n| --- | --- | --- | --- |")
    for key in ("efficiency", "min_share_ratio", "small_receipt_p99_s", "last_receipt_s"):
        ratio = real[key] and simulated[key] and real[key] / simulated[key]
        cells = ["-" if value is None else f"{value:.3f}" for value in (real[key], simulated[key], ratio)]
        print(f"| {key} | {' | '.join(cells)} |")
    return exit_code


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    prepare = commands.add_parser("prepare", help="write what all hosts need into a new directory")
    prepare.add_argument("output", type=Path)
    prepare.add_argument("seed", type=int)
    prepare.add_argument("--host-count", type=int, default=128)
    prepare.add_argument("--scenario", default="full_size", help="a full_size* name of write_ground_scenarios.py")
    prepare.set_defaults(handler=prepare_run)
    summarize = commands.add_parser("summarize", help="check the promises, and print where the time went")
    summarize.add_argument("prepared", type=Path)
    summarize.add_argument("results", type=Path, nargs="+", help="the --result of each host")
    summarize.add_argument("--output", type=Path, required=True)
    summarize.add_argument("--faults", action="store_true")
    summarize.set_defaults(handler=summarize_run)
    options = parser.parse_args()
    sys.exit(options.handler(options))


if __name__ == "__main__":
    main()
