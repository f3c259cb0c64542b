"""`rsync -a --delete` restores a store of the previous release in place after its upgrade."""

import subprocess

from local_fleet import PREVIOUS_BINARY, TENANT, LocalFleet, run_crossflow, wait_until
from test_store_identity import send_file
from test_store_restore import assert_unresolved, needs_previous_release
from unix_users import SERVICE_ID, needs_other_users

RSYNC_COMMAND = ["rsync", "-aH", "--delete"]


def release_with_previous_version(fleet: LocalFleet) -> None:
    """Leaves the ground node stopped."""
    fleet.add_chain()
    ground = fleet.nodes["ground"]
    ground.binary = PREVIOUS_BINARY
    fleet.start_nodes()
    send_file(fleet, "scene", "--wait")
    ground.stop()
    ground.binary = None


@needs_previous_release
def test_restore_of_a_backup_without_an_origin_gives_no_receipt_for_an_absent_file(fleet: LocalFleet) -> None:
    release_with_previous_version(fleet)
    backup, ground = fleet.directory / "backup", fleet.nodes["ground"]
    subprocess.run([*RSYNC_COMMAND, f"--exclude=/{TENANT}/scene", f"{fleet.store_directory}/", backup], check=True)
    ground.start()
    # rsync compares whole seconds. The second update of `origin` shows that the check before it has ended.
    origin_path = fleet.store_directory / ".crossflow/origin"
    previous_time = (backup / ".crossflow/format").stat().st_mtime
    for _ in range(2):
        wait_until(lambda: origin_path.exists() and origin_path.stat().st_mtime > previous_time + 1)
        previous_time = origin_path.stat().st_mtime
    ground.stop()
    subprocess.run([*RSYNC_COMMAND, f"{backup}/", fleet.store_directory], check=True)
    ground.start()
    assert_unresolved(fleet, "scene")


@needs_previous_release
@needs_other_users
def test_origin_that_root_creates_belongs_to_the_owner_of_the_store(fleet: LocalFleet) -> None:
    """Only its owner can update the modification time by which a restore is recognized."""
    release_with_previous_version(fleet)
    subprocess.run(["chown", "-R", str(SERVICE_ID), fleet.store_directory], check=True)
    run_crossflow("usage", "--store", fleet.store_directory)
    assert (fleet.store_directory / ".crossflow/origin").stat().st_uid == SERVICE_ID
