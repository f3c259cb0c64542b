"""An S3 store that is restored from a backup with a damaged object of the right size."""

import subprocess
import threading
import time
from collections.abc import Iterator
from http.server import ThreadingHTTPServer

import pytest

from local_fleet import BINARY, TENANT, TIMEOUT_S, LocalFleet, wait_until
from minio_server import BUCKET, MinioServer
from test_bucket_restore import list_keys, minio, resolve_file, rewrite_keys
from test_store_identity import send_file, wait_for_receipt
from test_store_restore import assert_unresolved
from test_tenant_delivery import ProxyHandler

__all__ = ["minio"]


class StoreProxyHandler(ProxyHandler):
    optional_headers = "Last-Modified", "Content-Range", "x-amz-request-id"


@pytest.fixture
def store_proxy(fleet: LocalFleet, minio: MinioServer) -> Iterator[ThreadingHTTPServer]:
    with ThreadingHTTPServer(("127.0.0.1", 0), StoreProxyHandler) as server:
        server.minio, server.select_error = minio, lambda request: None
        fleet.nodes["ground"].environment["AWS_ENDPOINT_URL_S3"] = f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        yield server
        server.shutdown()


def replace_object(minio: MinioServer, key: str, content: str) -> None:
    assert "200 OK" in minio.send_request(f"{BUCKET}/{key}", "--request", "PUT", "--data-binary", content)


def restore_damaged_object(fleet: LocalFleet, minio: MinioServer) -> str:
    """Returns the key of the released object."""
    fleet.start_nodes()
    send_file(fleet, "scene", "--wait")
    fleet.nodes["ground"].stop()
    rewrite_keys(minio)
    [key] = list_keys(minio, "objects")
    replace_object(minio, key, "xxxxx")
    return key


def test_repaired_object_gets_a_receipt(fleet: LocalFleet, minio: MinioServer) -> None:
    key = restore_damaged_object(fleet, minio)
    fleet.start_nodes()
    assert_unresolved(fleet, "scene")
    replace_object(minio, key, "scene")
    wait_for_receipt(fleet, "scene")


def test_status_does_not_verify_a_repaired_object(fleet: LocalFleet, minio: MinioServer) -> None:
    key = restore_damaged_object(fleet, minio)
    fleet.start_nodes()
    assert_unresolved(fleet, "scene")
    for node in fleet.nodes.values():
        node.stop()
    replace_object(minio, key, "scene")
    ground = fleet.nodes["ground"]
    ground.start()
    wait_until(lambda: ground.send_request("GET", "/v1/stores").json["stores"][0].get("id"))
    result = subprocess.run([BINARY, "status", "--socket", ground.socket_path, f"{TENANT}/scene"], capture_output=True)
    assert result.returncode in (0, 5), result.stderr
    wait_until(lambda: "publication" in ground.get_faults())
    assert b"acknowledged" not in result.stdout


def test_unreadable_format_gives_no_receipt_for_a_damaged_object(fleet: LocalFleet, minio: MinioServer,
                                                                 store_proxy: ThreadingHTTPServer) -> None:
    restore_damaged_object(fleet, minio)
    source = fleet.nodes["source"]
    send_file(fleet, "scene")
    refusals = []

    def refuse_copy_id(request: ProxyHandler) -> tuple[int, str] | None:
        if request.command != "HEAD" or not request.path.endswith("/format"):
            return None
        refusals.append(request.path)
        return 403, "AccessDenied"

    def is_acknowledged() -> bool:
        return source.send_request("GET", f"/v1/transfers/{TENANT}/scene").json["state"] == "acknowledged"

    store_proxy.select_error = refuse_copy_id
    fleet.start_nodes()
    wait_until(lambda: len(refusals) >= 2 or is_acknowledged())
    assert not is_acknowledged()
    store_proxy.select_error = lambda request: None
    assert_unresolved(fleet, "scene")


def test_repeated_queries_download_a_restored_object_once(fleet: LocalFleet, minio: MinioServer,
                                                          store_proxy: ThreadingHTTPServer) -> None:
    key = restore_damaged_object(fleet, minio)
    replace_object(minio, key, "scene")
    downloads = []

    def delay_download(request: ProxyHandler) -> None:
        if request.command == "GET" and request.path.endswith(key):
            downloads.append(request.path)
            time.sleep(4)  # The satellite repeats its query meanwhile.

    store_proxy.select_error = delay_download
    fleet.start_nodes()
    send_file(fleet, "scene", "--wait")
    assert len(downloads) == 1


def test_waiting_queries_repeat_no_failed_download(fleet: LocalFleet, minio: MinioServer,
                                                   store_proxy: ThreadingHTTPServer) -> None:
    key, started, resumed = restore_damaged_object(fleet, minio), threading.Event(), threading.Event()
    downloads = []

    def fail_download(request: ProxyHandler) -> tuple[int, str] | None:
        if request.command != "GET" or not request.path.endswith(key):
            return None
        downloads.append(request.path)
        started.set()
        resumed.wait()
        return 403, "AccessDenied"

    store_proxy.select_error = fail_download
    try:
        fleet.start_nodes()
        send_file(fleet, "scene")
        wait_until(started.is_set)
        time.sleep(4)  # The satellite repeats its query meanwhile.
        fleet.nodes["source"].stop()
        fleet.nodes["ground"].process.terminate()
        time.sleep(2)  # The queries that are under way arrive.
    finally:
        resumed.set()
    fleet.nodes["ground"].stop()
    assert len(downloads) == 1


def test_unreadable_restored_object_can_be_resolved_as_lost(fleet: LocalFleet, minio: MinioServer,
                                                            store_proxy: ThreadingHTTPServer) -> None:
    key, refused = restore_damaged_object(fleet, minio), threading.Event()

    def refuse_download(request: ProxyHandler) -> tuple[int, str] | None:
        if request.command != "GET" or not request.path.endswith(key):
            return None
        refused.set()
        return 403, "InvalidObjectState"

    store_proxy.select_error = refuse_download
    fleet.start_nodes()
    send_file(fleet, "scene")
    wait_until(refused.is_set)
    resolve_file(fleet, "scene", "lost")
    wait_for_receipt(fleet, "scene")


def test_unreadable_restored_object_can_be_resolved_during_its_first_download(
        fleet: LocalFleet, minio: MinioServer, store_proxy: ThreadingHTTPServer) -> None:
    key, started, resumed = restore_damaged_object(fleet, minio), threading.Event(), threading.Event()

    def refuse_download(request: ProxyHandler) -> tuple[int, str] | None:
        if request.command != "GET" or not request.path.endswith(key):
            return None
        if not started.is_set():
            started.set()
            resumed.wait()
        return 403, "InvalidObjectState"

    store_proxy.select_error = refuse_download
    try:
        fleet.start_nodes()
        send_file(fleet, "scene")
        wait_until(started.is_set)
        resolve_file(fleet, "scene", "lost")
    finally:
        resumed.set()
    wait_for_receipt(fleet, "scene")


def test_ground_node_stops_during_the_hash_of_a_restored_object(fleet: LocalFleet, minio: MinioServer,
                                                                store_proxy: ThreadingHTTPServer) -> None:
    key, started, resumed = restore_damaged_object(fleet, minio), threading.Event(), threading.Event()

    def pause_download(request: ProxyHandler) -> None:
        if request.command == "GET" and request.path.endswith(key):
            started.set()
            resumed.wait()

    store_proxy.select_error = pause_download
    try:
        fleet.start_nodes()
        send_file(fleet, "scene")
        wait_until(started.is_set)
        process = fleet.nodes["ground"].process
        process.terminate()
        wait_until(lambda: process.poll() is not None, 3)
    finally:
        resumed.set()


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="a stop waits up to 15 s for a write")
def test_ground_node_stops_while_a_bucket_delays_its_writes(fleet: LocalFleet, minio: MinioServer,
                                                            store_proxy: ThreadingHTTPServer) -> None:
    started, resumed = threading.Event(), threading.Event()

    def pause_write(request: ProxyHandler) -> None:
        if request.command == "PUT":
            started.set()
            resumed.wait()

    fleet.start_nodes()
    send_file(fleet, "first", "--wait")
    store_proxy.select_error = pause_write
    try:
        send_file(fleet, "second")
        if not started.wait(TIMEOUT_S):
            pytest.fail("the ground node has sent no PUT request")
        process = fleet.nodes["ground"].process
        process.terminate()
        wait_until(lambda: process.poll() is not None, 15)
    finally:
        resumed.set()
