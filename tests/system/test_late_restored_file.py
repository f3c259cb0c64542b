"""A restore brings a file back after its satellite's query has made it unresolved, and the file is then removed."""

import shutil

import pytest
from local_fleet import TENANT, LocalFleet, wait_until
from minio_server import MinioServer
from test_bucket_restore import copy_object, list_keys, minio, remove_keys, rewrite_keys
from test_store_identity import send_file, wait_for_receipt
from test_store_restore import assert_unresolved
from test_unresolved_releases import assert_published, run_reader

__all__ = ["minio"]


def deliver_and_remove(fleet: LocalFleet) -> None:
    output_directory = fleet.directory / "output"
    output_directory.mkdir()
    for _ in range(2):
        run_reader(fleet, "releases", "deliver", "--tenant", TENANT, "--to", output_directory, "--remove-after", "0s")


def deliver_late_restored_file(fleet: LocalFleet) -> None:
    """Leaves the ground node stopped, so that it has not seen the file return."""
    fleet.add_chain()
    fleet.start_nodes()
    send_file(fleet, "scene", "--wait")
    fleet.nodes["ground"].stop()
    original = fleet.store_directory.rename(fleet.directory / "original")
    shutil.copytree(original, fleet.store_directory, ignore=lambda *_: ["scene"])
    fleet.start_nodes()
    send_file(fleet, "present", "--wait")
    assert_unresolved(fleet, "scene")
    fleet.nodes["ground"].stop()
    release_directory = fleet.store_directory / TENANT / "scene"
    shutil.copytree(original / TENANT / "scene", release_directory)
    deliver_and_remove(fleet)
    assert not release_directory.exists()


def test_late_restored_file_stays_published_after_its_delivery(fleet: LocalFleet) -> None:
    deliver_late_restored_file(fleet)
    assert_published(fleet, "present", "scene")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A delivery's removal is no proof of publication")
def test_late_restored_file_stays_published_after_a_later_query(fleet: LocalFleet) -> None:
    deliver_late_restored_file(fleet)
    fleet.start_nodes()
    source, path = fleet.nodes["source"], f"/v1/transfers/{TENANT}/scene"
    wait_until(lambda: "publication" in fleet.nodes["ground"].get_faults()
               or source.send_request("GET", path).json["state"] == "acknowledged")
    assert_published(fleet, "present", "scene")


@pytest.mark.parametrize("has_receipt", [False, True])
def test_late_restored_object_stays_published_after_its_removal(fleet: LocalFleet, minio: MinioServer,
                                                                has_receipt: bool) -> None:
    ground = fleet.nodes["ground"]
    fleet.start_nodes()
    send_file(fleet, "scene", "--wait")
    ground.stop()
    [key] = list_keys(minio, "objects")
    copy_object(minio, key, "backup")
    remove_keys(minio, "objects")
    rewrite_keys(minio)
    fleet.start_nodes()
    send_file(fleet, "present", "--wait")
    assert_unresolved(fleet, "scene")
    if has_receipt:
        copy_object(minio, "backup", key)
        wait_for_receipt(fleet, "scene")
        remove_keys(minio, "objects")
    else:
        ground.stop()
        copy_object(minio, "backup", key)
        deliver_and_remove(fleet)
    assert key not in list_keys(minio, "objects")
    assert_published(fleet, "present", "scene")
    if has_receipt:
        wait_until(lambda: "publication" not in ground.get_faults())
