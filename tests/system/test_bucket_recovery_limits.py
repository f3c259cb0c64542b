"""Steps of a recovery that need more work in a bucket than in a directory."""

import pytest
from local_fleet import TENANT, LocalFleet, wait_until
from minio_server import MinioServer
from test_bucket_restore import copy_object, minio, release_and_remove, remove_keys, resolve_file, rewrite_keys
from test_store_identity import send_file, wait_for_fault
from test_store_restore import assert_unresolved

__all__ = ["minio"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="on S3, `--as lost` acts as a cancellation")
def test_file_that_is_resolved_as_lost_in_a_bucket_is_delivered_again(fleet: LocalFleet, minio: MinioServer) -> None:
    release_and_remove(fleet, minio, "scene")
    rewrite_keys(minio)
    fleet.start_nodes()
    assert_unresolved(fleet, "scene")
    resolve_file(fleet, "scene", "lost")

    def get_state() -> str:
        return str(fleet.nodes["source"].send_request("GET", f"/v1/transfers/{TENANT}/scene").json["state"])

    wait_until(lambda: get_state() in ("acknowledged", "conflict"))
    assert get_state() == "acknowledged"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing in a bucket shows that a restore has ended")
def test_running_ground_node_resumes_after_the_restore_of_a_bucket(fleet: LocalFleet, minio: MinioServer) -> None:
    fleet.start_nodes()
    ground = fleet.nodes["ground"]
    send_file(fleet, "before", "--wait")
    copy_object(minio, ".crossflow/format", "format")
    remove_keys(minio, "format")
    wait_for_fault(ground, "format has disappeared")
    rewrite_keys(minio)
    copy_object(minio, "format", ".crossflow/format")
    wait_until(lambda: "format has disappeared" not in str(ground.get_faults()))
    wait_until(lambda: not ground.get_faults(), timeout_s=20)
    send_file(fleet, "after", "--wait")
