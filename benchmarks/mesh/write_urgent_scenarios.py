"""Derives scenarios from a generated one, for the latency of urgent files without the cost of simulating bulk data.

`small_files` keeps only the files of up to 10 MB, and makes them urgent. `large_files` has every second of those, with
50 to 150 MB instead. The variants that end in `_killed` also kill a relay on the fastest path of some of the files.
"""

import argparse
import heapq
import shutil
from pathlib import Path

from fleet_profiles import write_csv
from run_figures import Row, read_rows

MAX_SMALL_FILE_BYTES = 10_000_000
OUTAGE_S = 1.0
# A file whose own satellite is down or reconnecting would measure the restart, and not the path.
RECOVERY_S = 4.0


def write_rows(path: Path, rows: list[Row]) -> None:
    write_csv(path, " ".join(rows[0]), [list(row.values()) for row in rows])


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


def select_kills(scenario: Path, transfers: list[Row], files_per_kill: int, delay_s: float) -> list[Row]:
    links = read_rows(scenario / "links.csv")
    stations = {row["node"] for row in read_rows(scenario / "nodes.csv") if row["role"] == "station"}
    busy_nodes = [(row["node"], float(row["start_s"])) for row in transfers]
    kills: list[Row] = []
    for transfer in transfers[::files_per_kill]:
        time_s = float(transfer["start_s"]) + delay_s
        excluded = {node for node, busy_s in busy_nodes if abs(busy_s - time_s) < RECOVERY_S}
        path = find_fastest_relays(links, stations, transfer["node"], time_s)
        relays = [node for node in path if node not in excluded]
        if relays:
            relay = relays[len(kills) % len(relays)]
            busy_nodes.append((relay, time_s))
            kills.append({"at_s": f"{time_s:.3f}", "node": relay, "action": "kill", "duration_s": str(OUTAGE_S)})
    return kills


def write_variants(scenario: Path, directory: Path, transfers: list[Row], files_per_kill: int, delay_s: float) -> None:
    shutil.copytree(scenario, directory, dirs_exist_ok=True)
    write_rows(directory / "transfers.csv", transfers)
    killed = directory.with_name(directory.name + "_killed")
    shutil.copytree(directory, killed, dirs_exist_ok=True)
    write_rows(killed / "faults.csv", select_kills(scenario, transfers, files_per_kill, delay_s))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("output_directory", type=Path)
    arguments = parser.parse_args()
    rows = read_rows(arguments.scenario / "transfers.csv")
    small = [row | {"priority": "urgent"} for row in rows if int(row["size_bytes"]) <= MAX_SMALL_FILE_BYTES]
    large = [row | {"size_bytes": str(50_000_000 + 10 * int(row["size_bytes"]))} for row in small[::2]]
    directory = arguments.output_directory
    write_variants(arguments.scenario, directory / "small_files", small, files_per_kill=10, delay_s=0.005)
    # At a scale of 0.02, that is about half of a file's time.
    write_variants(arguments.scenario, directory / "large_files", large, files_per_kill=5, delay_s=0.4)


if __name__ == "__main__":
    main()
