"""`rsync -a --delete` restores a store of an earlier release in place after its migration."""

import subprocess

import pytest
from legacy_site import create_site
from local_fleet import TENANT
from unix_users import SERVICE_ID, needs_other_users, use_service_account

RSYNC_COMMAND = ["rsync", "-aH", "--delete"]


@pytest.mark.parametrize("keeps_catalog", [False, True])
def test_restore_of_a_backup_from_before_the_migration_gives_no_receipt_for_an_absent_file(keeps_catalog):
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
        if keeps_catalog:
            result = site.run_command("store", "adopt", "--socket", site.ground.socket_path, exit_code=2)
            assert "into an empty catalog" in result.stderr
            assert site.get_state("scene") != "acknowledged"
        site.ground.stop()
        for path in site.directory.glob("catalog-*"):
            path.unlink()
        site.ground.start()
        site.adopt_stores()
        site.wait_for_fault(f"{TENANT}/scene", "publication")
        assert site.get_state("scene") != "acknowledged"


@needs_other_users
def test_migration_by_root_leaves_the_store_and_the_catalog_to_the_user_of_the_node():
    """Only its owner can update the modification time by which a restore is recognized."""
    with create_site("1357db8") as site:
        site.release_files("scene")
        site.stop_nodes()
        use_service_account(site.fleet)
        site.command_prefix = ["sh", "-c", 'umask 077; exec "$@"', "sh"]
        site.migrate_stores()
        assert site.fleet.get_catalog_path().stat().st_mode & 0o777 == 0o660
        paths = [*site.state_directory.rglob("*"), *site.directory.glob("catalog-*")]
        assert [path for path in paths if path.stat().st_uid != SERVICE_ID] == []
        site.upgrade_nodes()
        site.release_files("new")
        assert site.list_ids() == ["new", "scene"]
