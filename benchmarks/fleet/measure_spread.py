"""Measures how long a policy change and a contact plan take to reach every node of a fleet of real processes.

The satellites form a torus. Every link loses 10% of its packets, and the uplinks carry 0.25 Mbit/s.
"""

import argparse
import statistics
import sys
import time
from pathlib import Path

from planned_links import generate_links

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/system"))
from local_fleet import TENANT, LocalFleet, create_fleet, link_nodes, run_crossflow, wait_until  # noqa: E402


def add_torus(
    fleet: LocalFleet, plane_count: int, plane_size: int, station_count: int, uplink_mbps: float, downlink_mbps: float
) -> None:
    satellites = [
        fleet.add_node(f"sat-{index}", "satellite", domain=f"domain-{index // 60}", poll_interval_ms=10)
        for index in range(plane_count * plane_size)
    ]
    for index, satellite in enumerate(satellites):
        next_in_plane = index - index % plane_size + (index + 1) % plane_size
        for neighbor_index in next_in_plane, (index + plane_size) % len(satellites):
            link_nodes(satellite, satellites[neighbor_index], 20, delay_ms=10, loss=0.1)
    ground = fleet.add_node("ground", "ground")
    for index in range(station_count):
        station = fleet.add_node(f"station-{index}", "station")
        link_nodes(station, ground, 1000, delay_ms=20)
        satellite = satellites[index * len(satellites) // station_count]
        link_nodes(station, satellite, uplink_mbps, delay_ms=5, loss=0.1)
        satellite.settings["ports"][-1] = {"rate_mbps": downlink_mbps, "receive_rate_mbps": uplink_mbps}
        satellite.settings["emulation"]["links"][-1]["rate_mbps"] = downlink_mbps
        station.settings["ports"][-1]["receive_rate_mbps"] = downlink_mbps


def write_plan(path: Path, day_count: float) -> None:
    with path.open("w") as file:
        file.write("start_s,end_s,node_a,terminal_a,node_b,terminal_b,rate_mbps\n")
        for start_s, end_s, first, second, terminal in generate_links(day_count):
            file.write(f"{start_s},{end_s},sat-{first},{terminal},sat-{second},{terminal + 2},1000\n")


def measure_spread(fleet: LocalFleet, stored_file_name: str, *arguments: str | Path) -> None:
    """A node has applied a change when it writes `stored_file_name`. Times count from the start of the command."""
    paths = [fleet.directory / name / "fleet" / stored_file_name for name in fleet.nodes]
    start_time = time.time()
    socket_path = fleet.nodes["ground"].socket_path
    output = run_crossflow(*arguments, "--keys", fleet.directory / "keys", "--socket", socket_path, timeout=600).stdout
    command_s = time.time() - start_time
    for path in paths:
        wait_until(lambda: path.exists() and path.stat().st_mtime > start_time, timeout_s=3600)
    delays = [path.stat().st_mtime - start_time for path in paths]
    memory_bytes = max(node.get_report()["process"]["max_resident_bytes"] for node in fleet.nodes.values())
    print(
        f"{output}  command {command_s:.2f} s; {len(paths)} nodes: median {statistics.median(delays):.2f} s, "
        f"last {max(delays):.2f} s; largest node {memory_bytes / 2**20:.0f} MiB",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--planes", type=int, default=20)
    parser.add_argument("--plane-size", type=int, default=30)
    parser.add_argument("--stations", type=int, default=1, help="with one, the longest path has 25 crosslinks")
    parser.add_argument("--uplink-mbps", type=float, default=0.25)
    parser.add_argument("--changes", type=int, default=10, help="number of policy changes")
    parser.add_argument("--plan-days", type=float, help="also publish a plan of this length for 600 satellites")
    options = parser.parse_args()
    with create_fleet() as fleet:
        add_torus(fleet, options.planes, options.plane_size, options.stations, options.uplink_mbps, options.uplink_mbps)
        fleet.start_nodes()
        for node in fleet.nodes.values():
            wait_until(lambda: all(port["peer"] for port in node.get_report()["ports"]))
        for index in range(options.changes):
            measure_spread(fleet, "policy.1", "policy", "set", TENANT, "--weight", str(index + 2))
        if options.plan_days:
            write_plan(fleet.directory / "links.csv", options.plan_days)
            measure_spread(fleet, "contacts.1", "plan", "publish", fleet.directory / "links.csv", "--epoch", "now")


if __name__ == "__main__":
    main()
