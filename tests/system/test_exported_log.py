"""A tenant's cursor in the store's copy of its log, while two ground nodes export it under load."""

import json
import os
import random
import shutil
import signal
import sqlite3
import subprocess
import threading
from collections import Counter
from contextlib import closing, contextmanager

import pytest
from catalog_access import adopt_store, back_up_catalog, back_up_store, restore_catalog, restore_store
from local_fleet import BINARY, TENANT, wait_until
from test_catalog_recovery import remove_database, sqlite_site  # noqa: F401
from test_store_access import USER_ID, grant_access, pytestmark  # noqa: F401
from test_store_identity import adopt_stores
from test_tenant_delivery import TenantFixture


@contextmanager
def follow_log_under_load(site):
    """Yields how often the tenant's runs of `releases list --cursor` have listed each file. They must omit none."""
    directory = site.fleet.directory / "work"
    directory.mkdir()
    os.chown(directory, USER_ID, -1)
    shutil.copy(BINARY, directory)
    site.fleet.directory.chmod(0o755)
    command = [f"./{BINARY.name}", "releases", "list", "--json", "--cursor", "cursor", "--tenant", TENANT]
    counts, exit_codes, stop = Counter(), set(), threading.Event()

    def list_releases(group_id):
        while not stop.is_set():
            result = subprocess.run([*command, "--store", site.stores[0]], cwd=directory, stdout=subprocess.PIPE,
                                    user=USER_ID, group=group_id)
            counts.update(json.loads(line)["file_id"] for line in result.stdout.splitlines())
            exit_codes.add(result.returncode)

    try:
        with site.run_load():
            _, group_id = grant_access(site.fleet, site.stores[0])
            threading.Thread(target=list_releases, args=[group_id]).start()
            wait_until(lambda: counts)
            yield counts
        wait_until(lambda: len(counts) == site.file_count)
    finally:
        stop.set()
    assert exit_codes <= {0, 4}


def test_crashes_of_the_exporters_repeat_and_omit_no_release(sqlite_site):  # noqa: F811
    site, choices = sqlite_site, random.Random(2)
    with follow_log_under_load(site) as counts:
        for _ in range(6):
            for ground in choices.sample(site.grounds, choices.randint(1, 2)):
                ground.stop(signal.SIGKILL)
            site.fleet.start_nodes()
            site.wait_for_receipts()
    assert set(counts.values()) == {1}


@pytest.mark.parametrize("has_backup", [True, False])
def test_restore_or_loss_of_the_catalog_omits_no_release(sqlite_site, has_backup):  # noqa: F811
    site = sqlite_site
    path, backup_path = site.fleet.directory / "catalog.db", site.fleet.directory / "backup"
    with follow_log_under_load(site) as counts:
        with closing(sqlite3.connect(path, timeout=60)) as source, closing(sqlite3.connect(backup_path)) as backup:
            source.backup(backup)
        expected_count = site.file_count + 300
        wait_until(lambda: len(counts) > expected_count)
        site.stop_grounds()
        remove_database(site.fleet)
        if has_backup:
            backup_path.rename(path)
        site.fleet.start_nodes()
        if not has_backup:
            wait_until(site.grounds[0].get_faults)
            adopt_stores(site.grounds[0])


def test_cursor_omits_no_release_after_a_restore_of_the_store_and_the_catalog_reuses_its_epoch(fleet):
    site = TenantFixture(fleet)
    site.send_file("kept")
    site.ground.stop()
    back_up_catalog(fleet)
    back_up_store(fleet)
    site.ground.start()
    for file_id in "lost-0", "lost-1":
        site.send_file(file_id)
    site.ground.stop()
    site.ground.start()  # With SQLite, this epoch has no session, so no node can name it after the restore.
    wait_until(lambda: site.ground.send_request("GET", "/v1/releases").status == 200)
    assert len(site.run_releases("list", "--cursor", "cursor")) == 3
    site.ground.stop()
    restore_store(fleet)
    restore_catalog(fleet)
    adopt_store(fleet)
    for file_id in "new-0", "new-1", "new-2":
        site.send_file(file_id)
    assert set(site.run_releases("list", "--cursor", "cursor")) >= {"new-0", "new-1", "new-2"}
