"""A restore brings a file back after its satellite's query has made it unresolved, or after its resolution."""

import re
import shutil
from pathlib import Path

import pytest
from local_fleet import TENANT, LocalFleet, wait_until
from minio_server import MinioServer
from test_bucket_restore import copy_object, list_keys, minio, remove_keys, resolve_file, rewrite_keys
from test_store_identity import replace_store_with_copy, run_store_command, send_file, wait_for_receipt
from test_store_restore import assert_unresolved
from test_unresolved_releases import assert_published, run_reader

__all__ = ["minio"]


def deliver_files(fleet: LocalFleet, *options: str, exit_code: int = 0) -> dict[str, str]:
    """Returns the content of the destination by name."""
    output_directory = fleet.directory / "output"
    output_directory.mkdir(exist_ok=True)
    run_reader(fleet, "releases", "deliver", "--tenant", TENANT, "--to", output_directory, *options,
               exit_code=exit_code)
    return {path.name: path.read_text() for path in output_directory.glob("[!.]*")}


def deliver_and_remove(fleet: LocalFleet) -> None:
    for _ in range(2):
        deliver_files(fleet, "--remove-after", "0s")


def assert_acknowledged_without_an_operator(fleet: LocalFleet) -> None:
    fleet.start_nodes()
    send_file(fleet, "scene")
    source, ground, path = fleet.nodes["source"], fleet.nodes["ground"], f"/v1/transfers/{TENANT}/scene"
    wait_until(lambda: "publication" in ground.get_faults()
               or source.send_request("GET", path).json["state"] == "acknowledged")
    assert "publication" not in ground.get_faults()


def release_and_stop(fleet: LocalFleet) -> None:
    fleet.start_nodes()
    send_file(fleet, "scene", "--wait")
    fleet.nodes["ground"].stop()


def restore_without_object(fleet: LocalFleet, minio: MinioServer) -> str:
    """Releases "scene", moves its object to the key "backup", and makes it unresolved. Returns its own key."""
    release_and_stop(fleet)
    [key] = list_keys(minio, "objects")
    copy_object(minio, key, "backup")
    remove_keys(minio, "objects")
    rewrite_keys(minio)
    fleet.start_nodes()
    send_file(fleet, "present", "--wait")
    assert_unresolved(fleet, "scene")
    return key


def test_late_restored_file_stays_until_it_is_verified_and_delivered(fleet: LocalFleet) -> None:
    fleet.add_chain()
    release_and_stop(fleet)
    replace_store_with_copy(fleet, "scene")
    fleet.start_nodes()
    send_file(fleet, "present", "--wait")
    assert_unresolved(fleet, "scene")
    fleet.nodes["ground"].stop()
    release_directory = fleet.store_directory / TENANT / "scene"
    shutil.copytree(fleet.directory / "original" / TENANT / "scene", release_directory)
    assert "scene" not in deliver_files(fleet, "--remove-after", "0s", exit_code=1)
    fleet.start_nodes()
    wait_for_receipt(fleet, "scene")
    deliver_and_remove(fleet)
    assert not release_directory.exists() and deliver_files(fleet)["scene"] == "scene"
    wait_until(lambda: "publication" not in fleet.nodes["ground"].get_faults())
    assert_acknowledged_without_an_operator(fleet)
    assert_published(fleet, "present", "scene")


def test_late_restored_object_stays_published_after_its_removal(fleet: LocalFleet, minio: MinioServer) -> None:
    copy_object(minio, "backup", restore_without_object(fleet, minio))
    wait_for_receipt(fleet, "scene")
    assert "has no unresolved" in run_store_command(fleet.nodes["ground"], "resolve", "--as", "lost", f"{TENANT}/scene",
                                                    exit_code=6).stderr
    remove_keys(minio, "objects")
    assert_published(fleet, "present", "scene")
    wait_until(lambda: "publication" not in fleet.nodes["ground"].get_faults())
    assert_acknowledged_without_an_operator(fleet)


@pytest.mark.parametrize("has_early_delivery", [False, True])
def test_resolution_as_lost_is_final_although_the_object_returns(fleet: LocalFleet, minio: MinioServer,
                                                                 has_early_delivery: bool) -> None:
    key = restore_without_object(fleet, minio)
    fleet.nodes["source"].stop()  # The contact ends.
    resolve_file(fleet, "scene", "lost")
    if has_early_delivery:
        deliver_files(fleet)
    copy_object(minio, "backup", key)
    assert "scene" not in deliver_files(fleet)
    assert_published(fleet, "present")
    fleet.start_nodes()
    wait_for_receipt(fleet, "scene")
    assert len(list_keys(minio, f"objects%2F{TENANT}%2Fscene")) == 2  # The receipt is for a new release.
    assert deliver_files(fleet) == {"present": "present", "scene": "scene"}


@pytest.mark.parametrize("is_delivered", [False, True])
def test_only_a_delivery_proves_a_damaged_restored_file(fleet: LocalFleet, is_delivered: bool) -> None:
    fleet.add_chain()
    release_and_stop(fleet)
    if is_delivered:
        deliver_files(fleet)
    replace_store_with_copy(fleet)
    (fleet.store_directory / TENANT / "scene/scene").write_text("SCENE")
    if is_delivered:
        deliver_and_remove(fleet)
        assert deliver_files(fleet) == {"scene": "scene"}
        return assert_acknowledged_without_an_operator(fleet)
    assert deliver_files(fleet, "--remove-after", "0s", exit_code=1) == {}
    fleet.start_nodes()
    assert_unresolved(fleet, "scene")


def count_read_bytes() -> int:
    """Includes the child processes that have ended."""
    return int(re.findall(r"rchar: (\d+)", Path("/proc/self/io").read_text())[0])


def test_removal_from_a_restored_directory_reads_no_content(fleet: LocalFleet) -> None:
    size_bytes = 16 << 20
    source = fleet.add_chain(rate_mbps=200)
    fleet.start_nodes()
    (fleet.directory / "large").write_bytes(bytes(size_bytes))
    source.send_files("--wait", fleet.directory / "large")
    fleet.nodes["ground"].stop()
    deliver_files(fleet)
    replace_store_with_copy(fleet)
    start_bytes = count_read_bytes()
    run_reader(fleet, "releases", "deliver", "--tenant", TENANT, "--to", fleet.directory / "output", "--remove-after",
               "0s")
    assert count_read_bytes() - start_bytes < size_bytes
    assert not list(fleet.store_directory.glob(f"{TENANT}/*"))
