"""Derives two scenarios from a generated one, for the latency of express data without the cost of simulating bulk data.

`small_files` keeps only the files of up to 10 MB, and makes them urgent. `small_files_killed` also kills, just after
every tenth file is submitted, a relay on that file's fastest path.
"""

import argparse
import csv
import heapq
import shutil
from pathlib import Path

MAX_FILE_BYTES = 10_000_000
FILES_PER_KILL = 10
KILL_DELAY_S = 0.005
OUTAGE_S = 1.0
# A file whose own satellite is down or reconnecting would measure the restart, and not the path.
RECOVERY_S = 4.0

Row = dict[str, str]


def read_rows(path: Path) -> list[Row]:
    with path.open(newline="") as file:
        return list(csv.DictReader(file))


def write_rows(path: Path, rows: list[Row]) -> None:
    with path.open("w", newline="") as file:
        writer = csv.DictWriter(file, list(rows[0]))
        writer.writeheader()
        writer.writerows(rows)


def find_fastest_relays(links: list[Row], stations: set[str], source: str, time_s: float) -> list[str]:
    neighbors: dict[str, list[tuple[float, str]]] = {}
    for link in links:
        if float(link["start_s"]) <= time_s < float(link["end_s"]):
            for node, peer in ("node_a", "node_b"), ("node_b", "node_a"):
                neighbors.setdefault(link[node], []).append((float(link["delay_ms"]), link[peer]))
    queue = [(0.0, [source])]
    while queue:
        delay_ms, path = heapq.heappop(queue)
        if path[-1] in stations:
            return path[1:-1]
        for link_delay_ms, peer in neighbors.pop(path[-1], []):
            heapq.heappush(queue, (delay_ms + link_delay_ms, [*path, peer]))
    return []


def select_kills(scenario: Path, transfers: list[Row]) -> list[Row]:
    links = read_rows(scenario / "links.csv")
    stations = {row["node"] for row in read_rows(scenario / "nodes.csv") if row["role"] == "station"}
    busy_nodes = [(row["node"], float(row["start_s"])) for row in transfers]
    kills: list[Row] = []
    for transfer in transfers[::FILES_PER_KILL]:
        time_s = float(transfer["start_s"]) + KILL_DELAY_S
        excluded = {node for node, busy_s in busy_nodes if abs(busy_s - time_s) < RECOVERY_S}
        path = find_fastest_relays(links, stations, transfer["node"], time_s)
        relays = [node for node in path if node not in excluded]
        if relays:
            relay = relays[len(kills) % len(relays)]
            busy_nodes.append((relay, time_s))
            kills.append({"at_s": f"{time_s:.3f}", "node": relay, "action": "kill", "duration_s": str(OUTAGE_S)})
    return kills


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("output_directory", type=Path)
    arguments = parser.parse_args()
    rows = read_rows(arguments.scenario / "transfers.csv")
    transfers = [row | {"priority": "urgent"} for row in rows if int(row["size_bytes"]) <= MAX_FILE_BYTES]
    for name in "small_files", "small_files_killed":
        shutil.copytree(arguments.scenario, arguments.output_directory / name)
        write_rows(arguments.output_directory / name / "transfers.csv", transfers)
    kills = select_kills(arguments.scenario, transfers)
    write_rows(arguments.output_directory / "small_files_killed/faults.csv", kills)


if __name__ == "__main__":
    main()
