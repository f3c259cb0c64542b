#!/usr/bin/python3
"""Drains a spool through a chain of real nodes, and prints one JSON object per run.

Every link has a 20 ms round trip and 5% loss in each direction. "sustained" covers the time in which the ground node
receives the middle 80% of the bytes; its node_thread_cores near 1 identify a node whose protocol thread is the limit.
The other figures cover the whole drain, up to the last receipt. Every delivered byte is checked.
"""

import argparse
import json
import os
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from operator import itemgetter
from pathlib import Path

from node_targets import (
    Figures,
    add_rates,
    check_contents,
    create_impaired_chain,
    measure_action,
    round_figures,
    start_connected,
    write_random_file,
)

from local_fleet import LocalFleet, Node, create_fleet, wait_until  # isort: skip

SYMBOL_BYTES = 1408


def get_received_bytes(ground: Node) -> int:
    [port] = ground.get_report()["ports"]
    return int(port["received_data_packets"] - port["non_innovative_packets"]) * SYMBOL_BYTES


def get_node_thread_seconds(node: Node) -> float:
    assert node.process
    return int(Path(f"/proc/{node.process.pid}/schedstat").read_text().split()[0]) / 1e9


def measure_sustained_rate(fleet: LocalFleet, total_bytes: int) -> Figures:
    ground = fleet.nodes["ground"]

    def take_sample(fraction: float) -> Figures:
        wait_until(lambda: get_received_bytes(ground) >= fraction * total_bytes, 600)
        return {
            "bytes": get_received_bytes(ground),
            "time": time.monotonic(),
            "node_thread_cores": {name: get_node_thread_seconds(node) for name, node in fleet.nodes.items()},
            "cores": {name: node.get_report()["process"]["cpu_seconds"] for name, node in fleet.nodes.items()},
        }

    first, last = take_sample(0.1), take_sample(0.9)
    seconds = last["time"] - first["time"]
    return {"gbit_per_s": 8 * (last["bytes"] - first["bytes"]) / 1e9 / seconds} | {
        key: {name: (last[key][name] - first[key][name]) / seconds for name in fleet.nodes}
        for key in ("cores", "node_thread_cores")
    }


def measure_drain(fleet: LocalFleet, options: argparse.Namespace) -> Figures:
    source = fleet.nodes["source"]
    source.settings["transmit_start"] = time.time() + 86_400
    start_connected(fleet)
    paths = [fleet.directory / f"{index:06}.bin" for index in range(options.file_count)]
    with ThreadPoolExecutor() as executor:
        list(executor.map(partial(write_random_file, size_bytes=options.file_bytes), paths))
    transfers = sorted(source.send_files(*paths, timeout=None), key=itemgetter("name"))
    sustained: Figures = {}

    def drain_spool() -> None:
        del source.settings["transmit_start"]
        source.reload()
        sustained.update(measure_sustained_rate(fleet, options.file_count * options.file_bytes))
        source.run_client("status", "--wait", *(transfer["file_id"] for transfer in transfers), timeout=600)

    figures = measure_action(fleet, drain_spool)
    for path, transfer in zip(paths, transfers, strict=True):
        check_contents(path, fleet.get_release_path(transfer))
    return {"sustained": sustained} | add_rates(figures, options.file_count * options.file_bytes)


def run_direct_case(fleet: LocalFleet, options: argparse.Namespace) -> Figures:
    """A source, a station and a ground node."""
    with create_impaired_chain(fleet, 0, options):
        return measure_drain(fleet, options)


def run_relay_case(fleet: LocalFleet, options: argparse.Namespace, is_portable: bool = False) -> Figures:
    """The same with a relay that has --relay-cores cores to itself."""
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[: -options.relay_cores] or cores)
    try:
        with create_impaired_chain(fleet, 1, options):
            relay = fleet.nodes["relay-0"]
            relay.command_prefix = ["taskset", "--cpu-list", ",".join(map(str, cores[-options.relay_cores:]))]
            if is_portable:
                relay.environment["CROSSFLOW_PORTABLE"] = "1"
            return measure_drain(fleet, options)
    finally:
        os.sched_setaffinity(0, cores)


CASES: dict[str, Callable[[LocalFleet, argparse.Namespace], Figures]] = {
    "direct": run_direct_case,
    "relay": run_relay_case,
    "relay_portable": partial(run_relay_case, is_portable=True),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--directory", type=Path, help="for inputs, spools and the store; needs 24 GB; default $TMPDIR")
    parser.add_argument("--rate-mbps", type=float, default=25_000, help="of each link")
    parser.add_argument("--file-count", type=int, default=8)
    parser.add_argument("--file-bytes", type=int, default=1_000_000_000)
    parser.add_argument("--relay-cores", type=int, default=4)
    parser.set_defaults(impairment="proxy")
    options = parser.parse_args()
    for name in options.cases * options.repeats:
        with create_fleet(options.directory) as fleet:
            print(json.dumps(round_figures({"case": name} | CASES[name](fleet, options))), flush=True)


if __name__ == "__main__":
    main()
