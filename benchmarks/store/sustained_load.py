#!/usr/bin/python3
"""Offers one ground node a steady stream of files from 300 tenants, and prints the times from submission to receipt.

Sizes are log-uniform from 10 kB to 2 MB, arrivals are Poisson, and the tenant of rank N gets a share of 1/N. The store
is a directory whose syncs take 25 ms, like those of its catalog, or MinIO at 30 ms a request. Everything is in memory,
which needs 0.4 MB a file. A latency counts from the file's scheduled time, so a late submission hides no delay.
"""

import argparse
import hashlib
import json
import os
import random
import sys
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import nullcontext
from datetime import datetime
from pathlib import Path
from typing import Any, NamedTuple

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/system"))
from local_fleet import BINARY, LocalFleet, Node, create_fleet, run_crossflow, wait_until  # noqa: E402
from store_targets import add_sources, attach_s3_store  # noqa: E402

STORE_KINDS = ["directory", "directory-without-syncfs", "s3", "s3-with-slow-catalog"]
TENANTS = [f"tenant-{index}" for index in range(300)]
CONTENT = random.Random(0).randbytes(2_000_000)


class File(NamedTuple):
    time_s: float
    tenant: str
    file_id: str
    size: int

    def make_content(self) -> bytes:
        return self.file_id.encode() + CONTENT[len(self.file_id):self.size]


def draw_files(options: argparse.Namespace) -> list[File]:
    generator = random.Random(options.seed)
    count = round(options.files_per_s * options.duration_s)
    tenants = generator.choices(TENANTS, [1 / rank for rank in range(1, len(TENANTS) + 1)], k=count)
    return sorted(File(generator.uniform(0, options.duration_s), tenant, generator.randbytes(16).hex(),
                       round(10_000 * 200**generator.random())) for tenant in tenants)


def offer_files(socket_path: Path, files: list[File], start_time: float) -> list[float]:
    """Returns the latency of each file."""
    source = Node(socket_path.parents[1], socket_path.parent.name, {})

    def submit_file(file: File) -> None:
        time.sleep(max(0, start_time + file.time_s - time.time()))
        target = f"/v1/transfers?tenant={file.tenant}&file_id={file.file_id}&name=scene"
        response = source.send_request("POST", target, file.make_content())
        assert response.status == 201, response.text

    with ThreadPoolExecutor(16) as executor:
        list(executor.map(submit_file, files))
    wait_until(lambda: source.get_report()["spool"]["files"] == 0, timeout_s=600, interval_s=0.2)
    time.sleep(2)  # The queries below must not slow down the last files of the other satellites.
    transfers = (source.send_request("GET", f"/v1/transfers/{file.tenant}/{file.file_id}").json for file in files)
    return [datetime.fromisoformat(transfer["finished_time"]).timestamp() - start_time - file.time_s
            for file, transfer in zip(files, transfers)]


def verify_files(fleet: LocalFleet, files: list[File]) -> None:
    ground = fleet.nodes["ground"]
    options = "--json", "--store", ground.settings["store"]["locations"][0]
    environment = os.environ | ground.environment
    ca_path = fleet.directory / "keys/ca.crt"
    run_crossflow("releases", "verify", "--ca", ca_path, *options, env=environment, timeout=None)
    releases = map(json.loads, run_crossflow("releases", "list", *options, env=environment).stdout.splitlines())
    expected = sorted((file.file_id, hashlib.sha256(file.make_content()).hexdigest()) for file in files)
    if sorted((release["file_id"], release["sha256"]) for release in releases) != expected:
        sys.exit("the store does not hold exactly the submitted files")


def run_case(fleet: LocalFleet, store_kind: str, options: argparse.Namespace) -> dict[str, Any]:
    ground = fleet.add_node("ground", "ground", mtu=options.mtu)
    if store_kind != "s3":
        library_path = (BINARY.parent / "benchmarks/store/libslow_syncs.so").resolve(strict=True)
        ground.command_prefix = ["env", f"LD_PRELOAD={library_path}"]
    if store_kind == "directory-without-syncfs":
        ground.command_prefix.append("WITHOUT_SYNCFS=1")
    sources = add_sources(fleet, options.source_count, options)
    for node in fleet.nodes.values():
        node.settings.pop("transmit_start", None)
        node.settings["tenants"] = [{"name": tenant} for tenant in TENANTS]
    files = draw_files(options)
    shares = [files[index::len(sources)] for index in range(len(sources))]
    is_bucket = store_kind.startswith("s3")
    with attach_s3_store([ground], fleet.directory / "requests.log") if is_bucket else nullcontext():
        fleet.start_nodes()
        wait_until(lambda: all(source.get_report()["hop_distance"] for source in sources))
        with ProcessPoolExecutor(len(sources)) as executor:
            start_time = time.time() + 3
            paths = [source.socket_path for source in sources]
            results = list(executor.map(offer_files, paths, shares, [start_time] * len(sources)))
        cpu_seconds = {name: node.get_report()["process"]["cpu_seconds"] for name, node in fleet.nodes.items()}
        load_average = os.getloadavg()[0]
        verify_files(fleet, files)
        ground.stop()
    samples = sorted((file.time_s, latency) for share, result in zip(shares, results)
                     for file, latency in zip(share, result))

    def get_percentile(part: list[tuple[float, float]], fraction: float) -> float:
        return round(sorted(latency for _, latency in part)[round(fraction * (len(part) - 1))], 2)

    part_size = len(samples) // 5
    return {
        "p50_s": get_percentile(samples, 0.5),
        "p99_s": get_percentile(samples, 0.99),
        "max_s": get_percentile(samples, 1),
        "p99_s_by_fifth": [get_percentile(samples[index * part_size:][:part_size], 0.99) for index in range(5)],
        "ground_cpu_seconds": round(cpu_seconds["ground"], 1),
        "all_cpu_seconds": round(sum(cpu_seconds.values()), 1),
        "load_average": round(load_average),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--stores", nargs="+", choices=STORE_KINDS, default=STORE_KINDS)
    parser.add_argument("--files-per-s", type=float, default=1000)
    parser.add_argument("--duration-s", type=float, default=60)
    parser.add_argument("--source-count", type=int, default=8)
    parser.add_argument("--rate-mbps", type=float, default=16_000, help="of all downlinks together")
    parser.add_argument("--mtu", type=int, default=9000)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    for store_kind in options.stores:
        with create_fleet(Path("/dev/shm")) as fleet:
            print(json.dumps({"store": store_kind} | run_case(fleet, store_kind, options)), flush=True)


if __name__ == "__main__":
    main()
