#!/usr/bin/env python3
"""Times `releases deliver` from a store to a destination, and compares every file afterwards.

A case is STORE:DESTINATION:FILE_COUNT:FILE_BYTES. Each of the first two is "directory" or "s3", which is MinIO in
memory behind a proxy that adds 30 ms to each request and limits each connection to 90 MB/s.
"""

import argparse
import hashlib
import json
import os
import random
import resource
import socket
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/system"))
from local_fleet import REPOSITORY, TENANT, create_fleet, find_free_port, run_crossflow  # noqa: E402
from minio_server import ACCESS_KEY_ID, BUCKET, SECRET_ACCESS_KEY, MinioServer  # noqa: E402

PROXY_PROGRAM = REPOSITORY / "build/release/s3_latency_proxy"


def write_files(directory: Path, file_count: int, file_bytes: int) -> dict[str, str]:
    """Spreads the files over directories of 1,000. Returns the SHA-256 of each by name."""
    hashes = {}
    for index in range(file_count):
        path = directory / f"{index // 1000}/{index}"
        path.parent.mkdir(parents=True, exist_ok=True)
        content = (random.Random(index).randbytes(min(file_bytes, 999_983)) * (file_bytes // 999_983 + 1))[:file_bytes]
        path.write_bytes(content)
        hashes[str(path.relative_to(directory.parent))] = hashlib.sha256(content).hexdigest()
    return hashes


def download_objects(minio: MinioServer, names: list[str], directory: Path) -> None:
    url = f"http://{minio.address}/{BUCKET}/tenant"
    lines = (f'url = "{url}/{name}"\noutput = "{directory / name}"\n' for name in names)
    command = ["curl", "--silent", "--noproxy", "*", "--create-dirs", "-K-", "--aws-sigv4", "aws:amz:us-east-1:s3"]
    command += ["--user", f"{ACCESS_KEY_ID}:{SECRET_ACCESS_KEY}", "--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
    subprocess.run(command, input="".join(lines), text=True, check=True)


def measure_case(case: str, catalog: str) -> str:
    store_kind, destination_kind, file_count, file_bytes = case.split(":")
    with ExitStack() as cleanup:
        memory_directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
        minio = MinioServer(memory_directory)
        cleanup.callback(minio.kill_process)
        minio.start_process(MINIO_API_REQUESTS_MAX="2000")
        fleet = cleanup.enter_context(create_fleet(catalog=catalog))
        source = fleet.add_chain(rate_mbps=5000)
        store = f"s3://{BUCKET}/store" if store_kind == "s3" else str(fleet.store_directory)
        fleet.nodes["ground"].settings["store"] = {"locations": [store]}
        fleet.nodes["ground"].environment = minio.client_environment
        fleet.start_nodes()
        hashes = write_files(memory_directory / "files", int(file_count), int(float(file_bytes)))
        source.send_files("--wait", memory_directory / "files", timeout=1800)

        port, log_path = find_free_port(socket.SOCK_STREAM), fleet.directory / "requests"
        command = [str(PROXY_PROGRAM), str(port), minio.address.split(":")[1], "0.03", "90e6"]
        cleanup.callback(subprocess.Popen(command, stdout=cleanup.enter_context(log_path.open("w"))).kill)
        inbox = fleet.directory / "inbox"
        inbox.mkdir()
        destination = f"s3://{BUCKET}/tenant" if destination_kind == "s3" else str(inbox)
        environment = os.environ | minio.client_environment | {"AWS_ENDPOINT_URL_S3": f"http://127.0.0.1:{port}"}
        start_time, start_cpu_s = time.monotonic(), sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
        arguments = "releases", "deliver", "--store", store, "--tenant", TENANT, "--to", destination
        run_crossflow(*arguments, env=environment, timeout=1800)
        duration_s = time.monotonic() - start_time
        cpu_s = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - start_cpu_s

        if destination_kind == "s3":
            download_objects(minio, list(hashes), inbox)
        paths = (path for path in inbox.rglob("*") if path.is_file())
        assert {str(path.relative_to(inbox)): hashlib.sha256(path.read_bytes()).hexdigest() for path in paths} == hashes
        figures = {
            "files_per_s": len(hashes) / duration_s,
            "gbit_per_s": 8e-9 * len(hashes) * float(file_bytes) / duration_s,
            "requests_per_file": len(log_path.read_text().splitlines()) / len(hashes),
            "cpu_ms_per_file": 1e3 * cpu_s / len(hashes),
        }
    return json.dumps({"case": case} | {name: round(value, 2) for name, value in figures.items()})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=["s3:s3:10000:5e3", "s3:directory:10000:5e3", "s3:s3:1:2e9"])
    parser.add_argument("--catalog", choices=["sqlite", "postgres"], default="sqlite")
    arguments = parser.parse_args()
    for case in arguments.cases:
        print(measure_case(case, arguments.catalog), flush=True)


if __name__ == "__main__":
    main()
