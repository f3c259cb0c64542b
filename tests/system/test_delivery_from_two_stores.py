"""A store that fails, hangs or is the wrong one delays only its own files, and loses no removal."""

import json
import os
import shutil
import signal
import subprocess
import threading
import time
from datetime import datetime, timezone

import pytest
import test_tenant_delivery
from local_fleet import BINARY, TENANT, create_fleet, run_crossflow, wait_until
from minio_server import BUCKET
from test_delivery_directory import finish_process, pause_delivery
from test_delivery_safety import list_stored_ids
from test_tenant_delivery import TenantFixture, read_tree

site, proxy = test_tenant_delivery.site, test_tenant_delivery.proxy


class TwoStores(TenantFixture):
    def __init__(self, fleet, monkeypatch):
        monkeypatch.setattr(fleet, "start_nodes", lambda: None)
        super().__init__(fleet)
        self.second_store = fleet.directory / "store-2"
        self.second_store.mkdir()
        self.ground.settings["store"] = {"locations": [fleet.store_directory, self.second_store]}
        type(fleet).start_nodes(fleet)
        self.options = "--store", fleet.store_directory, "--store", self.second_store, "--tenant", TENANT
        self.command = [BINARY, "releases", "deliver", *self.options, "--to", self.inbox]

    def deliver_files(self, *options, exit_code=0):
        return run_crossflow(*self.command[1:], *options, exit_code=exit_code).stdout

    def list_second_ids(self):
        return {path.name for path in self.second_store.glob(f"{TENANT}/*")}


def send_to_both_stores(site, prefix, *options):
    """Returns the IDs of the new files in the first store, and those in the other. Each store gets at least two."""
    file_ids = [], []
    while min(map(len, file_ids)) < 2:
        file_id = f"{prefix}{sum(map(len, file_ids))}"
        site.source.send_files("--wait", "--file-id", file_id, "--name", file_id, *options, "-", input=file_id)
        file_ids[not (site.directory / "store" / TENANT / file_id).exists()].append(file_id)
        assert sum(map(len, file_ids)) < 100
        if sum(map(len, file_ids)) > 20:
            time.sleep(1)  # After one slow write, new files avoid a store for StoreSelector::kLatencyLifetime (20 s).
    return set(file_ids[0]), set(file_ids[1])


@pytest.fixture
def pair(fleet, monkeypatch):
    created = TwoStores(fleet, monkeypatch)
    created.first_ids, created.second_ids = send_to_both_stores(created, "a")
    return created


def unmount_second_store(pair):
    pair.ground.stop()
    return pair.second_store.rename(pair.directory / "unmounted")


@pytest.mark.parametrize("replacement", ["none", "mount point", "first store", "other fleet"])
@pytest.mark.parametrize("is_delivered", [False, True])
def test_failed_store_delays_only_its_own_copies_and_removals(pair, monkeypatch, replacement, is_delivered):
    if is_delivered:
        pair.deliver_files()
    volume = unmount_second_store(pair)
    if replacement == "mount point":
        pair.second_store.mkdir()
    elif replacement == "first store":
        subprocess.run(["cp", "-a", pair.directory / "store", pair.second_store], check=True)
    elif replacement == "other fleet":
        with create_fleet() as other_fleet:
            other = TwoStores(other_fleet, monkeypatch)
            send_to_both_stores(other, "b")
            other.ground.stop()
            subprocess.run(["cp", "-a", other.second_store, pair.second_store], check=True)
        for file_id in pair.second_ids:  # As if that fleet had other contents with these IDs.
            (pair.second_store / TENANT / file_id).mkdir()
            (pair.second_store / TENANT / file_id / file_id).write_text(file_id.upper())
    foreign_ids = pair.list_second_ids()
    pair.deliver_files("--remove-after", "0s", exit_code=1)
    assert set(os.listdir(pair.inbox)) == pair.first_ids | (pair.second_ids if is_delivered else set())
    assert list_stored_ids(pair) == [] and pair.list_second_ids() == foreign_ids
    shutil.rmtree(pair.second_store, ignore_errors=True)
    volume.rename(pair.second_store)
    pair.deliver_files("--remove-after", "0s")
    assert read_tree(pair.inbox) == {file_id: file_id for file_id in pair.first_ids | pair.second_ids}
    assert not pair.list_second_ids()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a current backup passes for its original")
def test_backup_in_place_of_the_second_store_skips_no_removal(pair):
    volume = unmount_second_store(pair)
    subprocess.run(["cp", "-a", volume, pair.second_store], check=True)
    subprocess.run([*pair.command, "--remove-after", "0s"])
    shutil.rmtree(pair.second_store)
    volume.rename(pair.second_store)
    pair.deliver_files("--remove-after", "0s")
    assert not pair.list_second_ids()


@pytest.mark.parametrize("call", ["/stat", "fsync"])
def test_removal_is_repeated_after_an_unmount_that_follows_the_check_of_its_store(pair, call):
    pair.deliver_files()
    pair.ground.stop()
    path = pair.second_store / TENANT / min(pair.second_ids)
    options = ["-P", path if call == "/stat" else path.parent, "-e", f"inject={call}:signal=STOP:when=1"]
    with pause_delivery(pair, options, [*pair.command, "--remove-after", "0s"]) as process:
        volume = pair.second_store.rename(pair.directory / "unmounted")
        finish_process(process)
    volume.rename(pair.second_store)
    pair.deliver_files("--remove-after", "0s")
    assert not pair.list_second_ids() and len(read_tree(pair.inbox)) == len(pair.first_ids | pair.second_ids)


def test_first_run_needs_no_second_store_and_keeps_its_start_time(pair):
    start_time = datetime.now(timezone.utc).isoformat()
    first_ids, second_ids = send_to_both_stores(pair, "b")
    volume = unmount_second_store(pair)
    pair.deliver_files("--since", start_time, exit_code=1)
    assert set(os.listdir(pair.inbox)) == first_ids
    volume.rename(pair.second_store)
    backlog = json.loads(run_crossflow("releases", "backlog", "--json", *pair.options).stdout)
    assert backlog["file_count"] == len(second_ids)
    pair.deliver_files()
    assert set(os.listdir(pair.inbox)) == first_ids | second_ids


def test_replacement_in_a_failed_store_is_no_further_member(fleet, monkeypatch):
    pair = TwoStores(fleet, monkeypatch)
    metadata = "--metadata", "crossflow.product=order", "--metadata", "crossflow.product_file_count=3"
    pair.source.send_files("--wait", "--file-id", "original", "--name", "a", *metadata, "-", input="x")
    send_to_both_stores(pair, "replacement-", *metadata, "--replaces", "original")
    pair.source.send_files("--wait", "--file-id", "other", "--name", "b", *metadata, "-", input="x")
    volume = unmount_second_store(pair)
    assert "completed" not in pair.deliver_files(exit_code=1)
    volume.rename(pair.second_store)
    assert "completed" not in pair.deliver_files() and (pair.inbox / "order/b").exists()


@pytest.mark.parametrize("call", ["fsync", "openat"])
def test_hung_directory_delays_no_file_of_the_first_store(pair, call):
    trace_path = pair.directory / "trace"
    tracer = ["strace", "-fqq", "-o", trace_path, "-P", pair.second_store / TENANT, "-e", f"trace={call}",
              "-e", f"inject={call}:delay_enter=600s"]
    process = subprocess.Popen([*tracer, *pair.command, "--remove-after", "0s", "--follow"], start_new_session=True)
    try:
        wait_until(lambda: trace_path.exists() and trace_path.read_text())
        for index in range(8):
            pair.send_file(str(index))
        wait_until(lambda: list_stored_ids(pair) == [], timeout_s=8)
    finally:
        os.killpg(process.pid, signal.SIGKILL)
        process.wait()


@pytest.mark.parametrize("has_retries", [False, True])
def test_unresponsive_bucket_delays_no_file_of_another_store(fleet, request, monkeypatch, has_retries):
    monkeypatch.setenv("no_proxy", "*")
    monkeypatch.setattr(fleet, "start_nodes", lambda: None)
    site, proxy = map(request.getfixturevalue, ["site", "proxy"])
    stores = [str(fleet.store_directory), f"s3://{BUCKET}/store"]
    site.ground.settings["store"] = {"locations": stores}
    site.ground.environment = proxy.minio.client_environment  # Only the delivery uses the proxy.
    type(fleet).start_nodes(fleet)
    first_ids, second_ids = send_to_both_stores(site, "a")
    command = [BINARY, "releases", "deliver", "--store", stores[0], "--store", stores[1], "--tenant", TENANT]
    if has_retries:
        assert subprocess.run([*command, "--to", site.directory / "missing"]).returncode == 1
    is_waiting, is_responsive = threading.Event(), threading.Event()
    proxy.select_error = lambda request: is_waiting.set() or not is_responsive.wait()
    with subprocess.Popen([*command, "--to", site.inbox, "--follow"]) as process:
        try:
            wait_until(is_waiting.is_set)
            first_ids |= {f"b{index}" for index in range(8)}
            for index in range(8):
                site.send_file(f"b{index}")
            wait_until(lambda: set(os.listdir(site.inbox)) >= set(list_stored_ids(site)), timeout_s=10)
            is_responsive.set()
            wait_until(lambda: set(os.listdir(site.inbox)) >= first_ids | second_ids)
        finally:
            process.kill()
            is_responsive.set()
