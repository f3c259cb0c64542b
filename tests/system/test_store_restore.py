"""Directory stores that an operator copies, restores, clears or confuses with another fleet's."""

import os
import shutil
import subprocess
import time

import pytest
from local_fleet import PREVIOUS_BINARY, TENANT, LocalFleet, create_fleet, link_nodes, run_crossflow, wait_until
from test_store_identity import (adopt_stores, list_released_ids, replace_store_with_copy, send_file, wait_for_fault,
                                 wait_for_receipt)
from unix_users import can_run

needs_previous_release = pytest.mark.skipif(not PREVIOUS_BINARY.exists(), reason="run scripts/build-released.sh")


def assert_unresolved(fleet: LocalFleet, file_id: str) -> None:
    """Submits file_id again, and checks that the ground node reports it instead of signing a receipt."""
    source, ground = fleet.nodes["source"], fleet.nodes["ground"]
    send_file(fleet, file_id)
    command = "status", "--json", f"{TENANT}/{file_id}"

    def has_fault() -> bool:
        return any(component.startswith("publication") for component in ground.get_faults())

    wait_until(lambda: has_fault() or '"acknowledged"' in source.run_client(*command).stdout)
    assert has_fault()


def test_descriptor_of_a_staging_directory_does_not_reach_the_release(fleet: LocalFleet) -> None:
    source = fleet.add_chain()
    fleet.start_nodes()
    tenant_path = fleet.store_directory / TENANT
    tenant_path.touch()  # Keeps the file in the staging area.
    [transfer] = source.send_files("--file-id", "scene", "-", input="x" * 9_000_000)
    wait_until(lambda: list(fleet.store_directory.glob(".crossflow/staging/*/*/content")))
    [staging_path] = fleet.store_directory.glob(".crossflow/staging/*/*")
    descriptor = os.open(staging_path, os.O_DIRECTORY)
    try:
        tenant_path.unlink()
        wait_for_receipt(fleet, "scene")
        for name in os.listdir(descriptor):  # As `rm -r` continues after a pause.
            os.unlink(name, dir_fd=descriptor)
    finally:
        os.close(descriptor)
    assert fleet.get_release_path(transfer).stat().st_size == 9_000_000
    assert fleet.get_release_path(transfer).stat().st_nlink == 1


def test_restored_proof_gives_no_receipt_for_an_absent_file(fleet: LocalFleet) -> None:
    source = fleet.add_chain()
    fleet.start_nodes()
    ground = fleet.nodes["ground"]
    file_ids = ["present", "lost", "published"]
    for file_id in file_ids:
        send_file(fleet, file_id, "--wait")
    ground.stop()
    replace_store_with_copy(fleet, *file_ids[1:])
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


@pytest.mark.skipif(not shutil.which("rsync"), reason="needs rsync")
def test_restore_by_rsync_gives_no_receipt_for_an_absent_file(fleet: LocalFleet) -> None:
    fleet.add_chain()
    fleet.start_nodes()
    send_file(fleet, "scene", "--wait")
    wait_until(lambda: not list(fleet.store_directory.glob(".crossflow/publishing/*/*")))  # The journal is complete.
    backup = fleet.directory / "backup"
    command = ["rsync", "-aH", "--delete"]
    result = subprocess.run([*command, f"--exclude=/{TENANT}/scene", f"{fleet.store_directory}/", backup])
    assert result.returncode in (0, 24)  # 24: a file has vanished.
    # rsync compares whole seconds.
    backup_time = (backup / ".crossflow/format").stat().st_mtime
    wait_until(lambda: (fleet.store_directory / ".crossflow/format").stat().st_mtime > backup_time + 1, 30)
    fleet.nodes["ground"].stop()
    subprocess.run([*command, f"{backup}/", fleet.store_directory], check=True)
    fleet.start_nodes()
    assert_unresolved(fleet, "scene")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a restore in place looks like a tenant's removal")
def test_restore_in_place_gives_no_receipt_for_an_absent_file(fleet: LocalFleet) -> None:
    fleet.add_chain()
    fleet.start_nodes()
    ground = fleet.nodes["ground"]
    send_file(fleet, "scene", "--wait")
    ground.stop()
    # All that `rsync --delete --checksum` changes if its backup has the proof of the file without the file.
    shutil.rmtree(fleet.store_directory / TENANT / "scene")
    ground.start()
    assert_unresolved(fleet, "scene")


def test_resolution_continues_after_an_error(fleet: LocalFleet) -> None:
    fleet.add_chain()
    fleet.start_nodes()
    send_file(fleet, "scene", "--wait")
    fleet.nodes["ground"].stop()
    replace_store_with_copy(fleet, "scene")
    fleet.start_nodes()
    assert_unresolved(fleet, "scene")
    command = "store", "resolve", "--socket", fleet.nodes["ground"].socket_path, "--as", "lost"
    result = run_crossflow(*command, f"{TENANT}/absent", f"{TENANT}/scene", exit_code=6)
    assert f"{TENANT}/absent" in result.stderr and f"Resolved {TENANT}/scene" in result.stdout


def test_adopted_restore_in_place_gives_no_receipt_for_an_absent_file(fleet: LocalFleet) -> None:
    fleet.add_chain()
    fleet.start_nodes()
    ground = fleet.nodes["ground"]
    send_file(fleet, "scene", "--wait")
    ground.stop()
    backup_paths = set(fleet.store_directory.glob(".crossflow/**/*"))
    ground.start()
    send_file(fleet, "later", "--wait")
    ground.stop()
    shutil.rmtree(fleet.store_directory / TENANT)
    subprocess.run(["rm", "-rf", *set(fleet.store_directory.glob(".crossflow/**/*")) - backup_paths], check=True)
    ground.start()
    wait_for_fault(ground, "store adopt")
    adopt_stores(ground)
    assert_unresolved(fleet, "scene")


@needs_previous_release
@pytest.mark.parametrize("copy_option", [None, "-a", "-r"])
def test_proof_of_an_earlier_version_counts_only_in_the_original_store(
    fleet: LocalFleet, copy_option: str | None
) -> None:
    fleet.add_chain()
    ground = fleet.nodes["ground"]
    ground.binary = PREVIOUS_BINARY
    fleet.start_nodes()
    send_file(fleet, "scene", "--wait")
    ground.stop()
    shutil.rmtree(fleet.store_directory / TENANT / "scene")
    if copy_option == "-r":
        time.sleep(10.1)  # Without its modification times, a younger copy is not recognized.
    if copy_option:
        original_path = fleet.store_directory.rename(fleet.directory / "original")
        subprocess.run(["cp", copy_option, original_path, fleet.store_directory], check=True)
    ground.binary = None
    ground.start()
    if copy_option:
        assert_unresolved(fleet, "scene")
    else:
        send_file(fleet, "scene", "--wait")


@needs_previous_release
def test_added_ground_node_accepts_the_store_of_an_earlier_version(fleet: LocalFleet) -> None:
    source = fleet.add_chain()
    fleet.nodes["ground"].binary = PREVIOUS_BINARY
    fleet.start_nodes()
    send_file(fleet, "first", "--wait")
    added_source = fleet.add_node("source-2", "satellite", tenants=source.settings["tenants"])
    added_ground = fleet.add_node("ground-2", "ground")
    station = fleet.add_node("station-2", "station")
    link_nodes(added_source, station, 200)
    link_nodes(station, added_ground, 200)
    for node in added_source, station, added_ground:
        node.start()
    added_source.send_files("--file-id", "scene", "-", input="scene")
    wait_until(lambda: "store" in added_ground.get_faults() or "scene" in list_released_ids(fleet.store_directory))
    assert "scene" in list_released_ids(fleet.store_directory)


@pytest.mark.skipif(not shutil.which("mkfs.xfs"), reason="needs xfsprogs")
def test_file_is_released_within_the_quota_project_of_its_tenant(fleet: LocalFleet) -> None:
    fleet.add_chain()
    image = fleet.directory / "image"
    subprocess.run(["mkfs.xfs", "-q", "-d", f"file,name={image},size=300m"], check=True)
    prefix = ["unshare", "--mount", "sh", "-ec", 'mount "$0" "$1"; shift; exec "$@"']
    prefix += [str(image), str(fleet.store_directory)]
    if not can_run([*prefix, "true"]):
        pytest.skip("cannot mount XFS")
    ground = fleet.nodes["ground"]
    ground.command_prefix = prefix
    fleet.start_nodes()
    send_file(fleet, "first", "--wait")
    assert ground.process
    for name in TENANT, f".crossflow/publishing/{TENANT}":
        path = f"/proc/{ground.process.pid}/root{fleet.store_directory}/{name}"
        subprocess.run(["xfs_io", "-c", "chproj 7", "-c", "chattr +P", path], check=True)
    send_file(fleet, "scene", "--wait", "--timeout", "40")
    fleet.nodes["source"].send_files("--wait", "--timeout", "40", "-", input="x" * 9_000_000)


def test_fleet_without_a_store_refuses_that_of_another_fleet(fleet: LocalFleet) -> None:
    """The other fleet's catalog is on the same machine."""
    with create_fleet() as other_fleet:
        other_fleet.catalog = fleet.catalog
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
        wait_for_fault(ground, "another fleet's" if fleet.catalog == "sqlite" else "no ground node of this fleet")
        adopt_stores(ground)
        wait_for_receipt(fleet, "scene")
