"""Stores are added, retired and lost while a fleet runs, and a rebuild still has every release."""

import json
import os
import shutil
import signal
import subprocess

import pytest
from local_fleet import BINARY, TENANT, LocalFleet, run_crossflow, wait_until
from minio_server import BUCKET
from test_bucket_restore import list_keys, minio
from test_catalog_recovery import Site
from test_store_access import USER_ID, grant_access
from test_store_access import pytestmark as needs_root
from test_store_identity import (copy_store, list_released_ids, remove_catalog, run_store_command, send_file,
                                 wait_for_fault, wait_for_link, wait_for_receipt)
from test_store_restore import assert_unresolved

__all__ = ["minio"]


def get_states(ground):
    return [store["state"] for store in ground.send_request("GET", "/v1/stores").json["stores"]]


def run_releases(fleet, store, *arguments, **options):
    return run_crossflow("releases", *arguments, "--store", store, cwd=fleet.directory, **options)


def list_file_ids(fleet, store):
    lines = run_releases(fleet, store, "list", "--json").stdout.splitlines()
    return sorted(json.loads(line)["file_id"] for line in lines)


def verify_releases(fleet, store, exit_code=0):
    """Returns the IDs of the files that fail, without those that were taken."""
    arguments = "verify", "--ca", "keys/ca.crt", "--skip-removed", "--json"
    output = run_releases(fleet, store, *arguments, exit_code=exit_code)
    return {result["file_id"] for result in map(json.loads, output.stdout.splitlines()) if not result["verified"]}


def list_lost_ids(ground):
    return {line.removeprefix(f"{TENANT}/") for line in run_store_command(ground, "lost").stdout.splitlines()}


def rebuild_catalog(fleet):
    """Returns the warnings of the adoption."""
    ground = fleet.nodes["ground"]
    if ground.process:
        ground.stop()
    remove_catalog(fleet)
    ground.start()
    wait_for_link(ground)
    return run_store_command(ground, "adopt").stderr


def start_chain(fleet: LocalFleet, *file_ids):
    fleet.catalog = "sqlite"
    fleet.add_chain()
    fleet.start_nodes()
    for file_id in file_ids:
        send_file(fleet, file_id, "--wait")
    return fleet.nodes["ground"]


def add_directory(fleet, ground, name):
    (fleet.directory / name).mkdir()
    run_store_command(ground, "add", name, cwd=fleet.directory)
    return fleet.directory / name


def test_stores_are_added_and_retired_under_load(fleet):
    site = Site(fleet, None)
    with site.run_load():
        added = add_directory(fleet, site.grounds[0], "added")
        site.stores = [*site.stores, added]
        wait_until(lambda: len(list(added.glob(".crossflow/journal/*"))) >= 2)  # Both nodes use it.
        for index, ground in enumerate(site.grounds):
            wait_until(lambda: '"retired"' in ground.send_request("POST", f"/v1/stores/retire?index={index}").text,
                       interval_s=0.5)
            with site.tenant_lock:
                shutil.rmtree(site.stores[index])
            site.wait_for_receipts()
        site.stop_grounds()
        fleet.start_nodes()
        site.wait_for_receipts()
        for ground in site.grounds:
            assert get_states(ground) == ["retired", "retired", "active"] and ground.get_faults() == {}
    assert len(list_file_ids(fleet, added)) == site.file_count
    assert verify_releases(fleet, added) == set()


def test_store_retires_only_once_it_is_empty_and_a_rebuild_does_not_need_it(fleet):
    ground = start_chain(fleet, "first", "second")
    assert "store add" in run_store_command(ground, "retire", "0", exit_code=6).stderr
    added = add_directory(fleet, ground, "added")
    assert "works" in run_store_command(ground, "retire", "0", "--lost", exit_code=6).stderr
    assert f"holds 2 files of {TENANT}" in run_store_command(ground, "retire", "0", exit_code=4).stderr
    run_store_command(ground, "add", fleet.store_directory)
    assert get_states(ground) == ["active", "active"]
    run_store_command(ground, "retire", "0", exit_code=4)
    for index in range(8):
        send_file(fleet, str(index), "--wait")
    assert len(list_released_ids(added)) == 8
    shutil.rmtree(fleet.store_directory / TENANT)
    assert run_store_command(ground, "retire", "0").stdout == "Store 0 is retired\n"
    fleet.store_directory.rename(fleet.directory / "removed")

    # Only store.locations leads to the stores then.
    ground.settings["store"]["locations"].append(added)
    assert rebuild_catalog(fleet) == ""
    assert get_states(ground) == ["retired", "active"]
    send_file(fleet, "first", "--wait")
    assert len(list_released_ids(added)) == 8 and len(list_file_ids(fleet, added)) == 10


def test_store_does_not_retire_with_files_behind_a_symbolic_link(fleet):
    (fleet.store_directory / ".linked").mkdir(parents=True)
    (fleet.store_directory / TENANT).symlink_to(".linked")
    ground = start_chain(fleet, "first")
    add_directory(fleet, ground, "added")
    assert f"holds 1 files of {TENANT}" in run_store_command(ground, "retire", "0", exit_code=4).stderr
    shutil.rmtree(fleet.store_directory / TENANT / "first")
    assert run_store_command(ground, "retire", "0").stdout == "Store 0 is retired\n"


def test_store_does_not_retire_with_files_of_a_tenant_that_the_catalog_omits(fleet):
    ground = start_chain(fleet, "first")
    ground.stop()
    for path in fleet.store_directory.glob(".crossflow/journal/*/*"):
        if b"first" in path.read_bytes():
            path.write_text("damage")
    assert f"omits {TENANT}/first" in rebuild_catalog(fleet)
    add_directory(fleet, ground, "added")
    assert f"holds 1 files of {TENANT}" in run_store_command(ground, "retire", "0", exit_code=4).stderr


def test_rebuild_finds_an_added_store(fleet):
    ground = start_chain(fleet, "first")
    added = add_directory(fleet, ground, "added")
    file_ids = ["first"]
    while not list_released_ids(added):
        file_ids.append(send_file(fleet, f"later-{len(file_ids):02}", "--wait")["file_id"])
    rebuild_catalog(fleet)
    assert list_file_ids(fleet, fleet.store_directory) == file_ids


def test_unusable_location_is_not_added(fleet):
    ground = start_chain(fleet, "first")
    (fleet.store_directory / "inner").mkdir()
    copy_store(fleet.store_directory, fleet.directory / "copy")
    (fleet.directory / "alias").symlink_to(fleet.store_directory)
    for location, text in [("absent", "does not exist"), ("store/inner", "overlaps"), ("copy", "already holds"),
                           ("alias", "already holds"), ("ftp://host/path", "must be a directory or s3://")]:
        response = ground.send_request("POST", "/v1/stores?location=" + (location if "://" in location
                                                                         else f"{fleet.directory}/{location}"))
        assert text in response.text
    assert get_states(ground) == ["active"]


def test_bucket_is_retired_for_a_directory(fleet, minio):
    fleet.start_nodes()
    ground = fleet.nodes["ground"]
    send_file(fleet, "first", "--wait")
    added = add_directory(fleet, ground, "added")
    [release_key] = list_keys(minio, "objects")
    for name in "first.w1-1", "unknown.w1-2":  # As after interrupted releases whose claims the catalog has lost.
        minio.send_request(f"{BUCKET}/.crossflow/objects/{TENANT}/{name}", "--request", "PUT", "--data", "orphan")
    assert len(list_keys(minio, "objects")) == 3
    assert "holds 1 files" in run_store_command(ground, "retire", "0", exit_code=4).stderr
    minio.send_request(f"{BUCKET}/{release_key}", "--request", "DELETE")
    run_store_command(ground, "retire", "0")
    run_store_command(ground, "add", f"s3://{BUCKET}-2", exit_code=1)
    send_file(fleet, "second", "--wait")
    assert list_released_ids(added) == {"second"}


def test_lost_store_is_given_up_with_a_list_of_its_files(fleet):
    ground = start_chain(fleet, "delivered")
    (fleet.directory / "inbox").mkdir()
    run_releases(fleet, "store", "deliver", "--tenant", TENANT, "--to", "inbox", "--remove-after", "0s")
    for file_id in "resent", "taken", "gone":
        send_file(fleet, file_id, "--wait")
    added = add_directory(fleet, ground, "added")
    ground.stop(signal.SIGKILL)
    shutil.rmtree(fleet.store_directory)
    ground.start()
    send_file(fleet, "later", "--wait")
    run_store_command(ground, "retire", "0", "--lost")
    assert ground.get_faults() == {}
    assert list_lost_ids(ground) == verify_releases(fleet, added, exit_code=1) == {"resent", "taken", "gone"}

    send_file(fleet, "delivered", "--wait")
    assert_unresolved(fleet, "resent")
    run_store_command(ground, "resolve", "--as", "lost", f"{TENANT}/resent")
    run_store_command(ground, "resolve", "--as", "published", f"{TENANT}/taken")
    wait_for_receipt(fleet, "resent")
    assert list_released_ids(added) == {"later", "resent"}
    assert list_lost_ids(ground) == verify_releases(fleet, added, exit_code=1) == {"gone"}
    ground.settings["store"]["locations"].append(added)
    rebuild_catalog(fleet)
    assert "gone" in list_lost_ids(ground)


def test_store_that_another_node_uses_cannot_be_given_up(fleet):
    site = Site(fleet, None)
    site.grounds[1].settings["store"]["locations"] = [site.stores[0], fleet.directory / "unmounted"]
    site.grounds[0].start()
    wait_until(lambda: all((store / ".crossflow/catalog").exists() for store in site.stores))
    with site.run_load():
        assert "another running" in run_store_command(site.grounds[1], "retire", "1", "--lost", exit_code=6).stderr


def test_node_that_lacks_the_same_old_entry_does_not_prevent_an_adoption(fleet):
    ground = start_chain(fleet, "first")
    [entry] = fleet.store_directory.glob(".crossflow/journal/*/2")
    for file_id in "second", "third":
        ground.stop()
        ground.start()
        send_file(fleet, file_id, "--wait")
    entry.unlink()
    fleet.add_node("ground-2", "ground").start()
    send_file(fleet, "first")
    wait_until(lambda: any("has no intact" in event["error"] for event in ground.read_log_events("store_errors")))
    assert "Adopted" in run_store_command(ground, "adopt").stdout
    wait_for_receipt(fleet, "first")


def test_adoption_records_the_files_that_a_restore_has_lost(fleet):
    ground = start_chain(fleet, "kept", "taken")
    wait_until(lambda: not list(fleet.store_directory.glob(".crossflow/publishing/*/*")))  # It has journaled both.
    shutil.rmtree(fleet.store_directory / TENANT / "taken")
    backup = copy_store(fleet.store_directory, fleet.directory / "backup")
    send_file(fleet, "lost", "--wait")
    ground.stop()
    shutil.rmtree(fleet.store_directory)
    backup.rename(fleet.store_directory)
    ground.start()
    wait_for_fault(ground, "store adopt")
    wait_for_link(ground)
    assert "1 releases are lost" in run_store_command(ground, "adopt").stdout
    assert list_lost_ids(ground) == verify_releases(fleet, "store", exit_code=1) == {"lost"}
    fetch = "releases", "fetch", "--ca", "keys/ca.crt", "--output", "copies", "--socket", ground.socket_path
    assert "has lost the file" in run_crossflow(*fetch, cwd=fleet.directory, exit_code=1).stdout
    rebuild_catalog(fleet)
    assert list_lost_ids(ground) == {"lost"} and list_file_ids(fleet, "store") == ["kept", "lost", "taken"]


@pytest.mark.parametrize("damaged_area", ["journal", "archives"])
def test_rebuild_needs_only_the_entries_or_the_archive_of_a_session(fleet, damaged_area):
    ground = start_chain(fleet, "scene")
    ground.stop()
    ground.start()
    wait_until(lambda: list(fleet.store_directory.glob(".crossflow/archives/[!.]*")))
    ground.stop()
    for path in (fleet.store_directory / ".crossflow" / damaged_area).rglob("*"):
        if path.is_file():
            path.write_bytes(path.read_bytes()[:-1])
    assert rebuild_catalog(fleet) == ""
    assert list_file_ids(fleet, "store") == ["scene"]


def test_rebuild_names_the_damaged_entry_whose_file_it_omits(fleet):
    start_chain(fleet, "scene").stop()
    [entry] = fleet.store_directory.glob(".crossflow/journal/*/2")
    entry.write_bytes(entry.read_bytes()[:-1])
    assert f"{entry} is missing or damaged" in rebuild_catalog(fleet)
    send_file(fleet, "new", "--wait")
    assert "omits the files" in run_releases(fleet, "store", "verify", "--ca", "keys/ca.crt").stderr
    assert str(entry) in rebuild_catalog(fleet)


def test_rebuild_from_a_damaged_journal_reports_the_file_that_it_omits(fleet):
    start_chain(fleet, "scene").stop()
    [entry] = fleet.store_directory.glob(".crossflow/journal/*/2")
    entry.write_bytes(entry.read_bytes()[:-1])
    warnings = rebuild_catalog(fleet)
    assert f"{TENANT}/scene" in warnings + run_store_command(fleet.nodes["ground"], "lost").stdout


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the damaged entry has the release's signature")
def test_rebuild_from_a_damaged_journal_lists_the_file_that_the_store_holds(fleet):
    start_chain(fleet, "scene").stop()
    [entry] = fleet.store_directory.glob(".crossflow/journal/*/2")
    entry.write_bytes(entry.read_bytes()[:-1])
    rebuild_catalog(fleet)
    assert list_file_ids(fleet, "store") == ["scene"]


@needs_root
def test_tenant_that_names_a_retired_store_gets_the_later_releases(fleet):
    ground = start_chain(fleet, "first")
    fleet.directory.chmod(0o755)
    added = add_directory(fleet, ground, "added")
    shutil.copy(BINARY, fleet.directory)
    for store in fleet.store_directory, added:
        _, group_id = grant_access(fleet, store)
    (fleet.directory / "home").mkdir()
    os.chown(fleet.directory / "home", USER_ID, USER_ID)
    listed_ids = []

    def list_releases():
        command = f"../{BINARY.name} releases list --json --store ../store --tenant {TENANT} --cursor cursor"
        output = subprocess.run(command, shell=True, cwd=fleet.directory / "home", stdout=subprocess.PIPE, text=True,
                                user=USER_ID, group=USER_ID, extra_groups=[group_id]).stdout
        listed_ids.extend(json.loads(line)["file_id"] for line in output.splitlines())
        return listed_ids

    wait_until(list_releases)
    shutil.rmtree(fleet.store_directory / TENANT / "first")
    run_store_command(ground, "retire", "0")
    send_file(fleet, "second", "--wait")
    wait_until(lambda: len(list_releases()) > 1, timeout_s=20)
    assert listed_ids == ["first", "second"]
