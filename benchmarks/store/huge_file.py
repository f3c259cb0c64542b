#!/usr/bin/python3
"""Sends one sparse file of 200 GB through a satellite, a station and two ground nodes, and prints one JSON object.

The nodes read, hash, encrypt, send and verify every byte. Only the storage is spared: the nodes' writes of zeros leave
holes, and MinIO compresses. Each 64 MB of the file start with their offset, and the release is hashed again at the end.
A cost that grows with the file shows as a falling rate, or a rising CPU time, from one tenth of it to the next.
"""

import argparse
import json
import os
import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from itertools import pairwise
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/system"))
from local_fleet import BINARY, LocalFleet, create_fleet, link_nodes, run_crossflow, wait_until  # noqa: E402
from minio_server import BUCKET, MinioServer  # noqa: E402

STAMP_INTERVAL_BYTES = 64_000_000
MIN_FREE_BYTES = 20e9  # The run ends before a failure to keep the files sparse fills the RAM disk.


def write_sparse_file(path: Path, size_bytes: int) -> Path:
    with path.open("wb") as file:
        file.truncate(size_bytes)
        for offset in range(0, size_bytes - 32, STAMP_INTERVAL_BYTES):
            os.pwrite(file.fileno(), f"offset {offset}".encode(), offset)
    return path


def measure_transfer(fleet: LocalFleet, size_bytes: int) -> dict[str, Any]:
    source = fleet.nodes["source"]
    ground_nodes = [node for node in fleet.nodes.values() if "store" in node.settings]
    path = write_sparse_file(fleet.directory / "input.bin", size_bytes)

    def has_stored(byte_count: float) -> bool:
        assert shutil.disk_usage(fleet.directory).free > MIN_FREE_BYTES
        return receipt.done() or sum(n.get_report()["receiver"]["stored_bytes"] for n in ground_nodes) >= byte_count

    def take_sample(tenth: int) -> dict[str, float]:
        wait_until(lambda: has_stored(size_bytes * tenth / 10), 3600, 0.1)
        cpu_seconds = {name: node.get_report()["process"]["cpu_seconds"] for name, node in fleet.nodes.items()}
        return {"time": time.monotonic(), "source": cpu_seconds["source"],
                "ground": cpu_seconds["ground-0"] + cpu_seconds["ground-1"]}

    with ThreadPoolExecutor() as executor:
        receipt = executor.submit(source.send_files, "--wait", path, timeout=None)
        samples = [take_sample(tenth) for tenth in range(11)]
        receipt.result()
    end_time = time.monotonic()

    def get_seconds_per_gb(key: str) -> list[float]:
        return [(second[key] - first[key]) * 1e10 / size_bytes for first, second in pairwise(samples)]

    return {
        "gbit_per_s": round(8e-9 * size_bytes / (end_time - samples[0]["time"]), 1),
        "last_segment_to_receipt_s": round(end_time - samples[-1]["time"], 1),
        "gbit_per_s_by_tenth": [round(8 / seconds, 1) for seconds in get_seconds_per_gb("time")],
        "source_cpu_s_per_gb_by_tenth": [round(seconds, 1) for seconds in get_seconds_per_gb("source")],
        "ground_cpu_s_per_gb_by_tenth": [round(seconds, 1) for seconds in get_seconds_per_gb("ground")],
        "max_rss_mib": {name: node.get_report()["process"]["max_resident_bytes"] >> 20
                        for name, node in fleet.nodes.items()},
    }


def run_case(fleet: LocalFleet, options: argparse.Namespace) -> None:
    source, station = fleet.add_node("source", "satellite"), fleet.add_node("station", "station")
    ground_nodes = [fleet.add_node(f"ground-{index}", "ground") for index in range(2)]
    for peer in source, *ground_nodes:
        link_nodes(peer, station, options.rate_mbps)
    library_path = (BINARY.parent / "benchmarks/store/libsparse_writes.so").resolve(strict=True)
    for node in source, *ground_nodes:
        node.environment["LD_PRELOAD"] = str(library_path)
    with ExitStack() as cleanup:
        if options.store == "s3":
            minio = MinioServer(fleet.directory)
            cleanup.callback(minio.kill_process)
            minio.start_process(MINIO_COMPRESSION_ENABLE="on", MINIO_COMPRESSION_MIME_TYPES="application/*")
            for node in ground_nodes:
                node.settings["store"] = {"locations": [f"s3://{BUCKET}"]}
                node.environment |= minio.client_environment
        fleet.start_nodes()
        wait_until(lambda: source.get_report()["hop_distance"])
        figures = measure_transfer(fleet, int(options.file_bytes))
        print(json.dumps({"store": options.store} | figures), flush=True)
        ground = ground_nodes[0]
        arguments = "--store", ground.settings["store"]["locations"][0], "--ca", fleet.directory / "keys/ca.crt"
        output = run_crossflow("releases", "verify", *arguments, env=os.environ | ground.environment, timeout=None)
        assert output.stdout.count(": OK") == 1, output.stdout
        for node in ground_nodes:
            node.stop()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--store", choices=["directory", "s3"], default="directory")
    parser.add_argument("--file-bytes", type=float, default=200e9)
    parser.add_argument("--rate-mbps", type=float, default=16_000)
    options = parser.parse_args()
    with create_fleet(Path("/dev/shm")) as fleet:
        run_case(fleet, options)


if __name__ == "__main__":
    main()
