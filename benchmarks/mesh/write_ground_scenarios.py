"""Writes scenarios that load the ground segment, as OUTPUT/seedN/NAME (journal/slow-machines.md).

`chain_*` has one satellite that submits 40 files of 2 MB a second to three stores, through three ground nodes, or
one in `chain_slow_store`. `fleet_*` has 60 satellites under a backlog, with six ground nodes and four stores.
The rest of a name says what is slow.

`full_size` has 600 satellites, 40 stations, 30 tenants, 17 Gbit/s of arrivals, 2,000 files on board, and 32 ground
nodes and stores. Its links are slow enough for a pair of virtual machines, so its bound exists on such hosts too.
`full_size_26g` and `full_size_35g` have 1.5 and 2 times its link rates and arrivals, and 48 ground nodes and stores.
`full_size_trial` is a miniature for five hosts.
"""

import argparse
from dataclasses import replace
from functools import partial
from pathlib import Path

from fleet_profiles import PROFILES, Profile, write_csv, write_scenario
from run_figures import Row
from write_scenarios import add_backlog, replace_rows

FAULT_HEADER = "at_s node action duration_s rate_mbps sync_ms receive_rate_mbps"
# The fleet's rates are a quarter of the slow component's part of 5 Gbit/s.
SLOW_FAULTS: dict[str, list[list[object]]] = {
    "full_size": [],
    "full_size_26g": [],
    "full_size_35g": [],
    "full_size_trial": [],
    "chain_healthy": [],
    "chain_slow_node": [[5, "ground-0", "slow", 55, "", 300, ""]],
    "chain_slow_store": [[5, "store-0", "slow", 55, "", 300, ""]],
    "fleet_healthy": [],
    "fleet_slow_node": [[0, "ground-0", "slow", 999, 208, "", ""]],
    "fleet_slow_receiver": [[0, "ground-0", "slow", 999, "", "", 208]],
    "fleet_slow_store": [[0, "store-0", "slow", 999, 312, "", ""]],
}
LOAD_FACTORS = {"full_size": 1.0, "full_size_26g": 1.5, "full_size_35g": 2.0}


def write_ground_segment(directory: Path, ground_node_count: int, store_count: int) -> None:
    with (directory / "scenario.toml").open("a") as settings:
        settings.write(f"ground_nodes = {ground_node_count}\n")
    write_csv(directory / "stores.csv", "store", [[f"store-{index}"] for index in range(store_count)])


def write_chain(directory: Path, seed: int) -> None:
    directory.mkdir(parents=True, exist_ok=True)
    (directory / "scenario.toml").write_text(f'name = "{directory.name}"\nseed = {seed}\nduration_s = 60\n')
    write_csv(directory / "nodes.csv", "node role", [["sat-0", "satellite"], ["gs-0", "station"]])
    link_header = "start_s end_s node_a terminal_a node_b terminal_b rate_mbps delay_ms loss"
    write_csv(directory / "links.csv", link_header, [[0, 999, "sat-0", 4, "gs-0", 0, 1000, 5, 0]])
    write_csv(directory / "tenants.csv", "tenant", [["imaging"]])
    transfers = [[index / 40, "sat-0", "imaging", 2_000_000] for index in range(40 * 60)]
    write_csv(directory / "transfers.csv", "start_s node tenant size_bytes", transfers)
    write_ground_segment(directory, 1 if directory.name == "chain_slow_store" else 3, 3)


def limit_link_rate(link: Row, load_factor: float) -> list[Row]:
    rate_mbps = f"{load_factor * (500 if link['node_b'].startswith('gs-') else 450):g}"
    return [link | {"rate_mbps": rate_mbps, "planned_rate_mbps": rate_mbps}]


def write_full_size(directory: Path, seed: int) -> None:
    load_factor = LOAD_FACTORS.get(directory.name, 1.0)
    if directory.name in LOAD_FACTORS:
        steady = PROFILES["steady"]
        arrival_gbps = load_factor * steady.arrival_gbps
        write_scenario(directory, replace(steady, arrival_gbps=arrival_gbps, duration_s=100, drain_s=110), seed)
        add_backlog(directory)
        ground_node_count = 32 if load_factor == 1 else 48
        write_ground_segment(directory, ground_node_count, ground_node_count)
    else:
        write_scenario(directory, Profile(6, 10, 4, 6, arrival_gbps=2, duration_s=60, must_drain=True), seed)
        replace_rows("transfers.csv", lambda row: [row | {"size_bytes": str(int(row["size_bytes"]) // 10)}], directory)
        write_ground_segment(directory, 2, 2)
    replace_rows("links.csv", partial(limit_link_rate, load_factor=load_factor), directory)


def write_ground_scenario(directory: Path, seed: int) -> None:
    if directory.name.startswith("chain_"):
        write_chain(directory, seed)
    elif directory.name.startswith("full_size"):
        write_full_size(directory, seed)
    else:
        profile = Profile(6, 10, 8, 6, onboard_file_count=110, arrival_gbps=5.5, duration_s=64, drain_s=3)
        write_scenario(directory, profile, seed)
        write_ground_segment(directory, 6, 4)
    write_csv(directory / "faults.csv", FAULT_HEADER, SLOW_FAULTS[directory.name])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output", type=Path)
    parser.add_argument("seed", type=int)
    parser.add_argument("names", nargs="+", choices=SLOW_FAULTS)
    options = parser.parse_args()
    for name in options.names:
        write_ground_scenario(options.output / f"seed{options.seed}" / name, options.seed)


if __name__ == "__main__":
    main()
