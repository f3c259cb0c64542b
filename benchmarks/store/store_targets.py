#!/usr/bin/python3
"""Measures how fast one ground node drains several satellites into a store, and prints one JSON object per run.

A case is STORE:FILE_COUNT:FILE_BYTES. The store "s3" is MinIO in memory, behind a proxy that adds 30 ms to each request
and limits each connection to 90 MB/s. "minio" is the same without the proxy, as on a ground machine with its own store.
The links have no loss, and the files are spooled before the measurement starts.
"""

import argparse
import json
import os
import resource
import socket
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, nullcontext
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/system"))
from local_fleet import (  # noqa: E402
    BINARY,
    LocalFleet,
    Node,
    create_fleet,
    find_free_port,
    link_nodes,
    run_crossflow,
    wait_until,
)
from minio_server import BUCKET, MinioServer  # noqa: E402

LATENCY_S = 0.03
CONNECTION_BYTES_PER_S = 90e6
WORKLOADS = ["1:1e3", "20000:1e3", "2000:1e6", "80:50e6", "12:500e6", "1:4e9"]


@contextmanager
def attach_s3_store(
    grounds: list[Node], request_log_path: Path, store_count: int = 1, uses_proxy: bool = True
) -> Iterator[None]:
    with ExitStack() as cleanup:
        minio = MinioServer(Path(cleanup.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))))
        cleanup.callback(minio.kill_process)
        minio.start_process()
        port = find_free_port(socket.SOCK_STREAM)
        arguments = map(str, [port, minio.address.split(":")[1], LATENCY_S, CONNECTION_BYTES_PER_S])
        log = cleanup.enter_context(request_log_path.open("a"))
        proxy = cleanup.enter_context(subprocess.Popen([BINARY.parent / "s3_latency_proxy", *arguments], stdout=log))
        cleanup.callback(proxy.kill)
        address = f"127.0.0.1:{port}" if uses_proxy else minio.address
        prefixes = [f"/{index}" for index in range(store_count)] if store_count > 1 else [""]
        for ground in grounds:
            ground.settings["store"] = {"locations": [f"s3://{BUCKET}{prefix}" for prefix in prefixes]}
            ground.environment = minio.client_environment | {"AWS_ENDPOINT_URL_S3": f"http://{address}"}
        with ThreadPoolExecutor(len(grounds)) as executor:
            list(executor.map(Node.start, grounds))
        for ground in grounds:
            ground.environment = minio.client_environment  # The verification bypasses the proxy.
        yield


def spool_files(source: Node, file_count: int, file_bytes: int, *options: str) -> None:
    directory = source.log_path.with_suffix(".input")
    directory.mkdir()
    content = memoryview(os.urandom(min(file_bytes, 10_000_019)))
    for index in range(file_count):
        with (directory / str(index)).open("wb") as file:
            file.write(os.urandom(min(file_bytes, 16)))
            while file.tell() < file_bytes:
                file.write(content[: file_bytes - file.tell()])
    source.send_files(*options, directory, timeout=None)
    for path in directory.iterdir():
        path.write_bytes(b"")  # Recently deleted inodes slow down file creation on ext4 without a journal.
    wait_until(lambda: source.get_report()["hop_distance"])


def add_sources(fleet: LocalFleet, source_count: int, options: argparse.Namespace) -> list[Node]:
    sources = []
    for index in range(source_count):
        source = fleet.add_node(f"source-{index}", "satellite", mtu=options.mtu, transmit_start=time.time() + 86_400)
        station = fleet.add_node(f"station-{index}", "station", mtu=options.mtu)
        for peer in source, fleet.nodes["ground"]:
            link_nodes(peer, station, options.rate_mbps / source_count)
        sources.append(source)
    return sources


def measure_drain(
    ground: Node, sources: list[Node], file_count: int, file_bytes: int, rate_mbps: float = 16_000
) -> dict[str, Any]:
    start_cpu_seconds = ground.get_report()["process"]["cpu_seconds"]
    start_time = time.monotonic()
    for source in sources:
        del source.settings["transmit_start"]
        source.reload()

    def has_received_everything() -> bool:
        counters = ground.get_report()["receiver"]
        return bool(counters["stored_bytes"] + counters["store_backlog_bytes"] >= file_count * file_bytes)

    # Each report costs the ground node CPU time, so a long drain is polled only about 50 times.
    wait_until(has_received_everything, 600, max(0.02, 8e-6 * file_count * file_bytes / rate_mbps / 50))
    reception_seconds = time.monotonic() - start_time
    wait_until(lambda: all(source.get_report()["spool"]["files"] == 0 for source in sources), 600)
    seconds = time.monotonic() - start_time
    report = ground.get_report()
    cpu_seconds = report["process"]["cpu_seconds"] - start_cpu_seconds
    return {
        "seconds": round(seconds, 2),
        "reception_seconds": round(reception_seconds, 2),
        "gbit_per_s": round(8e-9 * file_count * file_bytes / seconds, 2),
        "files_per_s": round(file_count / seconds),
        "ground_cpu_seconds": round(cpu_seconds, 2),
        "ground_cpu_s_per_gb": round(1e9 * cpu_seconds / file_count / file_bytes, 2),
        "ground_max_rss_mib": report["process"]["max_resident_bytes"] >> 20,
        "store_errors": report["receiver"]["store_errors"],
    }


def run_case(fleet: LocalFleet, case: str, options: argparse.Namespace) -> dict[str, Any]:
    store_kind, *numbers = case.split(":")
    file_count, file_bytes = (int(float(number)) for number in numbers)
    ground = fleet.add_node("ground", "ground", mtu=options.mtu)
    sources = add_sources(fleet, min(options.source_count, file_count), options)
    file_count -= file_count % len(sources)
    request_log_path = fleet.directory / "requests.log"
    for index in range(1, options.store_count):
        ground.settings["store"]["locations"].append(fleet.directory / f"store-{index}")
        ground.settings["store"]["locations"][-1].mkdir()
    s3_store = attach_s3_store([ground], request_log_path, options.store_count, uses_proxy=store_kind == "s3")
    with nullcontext() if store_kind == "directory" else s3_store:
        fleet.start_nodes()
        if options.copies > 1:
            wait_until(lambda: ground.send_request("POST", f"/v1/stores/copies?count={options.copies}").status == 200)
        with ThreadPoolExecutor() as executor:
            list(executor.map(lambda source: spool_files(source, file_count // len(sources), file_bytes), sources))
        time.sleep(1.5)  # The node opens the store, and ends its first collection.
        request_log_path.write_text("")
        figures = measure_drain(ground, sources, file_count, file_bytes, options.rate_mbps)
        if methods := Counter(line.split()[0] for line in request_log_path.read_text().splitlines()):
            figures["requests_per_file"] = round(methods.total() / file_count, 2)
            figures["requests_per_8_mib"] = round(methods.total() / file_count / max(1, file_bytes / 2**23), 2)
            figures["requests"] = methods
        arguments = "--store", ground.settings["store"]["locations"][0], "--ca", fleet.directory / "keys/ca.crt"
        output = run_crossflow("releases", "verify", *arguments, env=os.environ | ground.environment, timeout=None)
        if output.stdout.count(": OK") != file_count:
            sys.exit(f"the store does not hold exactly {file_count} intact files")
        ground.stop()
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    default_cases = [f"{store_kind}:{workload}" for store_kind in ("directory", "s3") for workload in WORKLOADS]
    parser.add_argument("--cases", nargs="+", default=default_cases)
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--directory", type=Path, help="for inputs, spools and a directory store; default $TMPDIR")
    parser.add_argument("--source-count", type=int, default=4)
    parser.add_argument("--store-count", type=int, default=1, help="on one volume or in one bucket")
    parser.add_argument("--copies", type=int, choices=[1, 2], default=1)
    parser.add_argument("--rate-mbps", type=float, default=16_000, help="of all downlinks together")
    parser.add_argument("--mtu", type=int, default=9000)
    options = parser.parse_args()
    max_descriptor_count = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_descriptor_count, max_descriptor_count))
    for case in options.cases * options.repeats:
        with create_fleet(options.directory) as fleet:
            print(json.dumps({"case": case} | run_case(fleet, case, options)), flush=True)


if __name__ == "__main__":
    main()
