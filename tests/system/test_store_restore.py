"""Directory stores that an operator copies, restores, clears or confuses with another fleet's."""

import os
import shutil

import pytest
from local_fleet import TENANT, LocalFleet, create_fleet, run_crossflow, wait_until
from test_store_identity import list_released_ids, send_file, wait_for_fault, wait_for_receipt


def test_descriptor_of_a_staging_directory_does_not_reach_the_release(fleet: LocalFleet) -> None:
    fleet.add_chain()
    fleet.start_nodes()
    tenant_path = fleet.store_directory / TENANT
    tenant_path.touch()  # Keeps the committed file in the staging area.
    transfer = send_file(fleet, "scene")
    wait_until((fleet.store_directory / f".crossflow/ledger/{TENANT}/scene.json").exists)
    [staging_path] = fleet.store_directory.glob(".crossflow/staging/*/*")
    descriptor = os.open(staging_path, os.O_DIRECTORY)
    try:
        tenant_path.unlink()
        wait_for_receipt(fleet, "scene")
        for name in os.listdir(descriptor):  # As `rm -r` continues after a pause.
            os.unlink(name, dir_fd=descriptor)
    finally:
        os.close(descriptor)
    assert fleet.get_release_path(transfer).exists()
    assert fleet.get_release_path(transfer).stat().st_nlink == 1


def test_restored_proof_gives_no_receipt_for_an_absent_file(fleet: LocalFleet) -> None:
    source = fleet.add_chain()
    fleet.start_nodes()
    ground = fleet.nodes["ground"]
    file_ids = ["present", "lost", "published"]
    for file_id in file_ids:
        send_file(fleet, file_id, "--wait")
    ground.stop()
    backup = shutil.copytree(fleet.store_directory, fleet.directory / "backup", ignore=lambda *_: file_ids[1:])
    shutil.rmtree(fleet.store_directory)
    backup.rename(fleet.store_directory)
    ground.start()

    for file_id in file_ids:
        send_file(fleet, file_id)
    wait_for_receipt(fleet, "present")
    for file_id in file_ids[1:]:

        def is_acknowledged() -> bool:
            return '"acknowledged"' in source.run_client("status", "--json", f"{TENANT}/{file_id}").stdout

        show_command = "store", "show", "--socket", ground.socket_path
        wait_until(lambda: is_acknowledged() or f"{TENANT}/{file_id}" in run_crossflow(*show_command).stdout)
        assert not is_acknowledged()
        run_crossflow("store", "resolve", "--socket", ground.socket_path, "--as", file_id, f"{TENANT}/{file_id}")
        wait_for_receipt(fleet, file_id)
    assert list_released_ids(fleet.store_directory) == {"present", "lost"}

    # The proofs that the restored store has written need no file.
    send_file(fleet, "new", "--wait")
    ground.stop()
    shutil.rmtree(fleet.store_directory / TENANT)
    ground.start()
    for file_id in *file_ids, "new":
        send_file(fleet, file_id, "--wait")
    assert not list_released_ids(fleet.store_directory)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a restore in place looks like a tenant's removal")
def test_restore_in_place_gives_no_receipt_for_an_absent_file(fleet: LocalFleet) -> None:
    source = fleet.add_chain()
    fleet.start_nodes()
    ground = fleet.nodes["ground"]
    send_file(fleet, "scene", "--wait")
    ground.stop()
    # All that `rsync --delete` changes if its backup has the proof of the file without the file.
    shutil.rmtree(fleet.store_directory / TENANT / "scene")
    ground.start()
    send_file(fleet, "scene")
    status_command = "status", "--json", f"{TENANT}/scene"
    wait_until(lambda: ground.get_faults() or '"acknowledged"' in source.run_client(*status_command).stdout)
    assert "publication" in ground.get_faults()


def test_fleet_without_a_store_refuses_that_of_another_fleet(fleet: LocalFleet) -> None:
    with create_fleet() as other_fleet:
        other_fleet.add_chain()
        other_fleet.start_nodes()
        send_file(other_fleet, "foreign", "--wait")
        other_fleet.nodes["ground"].stop()
        other_fleet.store_directory.rename(fleet.store_directory)
    fleet.add_chain()
    fleet.start_nodes()
    ground = fleet.nodes["ground"]
    send_file(fleet, "scene")
    wait_until(lambda: "store" in ground.get_faults() or "scene" in list_released_ids(fleet.store_directory))
    assert list_released_ids(fleet.store_directory) == {"foreign"}
    wait_for_fault(ground, "no ground node of this fleet")
    wait_until(lambda: ground.send_request("POST", "/v1/stores/adopt").status == 200)
    wait_for_receipt(fleet, "scene")
