"""A restore brings an object back after or during `store resolve --as lost`."""

import subprocess
import threading
from http.server import ThreadingHTTPServer

import pytest
from local_fleet import BINARY, TENANT, LocalFleet, wait_until
from minio_server import MinioServer
from test_bucket_restore import copy_object, list_keys, minio, remove_keys, resolve_file, rewrite_keys
from test_mixed_publication import EARLIER_BINARY
from test_store_identity import send_file, wait_for_receipt
from test_store_restore import assert_unresolved
from test_tenant_delivery import ProxyHandler
from test_unresolved_releases import assert_published, run_reader

__all__ = ["minio"]


def restore_without_object(fleet: LocalFleet, minio: MinioServer) -> str:
    """Releases "scene", moves its object to the key "backup", and returns its own key. Stops the ground node."""
    fleet.start_nodes()
    send_file(fleet, "scene", "--wait")
    fleet.nodes["ground"].stop()
    [key] = list_keys(minio, "objects")
    copy_object(minio, key, "backup")
    remove_keys(minio, "objects")
    rewrite_keys(minio)
    return key


def deliver_files(fleet: LocalFleet) -> bool:
    """Returns whether the destination has "scene"."""
    output_directory = fleet.directory / "output"
    output_directory.mkdir(exist_ok=True)
    run_reader(fleet, "releases", "deliver", "--tenant", TENANT, "--to", output_directory)
    return (output_directory / "scene").exists()


def restore_object_after_resolution(fleet: LocalFleet, minio: MinioServer, has_early_delivery: bool) -> None:
    """Leaves the source stopped before it has received the resolution."""
    key = restore_without_object(fleet, minio)
    fleet.start_nodes()
    send_file(fleet, "present", "--wait")
    assert_unresolved(fleet, "scene")
    fleet.nodes["source"].stop()  # The contact ends.
    resolve_file(fleet, "scene", "lost")
    if has_early_delivery:
        deliver_files(fleet)
    copy_object(minio, "backup", key)


@pytest.mark.parametrize("has_early_delivery", [False, True])
def test_object_that_returns_after_a_resolution_as_lost_gets_no_receipt(fleet: LocalFleet, minio: MinioServer,
                                                                        has_early_delivery: bool) -> None:
    source = fleet.nodes["source"]
    restore_object_after_resolution(fleet, minio, has_early_delivery)
    source.start()

    def get_state() -> str:
        return str(source.send_request("GET", f"/v1/transfers/{TENANT}/scene").json["state"])

    wait_until(lambda: get_state() in ("acknowledged", "cancelled", "conflict", "failed"))
    assert get_state() == "conflict"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an older ground node may have acknowledged the object")
@pytest.mark.parametrize("has_early_delivery", [False, True])
def test_resolution_as_lost_is_final_although_the_object_returns(fleet: LocalFleet, minio: MinioServer,
                                                                 has_early_delivery: bool) -> None:
    restore_object_after_resolution(fleet, minio, has_early_delivery)
    assert not deliver_files(fleet)
    assert_published(fleet, "present")


@pytest.mark.skipif(not EARLIER_BINARY.exists(), reason="run scripts/build-released.sh")
@pytest.mark.parametrize("has_early_delivery", [False, pytest.param(True, marks=pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the delivery's cursor has passed the abandoned release"))])
def test_returned_object_that_an_earlier_version_acknowledges_is_delivered(fleet: LocalFleet, minio: MinioServer,
                                                                           has_early_delivery: bool) -> None:
    restore_object_after_resolution(fleet, minio, has_early_delivery)
    fleet.nodes["ground"].stop()
    fleet.nodes["ground"].binary = EARLIER_BINARY
    fleet.start_nodes()
    wait_for_receipt(fleet, "scene")
    assert "scene" in run_reader(fleet, "releases", "list").stdout
    assert deliver_files(fleet)


def test_collector_keeps_an_object_that_returns_after_a_resolution_as_lost(fleet: LocalFleet,
                                                                           minio: MinioServer) -> None:
    """An older ground node may have acknowledged it."""
    restore_object_after_resolution(fleet, minio, has_early_delivery=False)
    fleet.nodes["ground"].stop()
    fleet.nodes["ground"].start()
    wait_until(lambda: not list_keys(minio, "batches"))
    assert len(list_keys(minio, "objects")) == 2


def test_object_that_returns_before_its_marker_is_not_resolved_as_lost(fleet: LocalFleet, minio: MinioServer) -> None:
    """Until the marker exists, another ground node can sign a receipt for the object."""
    ground = fleet.nodes["ground"]
    key = restore_without_object(fleet, minio)

    def restore_object(request: ProxyHandler) -> None:
        if request.command == "PUT" and "/unresolved/" in request.path:
            copy_object(minio, "backup", key)

    with ThreadingHTTPServer(("127.0.0.1", 0), ProxyHandler) as proxy:
        proxy.minio, proxy.select_error = minio, restore_object
        threading.Thread(target=proxy.serve_forever, args=[0.01]).start()
        try:
            ground.environment["AWS_ENDPOINT_URL_S3"] = f"http://127.0.0.1:{proxy.server_port}"
            ground.start()
            send_file(fleet, "present", "--wait")
            command = [BINARY, "store", "resolve", "--socket", ground.socket_path, "--as", "lost", f"{TENANT}/scene"]
            result = subprocess.run(command, capture_output=True, text=True, timeout=60)
            assert "has no unresolved publication" in result.stderr
            assert_published(fleet, "present", "scene")
        finally:
            ground.stop()
            proxy.shutdown()
