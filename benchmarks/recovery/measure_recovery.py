"""Measures how soon goodput returns to 90% of the remaining max-flow bound after one node dies under saturation.

Each case is a separate run of the scenario, with one node killed for the rest of the run. Arguments that this script
does not know, such as --scale 0.01, are passed to crossflow. Exits with 1 if a case misses its target.
"""

import argparse
import collections
import csv
import shutil
import subprocess
import sys
from pathlib import Path

CROSSFLOW = Path(__file__).resolve().parents[2] / "build/release/crossflow"
FAULT_SECOND = 10
DURATION_S = 35
MIN_RATIO = 0.9
TARGETS_S = {"relay": 3, "coordinator": 3, "station": 3, "ground": 10}


def read_rows(path: Path) -> list[dict[str, str]]:
    with path.open(newline="") as file:
        return list(csv.DictReader(file))


def run_scenario(command: list[str], scenario: Path, directory: Path, killed_node: str | None) -> list[float]:
    """Returns goodput / bound for each second from FAULT_SECOND on. Raises if a promise is violated."""
    copy = shutil.copytree(scenario, directory / "scenario", dirs_exist_ok=True)
    fault_row = f"{FAULT_SECOND},{killed_node},kill,{DURATION_S}\n" if killed_node else ""
    (copy / "faults.csv").write_text("at_s,node,action,duration_s\n" + fault_row)
    # Without a drain period, the shutdown would cut the last second short.
    options = ["--output", str(directory / "run"), "--duration", str(DURATION_S), "--drain", "2", "--quiet"]
    subprocess.run([*command, str(copy), *options], check=True, stdout=subprocess.DEVNULL)
    rows = read_rows(directory / "run/goodput.csv")[FAULT_SECOND:]
    return [float(row["decoded_bytes"]) / float(row["bound_bytes"]) for row in rows]


def select_nodes(run_directory: Path) -> dict[str, str]:
    """Returns the busiest node of each kind around FAULT_SECOND of a run without faults."""
    received_bytes: collections.Counter[str] = collections.Counter()
    for row in read_rows(run_directory / "link_traffic.csv"):
        if float(row["start_s"]) <= FAULT_SECOND <= float(row["end_s"]):
            received_bytes[row["peer"]] += int(float(row["sent_bytes"]))
    nodes = read_rows(run_directory / "nodes.csv")
    relay, station = (
        max((node for node in nodes if node["role"] == role), key=lambda node: received_bytes[node["node"]])
        for role in ("satellite", "station")
    )
    # Node IDs follow the order of nodes.csv, and the lowest ID of a domain always coordinates.
    coordinator = next(node for node in nodes if node["domain"] == relay["domain"])
    ground = next(node for node in nodes if node["role"] == "ground")
    return {case: node["node"] for case, node in zip(TARGETS_S, (relay, coordinator, station, ground))}


def print_case(name: str, ratios: list[float]) -> int:
    """Returns the number of seconds after which no second is below MIN_RATIO."""
    recovery_s = max((second + 1 for second, ratio in enumerate(ratios) if ratio < MIN_RATIO), default=0)
    print(f"{name}: recovered after {recovery_s} s; ratios", *(f"{ratio:.2f}" for ratio in ratios), flush=True)
    return recovery_s


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("command", choices=["simulate", "emulate"])
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--cases", nargs="+", choices=TARGETS_S, default=list(TARGETS_S))
    arguments, run_options = parser.parse_known_args()
    command = [str(CROSSFLOW), arguments.command, *run_options]

    print_case("no fault", run_scenario(command, arguments.scenario, arguments.output / "none", None))
    nodes = select_nodes(arguments.output / "none/run")
    has_missed = False
    for case in arguments.cases:
        ratios = run_scenario(command, arguments.scenario, arguments.output / case, nodes[case])
        has_missed |= print_case(f"{case} {nodes[case]} (target {TARGETS_S[case]} s)", ratios) > TARGETS_S[case]
    return int(has_missed)


if __name__ == "__main__":
    sys.exit(main())
