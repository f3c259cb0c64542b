"""An S3 store that is restored from a backup with a damaged object of the right size."""

import subprocess

from local_fleet import BINARY, TENANT, LocalFleet, wait_until
from minio_server import BUCKET, MinioServer
from test_bucket_restore import list_keys, minio, remove_keys, rewrite_keys
from test_store_identity import send_file, wait_for_receipt
from test_store_restore import assert_unresolved

__all__ = ["minio"]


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
    fleet.start_nodes()
    return key


def test_repaired_object_gets_a_receipt(fleet: LocalFleet, minio: MinioServer) -> None:
    key = restore_damaged_object(fleet, minio)
    assert_unresolved(fleet, "scene")
    replace_object(minio, key, "scene")
    wait_for_receipt(fleet, "scene")


def test_status_does_not_verify_a_repaired_object(fleet: LocalFleet, minio: MinioServer) -> None:
    key = restore_damaged_object(fleet, minio)
    assert_unresolved(fleet, "scene")
    for node in fleet.nodes.values():
        node.stop()
    remove_keys(minio, "batches")  # The collector verifies the files that these records name.
    replace_object(minio, key, "scene")
    ground = fleet.nodes["ground"]
    ground.start()
    wait_until(lambda: ground.send_request("GET", "/v1/stores").json["stores"][0].get("id"))
    result = subprocess.run([BINARY, "status", "--socket", ground.socket_path, f"{TENANT}/scene"], capture_output=True)
    assert result.returncode in (0, 5), result.stderr
    # A successful verification removes the marker.
    assert any(key.endswith(".scene.unresolved") for key in list_keys(minio, "ledger"))
