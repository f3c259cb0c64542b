"""Prints a table for `crossflow emulate --placement` that evens out the hosts' loads.

Usage: place_nodes.py RUN_DIRECTORY HOST_COUNT. RUN_DIRECTORY is any run of the scenario, also a simulated one at a
small scale. Each ground node takes one of the first hosts alone, because its store and checker also load the network.
"""

import csv
import sys
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

STEP_COUNT = 300_000
# A host carries about three times what one pair of hosts does.
PAIR_WEIGHT = 3.0
# A node's CPU time for each byte that it sends or receives, over that of a virtual machine's network.
NODE_CPU_WEIGHT = 0.8
EXPONENT = 3


def read_rows(path: Path) -> list[dict[str, str]]:
    with path.open() as table:
        return list(csv.DictReader(table))


def assign_hosts(traffic: NDArray[np.float64], backhaul: NDArray[np.float64], disk_use: NDArray[np.float64],
                 host_count: int) -> NDArray[np.int64]:  # fmt: skip
    """Simulated annealing on the sum of cubed host and pair loads. `traffic` is symmetric.

    `disk_use` is each node's fraction of a host's disk. No node moves to a host that it would overfill.
    """
    random = np.random.default_rng(1)
    node_count = len(traffic)
    hosts = np.arange(node_count) * host_count // node_count
    for node in np.argsort(disk_use)[::-1]:
        if (host_use := np.bincount(hosts, disk_use, host_count))[hosts[node]] > 1:
            hosts[node] = host_use.argmin()
    membership = np.eye(host_count)[hosts]
    pair_loads, backhaul_loads = membership.T @ traffic @ membership, backhaul @ membership
    is_remote = 1 - np.eye(host_count)

    def compute_cost() -> float:
        remote = pair_loads * is_remote
        host_loads = remote.sum(axis=0) + backhaul_loads + NODE_CPU_WEIGHT * (pair_loads.sum(axis=0) + backhaul_loads)
        return float((host_loads**EXPONENT).sum() + ((PAIR_WEIGHT * remote) ** EXPONENT).sum() / 2)

    def move_node(node: int, host: int) -> None:
        loads = np.bincount(hosts, traffic[node], host_count)
        for index, sign in ((hosts[node], -1), (host, 1)):
            pair_loads[index] += sign * loads
            pair_loads[:, index] += sign * loads
            backhaul_loads[index] += sign * backhaul[node]
        hosts[node] = host

    cost = compute_cost()
    for step in range(STEP_COUNT):
        node = random.integers(node_count)
        peers = np.flatnonzero(traffic[node])
        host = hosts[random.choice(peers)] if len(peers) and random.random() < 0.6 else random.integers(host_count)
        previous_host = hosts[node]
        if host == previous_host or np.count_nonzero(hosts == host) >= 2.5 * node_count / host_count:
            continue
        if disk_use[node] > 0 and disk_use[hosts == host].sum() + disk_use[node] > 1:
            continue
        move_node(node, host)
        new_cost = compute_cost()
        if new_cost < cost * (1 + random.exponential(0.1 / host_count * (1 - step / STEP_COUNT) ** 3 + 1e-9)):
            cost = new_cost
        else:
            move_node(node, previous_host)
    loads = (pair_loads * is_remote).sum(axis=0) + backhaul_loads
    print(f"highest host load {loads.max():.3g} bytes, mean {loads.mean():.3g}", file=sys.stderr)
    return hosts


def place_nodes(run_directory: Path, host_count: int, max_host_bytes: float = np.inf) -> dict[str, int]:
    """`max_host_bytes` limits the files of a host's satellites, at the scale of the run."""
    nodes = read_rows(run_directory / "nodes.csv")
    indices = {name: index for index, name in enumerate(row["node"] for row in nodes if row["role"] != "ground")}
    traffic, backhaul = np.zeros((len(indices), len(indices))), np.zeros(len(indices))
    for row in read_rows(run_directory / "link_traffic.csv"):
        traffic[indices[row["node"]], indices[row["peer"]]] += float(row["sent_bytes"])
    for row in read_rows(run_directory / "backhaul.csv"):
        backhaul[indices[row["node"]]] += float(row["sent_bytes"])
    disk_use = np.zeros(len(indices))
    for row in read_rows(run_directory / "deliveries.csv"):
        disk_use[indices[row["node"]]] += float(row["size_bytes"]) / max_host_bytes
    ground_names = [row["node"] for row in nodes if row["role"] == "ground"]
    if host_count <= len(ground_names):
        sys.exit(f"HOST_COUNT is {host_count}, but must exceed the {len(ground_names)} ground nodes")
    hosts = len(ground_names) + assign_hosts(traffic + traffic.T, backhaul, disk_use, host_count - len(ground_names))
    return dict(zip([*indices, *ground_names], [*hosts.tolist(), *range(len(ground_names))]))


if __name__ == "__main__":
    print("node,host")
    for node_name, host_index in place_nodes(Path(sys.argv[1]), int(sys.argv[2])).items():
        print(f"{node_name},{host_index}")
