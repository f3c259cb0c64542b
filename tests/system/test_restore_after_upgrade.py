"""`rsync -a --delete` restores a store of an earlier release in place after its migration."""

import subprocess

from legacy_site import create_site
from local_fleet import TENANT
from unix_users import SERVICE_ID, needs_other_users

RSYNC_COMMAND = ["rsync", "-aH", "--delete"]


def test_restore_of_a_backup_from_before_the_migration_gives_no_receipt_for_an_absent_file():
    with create_site("1357db8") as site:
        site.release_files("scene")
        site.stop_nodes()
        store, backup = site.fleet.store_directory, site.directory / "backup"
        subprocess.run([*RSYNC_COMMAND, f"--exclude=/{TENANT}/scene", f"{store}/", backup], check=True)
        site.upgrade_nodes()
        site.stop_nodes()
        subprocess.run([*RSYNC_COMMAND, f"{backup}/", store], check=True)
        site.start_upgraded_nodes()
        site.send_file("scene")
        site.wait_for_fault("format 2")
        site.ground.stop()
        for path in site.directory.glob("catalog-*"):
            path.unlink()
        site.ground.start()
        site.adopt_stores()
        site.wait_for_fault(f"{TENANT}/scene", "publication")
        assert site.get_state("scene") != "acknowledged"


@needs_other_users
def test_directories_that_root_creates_belong_to_the_owner_of_the_store():
    with create_site("1357db8") as site:
        site.release_files("scene")
        site.stop_nodes()
        subprocess.run(["chown", "-R", str(SERVICE_ID), site.fleet.store_directory], check=True)
        site.migrate_stores()
        assert {path.stat().st_uid for path in site.state_directory.rglob("*") if path.is_dir()} == {SERVICE_ID}
