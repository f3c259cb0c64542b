"""A restore brings an object back after `store resolve --as lost`, and the satellite then gets a receipt."""

import json

import pytest
from local_fleet import TENANT, LocalFleet, wait_until
from minio_server import MinioServer
from test_bucket_restore import copy_object, list_keys, minio, remove_keys, resolve_file, rewrite_keys
from test_store_identity import send_file
from test_store_restore import assert_unresolved
from test_unresolved_releases import run_reader

__all__ = ["minio"]


@pytest.mark.parametrize("has_early_delivery", [False, pytest.param(True, marks=pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the delivery's cursor has passed the abandoned release"))])
def test_acknowledged_object_is_delivered_although_it_was_resolved_as_lost(fleet: LocalFleet, minio: MinioServer,
                                                                           has_early_delivery: bool) -> None:
    source, output_directory = fleet.nodes["source"], fleet.directory / "output"
    output_directory.mkdir()
    command = "releases", "deliver", "--tenant", TENANT, "--to", output_directory
    fleet.start_nodes()
    send_file(fleet, "scene", "--wait")
    fleet.nodes["ground"].stop()
    [key] = list_keys(minio, "objects")
    copy_object(minio, key, "backup")
    remove_keys(minio, "objects")
    rewrite_keys(minio)
    fleet.start_nodes()
    send_file(fleet, "present", "--wait")
    assert_unresolved(fleet, "scene")
    source.stop()  # The contact ends.
    resolve_file(fleet, "scene", "lost")
    if has_early_delivery:
        run_reader(fleet, *command)
    copy_object(minio, "backup", key)
    source.start()

    def get_state() -> str:
        return str(source.send_request("GET", f"/v1/transfers/{TENANT}/scene").json["state"])

    wait_until(lambda: get_state() in ("acknowledged", "cancelled", "conflict", "failed"))
    run_reader(fleet, *command)
    backlog_count = json.loads(run_reader(fleet, "releases", "backlog", "--json").stdout)["file_count"]
    assert get_state() != "acknowledged" or (output_directory / "scene").exists() or backlog_count == 1
