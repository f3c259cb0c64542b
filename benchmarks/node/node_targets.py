#!/usr/bin/python3
"""Measures real node processes on loopback, checks every delivered byte, and prints one JSON object per run.

Every link has a 20 ms round trip and 5% loss in each direction, unless a case says otherwise. The single-file cases
of Crossflow and UFTP use the same impairment proxy, one process for each link, whose CPU time is not counted.
"""

import argparse
import filecmp
import json
import os
import resource
import subprocess
import sys
import time
import timeit
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from itertools import pairwise
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/system"))
from local_fleet import BINARY, TENANT, LocalFleet, create_fleet, find_free_port, link_nodes, wait_until  # noqa: E402

DELAY_MS = 10
LOSS = 0.05
Figures = dict[str, Any]


def write_random_file(path: Path, size_bytes: int) -> Path:
    """Each megabyte is a different rotation of one random block."""
    block = os.urandom(1_000_000)
    with path.open("wb") as file:
        for index, offset in enumerate(range(0, size_bytes, len(block))):
            file.write((block[index:] + block[:index])[: size_bytes - offset])
        os.fsync(file.fileno())
    return path


def write_small_files(fleet: LocalFleet, options: argparse.Namespace) -> Path:
    directory = fleet.directory / "input"
    directory.mkdir()
    for index in range(options.file_count):
        (directory / f"{index}.bin").write_bytes(os.urandom(options.small_file_bytes))
    return directory


def check_contents(expected: Path, actual: Path) -> None:
    if not filecmp.cmp(expected, actual, shallow=False):
        sys.exit(f"{actual} differs from {expected}")


def get_process_statistics(fleet: LocalFleet) -> dict[str, Any]:
    return {name: node.get_report()["process"] for name, node in fleet.nodes.items()}


@contextmanager
def run_in_background(*command: object) -> Iterator[None]:
    with subprocess.Popen(list(map(str, command)), stderr=subprocess.DEVNULL) as process:
        try:
            yield
        finally:
            process.terminate()


@contextmanager
def run_proxy(server_address: str, options: argparse.Namespace) -> Iterator[int]:
    """Yields the port on 127.0.0.1 that leads to `server_address` over an impaired link."""
    port = find_free_port()
    arguments = [f"127.0.0.1:{port}", server_address, options.rate_mbps, DELAY_MS, LOSS]
    with run_in_background(BINARY.parent / "impairment_proxy", *arguments):
        yield port


@contextmanager
def create_impaired_chain(fleet: LocalFleet, relay_count: int, options: argparse.Namespace) -> Iterator[None]:
    with ExitStack() as proxies:
        if options.impairment == "in-process":
            fleet.add_chain(relay_count, options.rate_mbps, delay_ms=DELAY_MS, loss=LOSS)
        else:
            fleet.add_chain(relay_count, options.rate_mbps)
            for first, second in pairwise(node.settings for node in fleet.nodes.values()):
                port = proxies.enter_context(run_proxy(second["listen"], options))
                first["ports"][-1]["peer"] = second["ports"][0]["peer"] = f"127.0.0.1:{port}"
        yield


def start_connected(fleet: LocalFleet) -> None:
    fleet.start_nodes()
    wait_until(lambda: all(port["is_usable"] for node in fleet.nodes.values() for port in node.get_report()["ports"]))
    wait_until(lambda: fleet.nodes["source"].get_report()["hop_distance"])


def measure_action(fleet: LocalFleet, action: Callable[[], object]) -> Figures:
    before = get_process_statistics(fleet)
    seconds = timeit.timeit(action, number=1)
    after = get_process_statistics(fleet)

    def get_increase(name: str, field: str) -> float:
        return float(after[name][field] - before[name][field])

    return {
        "seconds": seconds,
        "cores": sum(get_increase(name, "cpu_seconds") / get_increase(name, "uptime_seconds") for name in after),
        "cpu_seconds": {name: get_increase(name, "cpu_seconds") for name in after},
        "max_rss_mib": {name: after[name]["max_resident_bytes"] / 2**20 for name in after},
    }


def add_rates(figures: Figures, size_bytes: int) -> Figures:
    gigabytes = size_bytes / 1e9
    return {
        "gbit_per_s": 8 * gigabytes / figures["seconds"],
        "cpu_s_per_gb": sum(figures["cpu_seconds"].values()) / gigabytes,
        "gbit_per_cpu_s": {name: 8 * gigabytes / seconds for name, seconds in figures["cpu_seconds"].items()},
    } | figures


def measure_spooled_file(fleet: LocalFleet, options: argparse.Namespace) -> Figures:
    source = fleet.nodes["source"]
    start_connected(fleet)
    if options.warmup_bytes > 0:
        source.send_files("--wait", write_random_file(fleet.directory / "warmup.bin", options.warmup_bytes))
    source.settings["transmit_start"] = time.time() + 86_400
    source.reload()
    path = write_random_file(fleet.directory / "input.bin", options.file_bytes)
    [transfer] = source.send_files(path, timeout=None)
    sent_bytes = source.get_report()["network"]["sent_bytes"]

    def drain_spool() -> None:
        del source.settings["transmit_start"]
        source.reload()
        source.run_client("status", "--wait", transfer["file_id"], timeout=600)

    figures = measure_action(fleet, drain_spool)
    check_contents(path, fleet.get_release_path(transfer))
    sent_bytes = source.get_report()["network"]["sent_bytes"] - sent_bytes
    return add_rates(figures, options.file_bytes) | {"sent_bytes_per_file_byte": sent_bytes / options.file_bytes}


def run_file_case(fleet: LocalFleet, options: argparse.Namespace) -> Figures:
    """One spooled file from a satellite, through a station, to a synced release and its receipt."""
    with create_impaired_chain(fleet, 0, options):
        return measure_spooled_file(fleet, options)


def run_relay_case(fleet: LocalFleet, options: argparse.Namespace, is_portable: bool = False) -> Figures:
    """The same with a relay. Its gbit_per_cpu_s is the rate that one core can relay."""
    with create_impaired_chain(fleet, 1, options):
        if is_portable:
            fleet.nodes["relay-0"].environment["CROSSFLOW_PORTABLE"] = "1"
        return measure_spooled_file(fleet, options)


def run_unimpaired_relay_case(fleet: LocalFleet, options: argparse.Namespace) -> Figures:
    """The same with no delay or loss."""
    fleet.add_chain(1, options.rate_mbps)
    return measure_spooled_file(fleet, options)


def measure_send(fleet: LocalFleet, path: Path, file_count: int) -> Figures:
    start_connected(fleet)
    transfers: list[Any] = []
    source = fleet.nodes["source"]
    figures = measure_action(fleet, lambda: transfers.extend(source.send_files("--wait", path, timeout=600)))
    if len({transfer["name"] for transfer in transfers}) != file_count:
        sys.exit(f"{len(transfers)} files were acknowledged, expected {file_count}")
    for transfer in transfers:
        check_contents(path.parent / transfer["name"], fleet.get_release_path(transfer))
    return figures


def run_small_files_case(fleet: LocalFleet, options: argparse.Namespace) -> Figures:
    """Small files through `crossflow send --wait`."""
    fleet.add_chain(0, options.rate_mbps, delay_ms=DELAY_MS, loss=LOSS)
    figures = measure_send(fleet, write_small_files(fleet, options), options.file_count)
    return {"files_per_s": options.file_count / figures["seconds"]} | figures


def run_small_intake_case(fleet: LocalFleet, options: argparse.Namespace) -> Figures:
    """The same files into the spool of a satellite that has no link."""
    directory = write_small_files(fleet, options)
    source = fleet.add_node("source", "satellite")
    source.start()
    figures = measure_action(fleet, lambda: source.send_files(directory))
    return {"files_per_s": source.get_report()["spool"]["files"] / figures["seconds"]} | figures


def run_queue_case(fleet: LocalFleet, options: argparse.Namespace) -> Figures:
    """Operations on a satellite that has no link and a long queue of small files."""
    directory = write_small_files(fleet, options)
    source = fleet.add_node("source", "satellite", watch=[{"directory": directory, "tenant": TENANT, "settle_s": 0.1}])

    def accept_files() -> None:
        source.start()
        wait_until(lambda: source.get_report()["intake"]["watch_accepted_files"] == options.file_count, 600)

    actions: dict[str, Callable[[], object]] = {
        "watch": accept_files,
        "stop": source.stop,
        "restart": source.start,
        "status": lambda: source.run_client("status"),
        "status_json": lambda: source.run_client("status", "--json"),
        "metrics": lambda: source.send_request("GET", "/metrics"),
    }
    figures: Figures = {"file_count": options.file_count, "max_rss_mib": 0}
    for name, action in actions.items():
        figures[f"{name}_seconds"] = timeit.timeit(action, number=1)
        if source.process:
            peak_mib = source.get_report()["process"]["max_resident_bytes"] / 2**20
            figures["max_rss_mib"] = max(figures["max_rss_mib"], peak_mib)
    if source.get_report()["spool"]["files"] != options.file_count:
        sys.exit(f"the spool does not hold exactly {options.file_count} files")
    return figures


def run_two_paths_case(fleet: LocalFleet, options: argparse.Namespace) -> Figures:
    """`crossflow send --wait` over two relays and two stations, with 10% loss on links of 2 Gbit/s."""
    source, ground = fleet.add_node("source", "satellite"), fleet.add_node("ground", "ground")
    relays = [fleet.add_node(f"relay-{index}", "satellite") for index in range(2)]
    for index, relay in enumerate(relays):
        station = fleet.add_node(f"station-{index}", "station")
        for first, second in (source, relay), (relay, station), (station, ground):
            link_nodes(first, second, 2000, delay_ms=DELAY_MS, loss=0.1)
    path = write_random_file(fleet.directory / "input.bin", options.two_path_bytes)
    figures = add_rates(measure_send(fleet, path, 1), options.two_path_bytes)
    return figures | {"relayed_symbols": [relay.get_report()["forwarder"]["relayed_symbols"] for relay in relays]}


def run_idle_case(fleet: LocalFleet, options: argparse.Namespace) -> Figures:
    """A connected fleet without files or link emulation: planes of 15 satellites and a station, and 3 ground nodes."""
    add_node = partial(fleet.add_node, poll_interval_ms=10)
    ground_nodes = [add_node(f"ground-{index}", "ground") for index in range(3)]
    indexes = range(15 * options.plane_count)
    fleet.issue_keys("satellite", *(f"sat-{index}" for index in indexes))
    satellites = [add_node(f"sat-{index}", "satellite", domain=f"domain-{index // 60}") for index in indexes]
    for index, satellite in enumerate(satellites):
        for peer in satellites[index - 1], satellites[index - 15]:
            link_nodes(satellite, peer, 1000)
        if index % 15 == 0:
            station = add_node(f"station-{index}", "station")
            for peer in satellite, *ground_nodes:
                link_nodes(station, peer, 1000)
    fleet.start_nodes()
    for satellite in satellites:
        wait_until(lambda: satellite.get_report()["hop_distance"])
    time.sleep(40)  # Coordinators solve rounds for about 25 s after the start.
    figures = measure_action(fleet, lambda: time.sleep(30))
    return {"node_count": len(fleet.nodes), "cores": figures["cores"]}


def get_child_cpu_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def run_uftp_case(fleet: LocalFleet, options: argparse.Namespace, cipher: str = "none") -> Figures:
    """UFTP in unicast over one link, without a hash or fsync."""
    path = write_random_file(fleet.directory / "input.bin", options.file_bytes)
    fleet.store_directory.mkdir()
    receiver_port = find_free_port()
    common = ["-I", "127.0.0.1", "-B", str(4 << 20), "-x", "0", "-L", os.devnull]
    sender = ["-M", "127.0.0.1", "-H", "0x00000001", "-R", "-1", "-Y", cipher, "-b", "1400", "-r", "0.021:0.02:1"]
    receiver = ["-d", "-U", "0x00000001", "-p", receiver_port, "-c", 100_000, "-D", fleet.store_directory]
    with run_proxy(f"127.0.0.1:{receiver_port}", options) as proxy_port:
        with run_in_background("uftpd", *common, *receiver):
            time.sleep(1)  # uftpd does not announce that it is ready.
            start_cpu, start_time = get_child_cpu_seconds(), time.monotonic()
            subprocess.run(["uftp", *common, *sender, "-p", str(proxy_port), path], check=True, timeout=600)
            seconds, sender_cpu = time.monotonic() - start_time, get_child_cpu_seconds() - start_cpu
        cpu_seconds = {"sender": sender_cpu, "receiver": get_child_cpu_seconds() - start_cpu - sender_cpu}
    check_contents(path, fleet.store_directory / path.name)
    return add_rates({"seconds": seconds, "cpu_seconds": cpu_seconds}, options.file_bytes)


CASES: dict[str, Callable[[LocalFleet, argparse.Namespace], Figures]] = {
    "file": run_file_case,
    "relay": run_relay_case,
    "relay_portable": partial(run_relay_case, is_portable=True),
    "relay_unimpaired": run_unimpaired_relay_case,
    "small_files": run_small_files_case,
    "small_intake": run_small_intake_case,
    "queue": run_queue_case,
    "two_paths": run_two_paths_case,
    "idle": run_idle_case,
    "uftp": run_uftp_case,
    "uftp_encrypted": partial(run_uftp_case, cipher="aes256-gcm"),
}


def round_figures(value: Any) -> Any:
    if isinstance(value, dict):
        return {key: round_figures(item) for key, item in value.items()}
    return round(value, 2) if isinstance(value, float) else value


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--directory", type=Path, help="for inputs, spools and the store; default $TMPDIR")
    parser.add_argument("--rate-mbps", type=float, default=12_000, help="of each link")
    parser.add_argument(
        "--impairment",
        choices=["proxy", "in-process"],
        default="proxy",
        help="of the file, relay and relay_portable cases; in-process adds the link emulation to the nodes' CPU time",
    )
    parser.add_argument(
        "--warmup-bytes",
        type=int,
        default=0,
        help="of an unmeasured file before the spooled one, which excludes the page faults of newly started nodes",
    )
    parser.add_argument("--file-bytes", type=int, default=4_000_000_000)
    parser.add_argument("--two-path-bytes", type=int, default=5_000_000_000)
    parser.add_argument("--file-count", type=int, default=20_000)
    parser.add_argument("--small-file-bytes", type=int, default=1000)
    parser.add_argument("--plane-count", type=int, default=40, help="of the idle fleet; at least 3")
    options = parser.parse_args()
    for name in options.cases * options.repeats:
        with create_fleet(options.directory) as fleet:
            figures = {"case": name} | CASES[name](fleet, options) | {"load_average": os.getloadavg()[0]}
            print(json.dumps(round_figures(figures)), flush=True)


if __name__ == "__main__":
    main()
