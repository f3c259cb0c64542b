"""A ground node whose only bucket is down or does not answer."""

import signal
import time

import pytest
from local_fleet import wait_until
from minio_server import BUCKET, MINIO_PROGRAM, MinioServer

pytestmark = pytest.mark.skipif(not MINIO_PROGRAM.exists(), reason="MinIO is not installed")


@pytest.fixture
def minio(fleet):
    """Starts a chain that delivers into the bucket."""
    server = MinioServer(fleet.directory)
    try:
        server.start_process()
        source = fleet.add_chain()
        fleet.nodes["ground"].settings["store"] = {"locations": [f"s3://{BUCKET}/site"]}
        fleet.nodes["ground"].environment = server.client_environment
        fleet.start_nodes()
        source.send_files("--wait", "-", input="before")
        yield server
    finally:
        server.kill_process()


def test_fault_is_cleared_only_at_the_end_of_the_outage(fleet, minio):
    source, ground = fleet.nodes["source"], fleet.nodes["ground"]
    minio.kill_process()
    wait_until(lambda: ground.read_log_events("fault_raised"))
    for index in range(12):
        source.send_files("-", input=str(index))
        time.sleep(1)
    assert ground.read_log_events("fault_cleared") == []
    minio.start_process()
    wait_until(lambda: ground.read_log_events("fault_cleared"))


def test_node_stops_without_waiting_for_its_requests(fleet, minio):
    source, ground = fleet.nodes["source"], fleet.nodes["ground"]
    minio.process.send_signal(signal.SIGSTOP)
    [transfer] = source.send_files("-", input="during")
    time.sleep(3)
    assert ground.stop() == 0
    assert ground.read_log_events("stop_timed_out")
    minio.process.send_signal(signal.SIGCONT)
    ground.start()
    source.run_client("status", "--wait", transfer["file_id"])
