"""Writes scenarios that load the ground segment, as OUTPUT/seedN/NAME (journal/slow-machines.md).

`chain_*` has one satellite that submits 40 files of 2 MB a second to three stores, through three ground nodes, or
one in `chain_slow_store`. `fleet_*` has 60 satellites under a backlog, with six ground nodes and four stores.
The rest of a name says what is slow.
"""

import argparse
from pathlib import Path

from fleet_profiles import Profile, write_csv, write_scenario

FAULT_HEADER = "at_s node action duration_s rate_mbps sync_ms receive_rate_mbps"
# The fleet's rates are a quarter of the slow component's part of 5 Gbit/s.
SLOW_FAULTS: dict[str, list[list[object]]] = {
    "chain_healthy": [],
    "chain_slow_node": [[5, "ground-0", "slow", 55, "", 300, ""]],
    "chain_slow_store": [[5, "store-0", "slow", 55, "", 300, ""]],
    "fleet_healthy": [],
    "fleet_slow_node": [[0, "ground-0", "slow", 999, 208, "", ""]],
    "fleet_slow_receiver": [[0, "ground-0", "slow", 999, "", "", 208]],
    "fleet_slow_store": [[0, "store-0", "slow", 999, 312, "", ""]],
}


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


def write_ground_scenario(directory: Path, seed: int) -> None:
    if directory.name.startswith("chain_"):
        write_chain(directory, seed)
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
