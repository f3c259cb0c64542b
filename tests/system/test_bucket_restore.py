"""An S3 store that is restored from a backup without the object of a release."""

import re
import time
from collections.abc import Iterator

import pytest
from clock_offset import make_clock_environment
from local_fleet import PREVIOUS_BINARY, TENANT, LocalFleet, run_crossflow, wait_until
from minio_server import BUCKET, MINIO_PROGRAM, MinioServer
from test_store_identity import adopt_stores, send_file, wait_for_fault, wait_for_receipt
from test_store_restore import assert_unresolved, needs_previous_release


@pytest.fixture
def minio(fleet: LocalFleet) -> Iterator[MinioServer]:
    if not MINIO_PROGRAM.exists():
        pytest.skip("MinIO is not installed; run scripts/install-minio.sh")
    server = MinioServer(fleet.directory)
    try:
        server.start_process()
        fleet.add_chain()
        fleet.nodes["ground"].settings["store"] = {"locations": [f"s3://{BUCKET}"]}
        fleet.nodes["ground"].environment |= server.client_environment
        yield server
    finally:
        server.kill_process()


def list_keys(minio: MinioServer, prefix: str = "") -> list[str]:
    return re.findall("<Key>(.*?)</Key>", minio.send_request(f"{BUCKET}?prefix=.crossflow%2F{prefix}"))


def remove_keys(minio: MinioServer, prefix: str) -> None:
    for key in list_keys(minio, prefix):
        minio.send_request(f"{BUCKET}/{key}", "--request", "DELETE")


def wait_for_next_second() -> None:
    """Last-Modified has whole seconds."""
    start_time = int(time.time())
    wait_until(lambda: int(time.time()) > start_time)


def copy_object(minio: MinioServer, key: str, new_key: str) -> None:
    options = "--header", f"x-amz-copy-source: /{BUCKET}/{key}", "--header", "x-amz-metadata-directive: REPLACE"
    assert "200 OK" in minio.send_request(f"{BUCKET}/{new_key}", "--request", "PUT", *options)


def rewrite_keys(minio: MinioServer, prefix: str = "") -> None:
    """Gives the objects a new Last-Modified, as a restore does."""
    wait_for_next_second()
    for key in list_keys(minio, prefix):
        copy_object(minio, key, key)


def release_and_remove(fleet: LocalFleet, minio: MinioServer, *file_ids: str) -> None:
    """Leaves the ground node stopped."""
    fleet.start_nodes()
    for file_id in file_ids:
        send_file(fleet, file_id, "--wait")
    fleet.nodes["ground"].stop()
    remove_keys(minio, "objects")


def resolve_file(fleet: LocalFleet, file_id: str, outcome: str) -> None:
    run_crossflow("store", "resolve", "--socket", fleet.nodes["ground"].socket_path, "--as", outcome,
                  f"{TENANT}/{file_id}")


@pytest.mark.parametrize("outcome", ["published", "lost"])
def test_restored_bucket_gives_no_receipt_for_an_absent_file(fleet: LocalFleet, minio: MinioServer,
                                                             outcome: str) -> None:
    release_and_remove(fleet, minio, "scene")
    fleet.start_nodes()
    send_file(fleet, "intact", "--wait")
    fleet.nodes["ground"].stop()
    rewrite_keys(minio)
    fleet.start_nodes()
    send_file(fleet, "intact", "--wait")
    assert_unresolved(fleet, "scene")
    resolve_file(fleet, "scene", outcome)
    wait_for_receipt(fleet, "scene")
    assert len(list_keys(minio, f"objects%2F{TENANT}%2Fscene")) == (outcome == "lost")


@pytest.mark.parametrize("content", ["sc", "xxxxx"])
def test_restored_bucket_gives_no_receipt_for_a_damaged_object(fleet: LocalFleet, minio: MinioServer,
                                                               content: str) -> None:
    fleet.start_nodes()
    send_file(fleet, "scene", "--wait")
    fleet.nodes["ground"].stop()
    rewrite_keys(minio)
    [key] = list_keys(minio, "objects")
    assert "200 OK" in minio.send_request(f"{BUCKET}/{key}", "--request", "PUT", "--data-binary", content)
    fleet.start_nodes()
    assert_unresolved(fleet, "scene")
    resolve_file(fleet, "scene", "lost")
    wait_for_receipt(fleet, "scene")
    [new_key] = set(list_keys(minio, "objects")) - {key}
    assert minio.send_request(f"{BUCKET}/{new_key}").endswith("scene")


@pytest.mark.parametrize("is_copy", [False, True])
def test_removal_from_the_same_bucket_needs_no_operator(fleet: LocalFleet, minio: MinioServer, is_copy: bool) -> None:
    if is_copy:
        release_and_remove(fleet, minio, "early")
        rewrite_keys(minio)
    release_and_remove(fleet, minio, "scene")
    fleet.start_nodes()
    send_file(fleet, "scene", "--wait")
    assert list_keys(minio, "objects") == []


@pytest.mark.parametrize("clock_offset", ["+0", "+300", "-60"])
def test_order_of_the_restore_and_a_wrong_clock_prove_nothing(fleet: LocalFleet, minio: MinioServer,
                                                              clock_offset: str) -> None:
    fleet.nodes["ground"].environment |= make_clock_environment(clock_offset)
    release_and_remove(fleet, minio, "scene")
    rewrite_keys(minio)
    fleet.start_nodes()
    send_file(fleet, "later", "--wait")
    if clock_offset == "+0":
        rewrite_keys(minio, "journal")
    assert_unresolved(fleet, "scene")


@needs_previous_release
@pytest.mark.parametrize("clock_offset", [
    "+0",
    pytest.param("-60", marks=pytest.mark.xfail(strict=True, raises=AssertionError,
                                                reason="a restore 60 s after the creation leaves the same state")),
])
def test_bucket_of_an_earlier_version_needs_no_operator(fleet: LocalFleet, minio: MinioServer,
                                                        clock_offset: str) -> None:
    source, ground = fleet.nodes["source"], fleet.nodes["ground"]
    ground.binary = PREVIOUS_BINARY
    ground.environment |= make_clock_environment(clock_offset)
    release_and_remove(fleet, minio, "scene")
    ground.binary = None
    ground.start()
    send_file(fleet, "scene")
    path = f"/v1/transfers/{TENANT}/scene"
    wait_until(lambda: "publication" in ground.get_faults()
               or source.send_request("GET", path).json["state"] == "acknowledged")
    assert "publication" not in ground.get_faults()


def test_adopted_bucket_gives_no_receipt_for_an_absent_file(fleet: LocalFleet, minio: MinioServer) -> None:
    release_and_remove(fleet, minio, "scene")
    remove_keys(minio, "journal")
    ground = fleet.nodes["ground"]
    ground.start()
    wait_for_fault(ground, "store adopt")
    adopt_stores(ground)
    assert_unresolved(fleet, "scene")


def test_running_node_refuses_a_bucket_until_the_end_of_its_restore(fleet: LocalFleet, minio: MinioServer) -> None:
    fleet.start_nodes()
    ground = fleet.nodes["ground"]
    send_file(fleet, "before", "--wait")
    keys = sorted(list_keys(minio), key=lambda key: "/journal/" in key)
    for key in keys:
        copy_object(minio, key, f"backup/{key}")
    remove_keys(minio, "format")
    wait_for_fault(ground, "holds no delivery store")
    send_file(fleet, "during")
    # The open session may have journaled an outcome meanwhile.
    for key in set(list_keys(minio)) - set(keys):
        copy_object(minio, key, f"backup/{key}")
        keys.append(key)
    remove_keys(minio, "")
    for key in keys:
        if "/journal/" in key and not list_keys(minio, "journal"):
            wait_for_fault(ground, "has no intact .crossflow/journal")
            assert fleet.nodes["source"].get_report()["spool"]["files"] == 1
        copy_object(minio, f"backup/{key}", key)
    wait_for_receipt(fleet, "during")
    send_file(fleet, "before", "--wait")
    assert len(list_keys(minio, "objects")) == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a tenant's removal leaves the same state")
def test_restore_of_a_bucket_in_place_gives_no_receipt_for_an_absent_file(fleet: LocalFleet,
                                                                          minio: MinioServer) -> None:
    release_and_remove(fleet, minio, "scene")
    fleet.start_nodes()
    assert_unresolved(fleet, "scene")
