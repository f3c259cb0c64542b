"""The retention takes no file for removed because its store is unmounted for a moment."""

import os
import subprocess

import pytest
from clock_offset import make_clock_environment
from local_fleet import TENANT
from test_delivery_directory import finish_process, pause_delivery
from test_delivery_recovery import send_to_two_stores


def unmount_after_read(site, store, record_path, command):
    with pause_delivery(site, ["-P", record_path, "-e", "inject=openat:signal=STOP:when=1"], command) as process:
        store.rename(site.directory / "unmounted")
        finish_process(process)
    (site.directory / "unmounted").rename(store)


@pytest.mark.parametrize("is_queued", [False, True])
def test_removal_is_repeated_after_an_unmount_of_the_second_store(fleet, monkeypatch, is_queued):
    site, stores, command = send_to_two_stores(fleet, monkeypatch)
    file_ids = sorted(os.listdir(stores[1] / TENANT))
    subprocess.run(command[:-2], check=True)
    record_path = stores[1] / ".crossflow/ledger" / TENANT / f"{file_ids[0]}.json"
    if is_queued:
        record_path = stores[0] / ".crossflow/delivery-removal-retries" / TENANT
        subprocess.run([*command, *file_ids], check=True)
    unmount_after_read(site, stores[1], record_path, command)
    if is_queued:
        assert sorted(os.listdir(record_path)) == file_ids
    subprocess.run(command, check=True)
    assert os.listdir(stores[1] / TENANT) == []


def test_expiry_keeps_the_record_of_a_file_in_an_unmounted_store(fleet, monkeypatch):
    site, stores, command = send_to_two_stores(fleet, monkeypatch)
    file_id = min(os.listdir(stores[1] / TENANT))
    subprocess.run(command[:-2], check=True)
    for name, value in make_clock_environment("+8d").items():
        monkeypatch.setenv(name, value)
    directory = stores[0] / ".crossflow/deliveries" / TENANT
    unmount_after_read(site, stores[1], directory / f"{file_id}.staging", command[:-2])
    assert (directory / f"{file_id}.finished").exists()
