"""A restore brings a file back after its satellite's query has made it unresolved, and the file is then removed."""

import re
import shutil
import time
from pathlib import Path

import pytest
from local_fleet import TENANT, LocalFleet, wait_until
from minio_server import BUCKET, MinioServer
from test_bucket_restore import copy_object, list_keys, minio, remove_keys, rewrite_keys
from test_store_identity import send_file, wait_for_receipt
from test_store_restore import assert_unresolved
from test_unresolved_releases import assert_published, run_reader

__all__ = ["minio"]


def deliver_and_remove(fleet: LocalFleet) -> None:
    output_directory = fleet.directory / "output"
    output_directory.mkdir(exist_ok=True)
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


def assert_acknowledged_without_an_operator(fleet: LocalFleet) -> None:
    fleet.start_nodes()
    source, ground, path = fleet.nodes["source"], fleet.nodes["ground"], f"/v1/transfers/{TENANT}/scene"
    wait_until(lambda: "publication" in ground.get_faults()
               or source.send_request("GET", path).json["state"] == "acknowledged")
    assert "publication" not in ground.get_faults()


def test_late_restored_file_stays_published_after_its_delivery(fleet: LocalFleet) -> None:
    deliver_late_restored_file(fleet)
    assert_published(fleet, "present", "scene")


def test_late_restored_file_stays_published_after_a_later_query(fleet: LocalFleet) -> None:
    deliver_late_restored_file(fleet)
    assert_acknowledged_without_an_operator(fleet)
    assert_published(fleet, "present", "scene")


@pytest.mark.parametrize("is_intact", [False, True])
def test_removal_from_a_restored_store_proves_only_an_intact_file(fleet: LocalFleet, is_intact: bool) -> None:
    fleet.add_chain()
    fleet.start_nodes()
    send_file(fleet, "scene", "--wait")
    fleet.nodes["ground"].stop()
    (fleet.directory / "output").mkdir()
    run_reader(fleet, "releases", "deliver", "--tenant", TENANT, "--to", fleet.directory / "output")
    shutil.copytree(fleet.store_directory.rename(fleet.directory / "original"), fleet.store_directory)
    release_directory = fleet.store_directory / TENANT / "scene"
    if not is_intact:
        (release_directory / "scene").write_text("SCENE")
    deliver_and_remove(fleet)
    assert not release_directory.exists()
    if is_intact:
        send_file(fleet, "scene")
        return assert_acknowledged_without_an_operator(fleet)
    fleet.start_nodes()
    assert_unresolved(fleet, "scene")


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
    else:
        assert_acknowledged_without_an_operator(fleet)


def test_removal_of_an_absent_object_from_a_restored_bucket_proves_nothing(fleet: LocalFleet,
                                                                           minio: MinioServer) -> None:
    fleet.start_nodes()
    send_file(fleet, "scene", "--wait")
    fleet.nodes["ground"].stop()
    (fleet.directory / "output").mkdir()
    run_reader(fleet, "releases", "deliver", "--tenant", TENANT, "--to", fleet.directory / "output")
    remove_keys(minio, "objects")
    rewrite_keys(minio)
    deliver_and_remove(fleet)
    fleet.start_nodes()
    assert_unresolved(fleet, "scene")


def test_removal_of_a_release_after_the_restore_of_a_bucket_adds_no_record(fleet: LocalFleet,
                                                                           minio: MinioServer) -> None:
    fleet.start_nodes()
    send_file(fleet, "first", "--wait")
    fleet.nodes["ground"].stop()
    rewrite_keys(minio)
    fleet.start_nodes()
    send_file(fleet, "second", "--wait")
    time.sleep(2)  # Last-Modified has a resolution of 1 s.
    send_file(fleet, "scene", "--wait")
    fleet.nodes["ground"].stop()
    # A ground node proves its own commits during its first minute in a copy.
    for key in list_keys(minio, "ledger"):
        if "/.scene." in key and key.endswith(".copy"):
            minio.send_request(f"{BUCKET}/{key}", "--request", "DELETE")
    keys = [key for key in list_keys(minio, "ledger") if "scene" in key]
    deliver_and_remove(fleet)
    assert list_keys(minio, "objects") == []
    assert [key for key in list_keys(minio, "ledger") if "scene" in key] == keys
    send_file(fleet, "scene")
    assert_acknowledged_without_an_operator(fleet)


def count_read_bytes() -> int:
    """Includes the child processes that have ended."""
    return int(re.findall(r"rchar: (\d+)", Path("/proc/self/io").read_text())[0])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the hash proves that a restored file is intact")
def test_removal_from_a_restored_directory_reads_no_content(fleet: LocalFleet) -> None:
    size_bytes = 16 << 20
    source = fleet.add_chain(rate_mbps=200)
    fleet.start_nodes()
    (fleet.directory / "large").write_bytes(bytes(size_bytes))
    source.send_files("--wait", fleet.directory / "large")
    fleet.nodes["ground"].stop()
    (fleet.directory / "output").mkdir()
    run_reader(fleet, "releases", "deliver", "--tenant", TENANT, "--to", fleet.directory / "output")
    shutil.copytree(fleet.store_directory.rename(fleet.directory / "original"), fleet.store_directory)
    start_bytes = count_read_bytes()
    deliver_and_remove(fleet)
    assert count_read_bytes() - start_bytes < size_bytes
