"""Ground nodes that share only a MinIO, while it and they are killed under load."""

import hashlib
import json
import os
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from typing import Any

import pytest
from local_fleet import TENANT, Node, create_fleet, link_nodes, run_crossflow, wait_until
from minio_server import BUCKET, MINIO_PROGRAM, MinioServer

STORE = f"s3://{BUCKET}/site"
FILE_SIZES = [0, 1000, 40_000, 300_000, 1_000_000] * 3 + [20_000_000]
MAX_OPEN_TRANSFERS = 24


class Client:
    """Keeps the source backlogged, and records what it submitted and what it was told."""

    def __init__(self, source: Node) -> None:
        self.source = source
        self.hashes: dict[str, str] = {}
        self.acknowledged_ids: set[str] = set()
        self.stop_event = threading.Event()

    def submit_files(self) -> None:
        path = self.source.log_path.with_name("input.bin")
        while not self.stop_event.wait(0.01):
            if self.count_open_transfers() >= MAX_OPEN_TRANSFERS:
                continue
            index = len(self.hashes)
            content = random.Random(index).randbytes(FILE_SIZES[index % len(FILE_SIZES)])
            path.write_bytes(content)
            self.hashes[self.source.send_files(path)[0]["file_id"]] = hashlib.sha256(content).hexdigest()

    def count_open_transfers(self) -> int:
        for file_id in self.hashes.keys() - self.acknowledged_ids:
            state = self.source.send_request("GET", f"/v1/transfers/{TENANT}/{file_id}").json["state"]
            if state == "acknowledged":
                self.acknowledged_ids.add(file_id)
        return len(self.hashes) - len(self.acknowledged_ids)

    def wait_for_progress(self) -> None:
        expected_count = len(self.acknowledged_ids) + len(FILE_SIZES)
        wait_until(lambda: len(self.acknowledged_ids) >= expected_count)


def run_releases(minio: MinioServer, *arguments: Any) -> dict[str, Any]:
    """Returns the output lines by file ID."""
    environment = os.environ | minio.client_environment
    result = run_crossflow("releases", *arguments, "--store", STORE, "--json", env=environment)
    return {line["file_id"]: line for line in map(json.loads, result.stdout.splitlines())}


@pytest.mark.skipif(not MINIO_PROGRAM.exists(), reason="MinIO is not installed; run scripts/install-minio.sh")
def test_every_file_is_released_once_while_the_store_and_ground_nodes_are_killed() -> None:
    with create_fleet() as fleet, ExitStack() as cleanup:
        minio = MinioServer(fleet.directory)
        cleanup.callback(minio.kill_process)
        minio.start_process()
        source = fleet.add_node("source", "satellite")
        station = fleet.add_node("station", "station")
        link_nodes(source, station, rate_mbps=200, loss=0.03)
        grounds = [fleet.add_node(f"ground-{index}", "ground", store={"locations": [STORE]}) for index in range(2)]
        for ground in grounds:
            ground.environment = minio.client_environment
            link_nodes(station, ground, rate_mbps=400, loss=0)
        fleet.start_nodes()

        client = Client(source)
        submission = cleanup.enter_context(ThreadPoolExecutor()).submit(client.submit_files)
        cleanup.callback(client.stop_event.set)
        first_records: dict[str, Any] = {}

        def check_ledger() -> None:
            acknowledged_ids = set(client.acknowledged_ids)
            records = run_releases(minio, "list")
            assert acknowledged_ids <= records.keys()
            assert first_records.items() <= records.items(), "a release was lost or repeated"
            first_records.update(records)

        for ground in grounds * 2:
            client.wait_for_progress()
            ground.stop(signal.SIGKILL)
            ground.start()
            client.wait_for_progress()
            minio.kill_process()
            time.sleep(1)  # Longer than the retries of one request.
            minio.start_process()
            check_ledger()

        client.stop_event.set()
        submission.result()
        wait_until(lambda: client.count_open_transfers() == 0)
        check_ledger()
        output_directory = fleet.directory / "fetched"
        run_releases(minio, "fetch", "--ca", fleet.directory / "keys/ca.crt", "--output", output_directory)
        paths = output_directory.glob(f"{TENANT}/*/input.bin")
        assert {path.parent.name: hashlib.sha256(path.read_bytes()).hexdigest() for path in paths} == client.hashes
