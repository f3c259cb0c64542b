"""With two copies, the loss of a store costs no file, also together with the catalog."""

import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
import threading
from collections import Counter
from contextlib import nullcontext, suppress
from pathlib import Path

import pytest
from catalog_access import run_sql
from local_fleet import BINARY, TENANT, run_crossflow, wait_until
from minio_server import BUCKET
from postgres_server import PostgresServer
from test_bucket_restore import list_keys, minio
from test_catalog_recovery import Site, make_content
from test_store_access import USER_ID, grant_access
from test_store_access import pytestmark as needs_root
from test_store_changes import (add_directory, list_file_ids, list_lost_ids, run_releases, start_chain,
                                verify_releases)
from test_store_identity import (list_released_ids, remove_catalog, run_store_command, send_file, wait_for_fault,
                                 wait_for_link, wait_for_receipt)

__all__ = ["minio"]


def list_copies(store):
    return sorted(store.glob(f".crossflow/objects/{TENANT}/*"))


def get_degraded_count(ground):
    return ground.send_request("GET", "/v1/stores").json["degraded_files"]


def list_locations(fleet, store):
    lines = run_releases(fleet, store, "list", "--json").stdout.splitlines()
    return [(release["file_id"], Path(release["location"])) for release in map(json.loads, lines)]


def take_files(directory):
    """Returns their contents."""
    paths = [path for path in directory.rglob("*")
             if path.is_file() and "/." not in str(path.relative_to(directory.parent))]
    contents = sorted(path.read_text() for path in paths)
    for path in paths:
        path.unlink()
    return contents


def destroy_store(store):
    """A rename first, because the nodes keep creating files in it."""
    destroyed = store.rename(store.with_name("destroyed"))
    wait_until(lambda: shutil.rmtree(destroyed, ignore_errors=True) or not destroyed.exists())


def start_pair(fleet, *file_ids):
    """Returns the ground node and its two stores. The first one has the files, and the second their copies."""
    ground = start_chain(fleet)
    wait_for_link(ground)
    assert "store add" in run_store_command(ground, "copies", "2", exit_code=6).stderr
    stores = [fleet.store_directory, add_directory(fleet, ground, "added")]
    assert run_store_command(ground, "copies", "2").stdout.startswith("New files of the fleet get 2 copies. The nodes")
    (stores[1] / TENANT).write_text("")  # No file can be published there.
    for file_id in file_ids:
        send_file(fleet, file_id, "--wait")
    (stores[1] / TENANT).unlink()
    return ground, stores


class CopySite(Site):
    """Its tenant reads the files of a lost store where the listing names them, unless it has had them."""

    def take_releases(self):
        super().take_releases()
        if threading.current_thread() is not threading.main_thread():
            return
        locations = list_locations(self.fleet, self.stores[-1])
        assert Counter(file_id for file_id, _ in locations) == Counter(f"file-{n}" for n in range(self.file_count))
        for file_id, path in locations:
            if (number := int(file_id.removeprefix("file-"))) not in self.release_counts:
                assert path.read_bytes() == make_content(number)
                self.release_counts[number] += 1


@pytest.mark.parametrize("database", ["sqlite", "postgres"])
def test_no_promise_breaks_when_stores_are_added_retired_and_destroyed_under_load(fleet, database):
    with PostgresServer() if database == "postgres" else nullcontext() as server:
        site = CopySite(fleet, server and server.uri)
        (first, second), (retired, lost) = site.grounds, site.stores
        fleet.start_nodes()
        wait_until(lambda: first.send_request("POST", "/v1/stores/copies?count=2").status == 200)
        with site.run_load():
            added = [add_directory(fleet, first, name) for name in ("store-2", "store-3")]
            site.stores = [retired, lost, *added]
            site.wait_for_receipts()
            wait_until(lambda: '"retired"' in second.send_request("POST", "/v1/stores/retire?index=0").text,
                       interval_s=0.5)
            with site.tenant_lock:
                site.stores = added
            destroy_store(retired)
            wait_until(lambda: len(list_released_ids(lost)) > 30)
            untaken_ids = list_released_ids(lost)
            destroy_store(lost)
            wait_until(lambda: (get_degraded_count(first) or 0) >= len(untaken_ids))
            run_store_command(first, "retire", "1", "--lost")
            second.stop(signal.SIGKILL)
            second.start()
            site.wait_for_receipts()
        wait_until(lambda: get_degraded_count(first) == 0 and first.get_faults() == {})
        assert list_lost_ids(first) == verify_releases(fleet, added[0]) == set()
        for store in added:
            assert untaken_ids <= {path.name.partition(".")[0] for path in list_copies(store)}


def test_nothing_is_acknowledged_while_only_one_store_works(fleet):
    ground, stores = start_pair(fleet, "first")
    assert "store add" in run_store_command(ground, "retire", "1", exit_code=6).stderr
    stores[1].rename(fleet.directory / "unmounted")
    send_file(fleet, "second")
    wait_until(lambda: "not acknowledged" in ground.get_faults().get("copies", ""))
    wait_until(lambda: "copies: 2; 1 files lack one" in run_store_command(ground, "show").stdout)
    assert re.search(r"degraded_files\S* 1$", ground.send_request("GET", "/metrics").text, re.MULTILINE)
    wait_until(lambda: ground.get_report()["receiver"]["store_errors"] > 3)
    assert list_file_ids(fleet, stores[0]) == ["first"] and list_released_ids(stores[0]) == {"first"}
    (fleet.directory / "unmounted").rename(stores[1])
    wait_for_receipt(fleet, "second")
    assert len(list_copies(stores[0]) + list_copies(stores[1])) >= 2
    wait_until(lambda: ground.get_faults() == {} and get_degraded_count(ground) == 0)


def test_node_without_its_catalog_reports_no_count_of_degraded_files(fleet):
    ground, _ = start_pair(fleet, "scene")
    wait_until(lambda: get_degraded_count(ground) == 0)
    remove_catalog(fleet)
    wait_until(lambda: "copies: 2; an unknown number of files" in run_store_command(ground, "show").stdout)
    ground.stop()
    ground.start()
    assert ground.send_request("GET", "/v1/stores").json["copies"] is get_degraded_count(ground) is None
    assert "copies" not in run_store_command(ground, "show").stdout


def test_store_that_hangs_delays_no_file_beside_two_others(fleet):
    ground, stores = start_pair(fleet)
    third = add_directory(fleet, ground, "third")
    source = fleet.nodes["source"]
    fifo = third / ".crossflow/format"  # Each new session reads it.
    fifo.rename(fifo.with_name("saved-format"))
    os.mkfifo(fifo)
    try:
        for number in range(30):
            content = os.urandom(20 << 20 if number % 10 == 0 else 100)
            assert source.send_request("POST", f"/v1/transfers?tenant={TENANT}&file_id={number}", content).status == 201
        wait_until(lambda: source.get_report()["sender"]["acknowledged_files"] == 30)
    finally:
        with open(fifo, "r+b", buffering=0):
            fifo.with_name("saved-format").rename(fifo)
    copied_ids = {path.name.partition(".")[0] for store in stores for path in list_copies(store)}
    assert copied_ids == set(map(str, range(30)))


def test_operator_is_warned_of_two_stores_on_one_volume(fleet):
    ground, _ = start_pair(fleet)
    for arguments in ["copies", "2"], ["show"]:
        assert "stores 0 and 1 share a volume" in run_store_command(ground, *arguments).stderr
    run_store_command(ground, "copies", "1")
    assert run_store_command(ground, "show").stderr == ""


def test_operator_is_warned_of_two_stores_in_one_bucket(fleet, minio):
    ground = fleet.nodes["ground"]
    ground.settings["store"]["locations"] = [f"s3://{BUCKET}/first"]
    fleet.start_nodes()
    add_directory(fleet, ground, "added")
    assert run_store_command(ground, "copies", "2").stderr == ""
    run_store_command(ground, "add", f"s3://{BUCKET}/second")
    wait_until(lambda: "stores 0 and 2 share a bucket" in run_store_command(ground, "show").stderr)


def test_copy_avoids_the_volume_of_its_file(fleet):
    ground, stores = start_pair(fleet)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        run_store_command(ground, "add", directory)
        for number in range(40):
            send_file(fleet, str(number), "--wait")
        ground.stop()
    file_ids = list_released_ids(stores[0]) | list_released_ids(stores[1])
    assert not file_ids & {path.name.partition(".")[0] for store in stores for path in list_copies(store)}


def test_copy_leaves_the_volume_of_its_file_once_another_has_a_store(fleet):
    ground, stores = start_pair(fleet, "scene")
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        run_store_command(ground, "add", directory)

        def has_moved_copy():
            run_sql(fleet, "UPDATE copies SET due_time = 0 WHERE due_time IS NOT NULL")
            return list_copies(Path(directory)) and not any(map(list_copies, stores))

        wait_until(has_moved_copy, interval_s=0.5)
        ground.stop()


def test_damaged_file_leaves_the_directory_of_its_tenant(fleet):
    _, stores = start_pair(fleet, "scene")
    [(_, original)] = list_locations(fleet, stores[1])
    original.write_bytes(b"Scene")
    run_releases(fleet, stores[1], "verify", "--ca", "keys/ca.crt")
    wait_until(lambda: list_locations(fleet, stores[1]) != [("scene", original)])
    assert not original.exists() or original.read_bytes() == b"scene"
    [quarantined] = fleet.directory.glob(f"*/.crossflow/damaged/{TENANT}/scene.*/*")
    assert quarantined.read_bytes() == b"Scene"


def test_lost_store_that_returns_is_not_used(fleet):
    ground, stores = start_pair(fleet, "scene")
    third = add_directory(fleet, ground, "third")
    stores[0].rename(fleet.directory / "unmounted")
    run_store_command(ground, "retire", "0", "--lost")
    (fleet.directory / "unmounted").rename(stores[0])
    old_copies = list_copies(stores[0])
    assert "already holds" in run_store_command(ground, "add", str(stores[0]), exit_code=6).stderr
    ground.stop()
    ground.start()
    for file_id in "scene", "later":
        send_file(fleet, file_id, "--wait")
    wait_until(lambda: all(list(store.glob(f".crossflow/objects/{TENANT}/scene.*")) for store in (stores[1], third)))
    assert list_released_ids(stores[0]) == {"scene"} and list_copies(stores[0]) == old_copies
    assert list_released_ids(stores[1]) | list_released_ids(third) == {"later"}
    assert list_file_ids(fleet, third) == ["later", "scene"] and verify_releases(fleet, third) == set()


def test_count_of_a_tenant_overrides_that_of_the_fleet(fleet):
    ground, stores = start_pair(fleet)
    for arguments in ["3"], ["0"], ["default"], ["2", "--tenant", "a/b"]:
        run_store_command(ground, "copies", *arguments, exit_code=2)
    run_store_command(ground, "copies", "1", "--tenant", TENANT)
    assert f"copies: 2, 1 for {TENANT};" in run_store_command(ground, "show").stdout
    send_file(fleet, "single", "--wait")
    assert list_copies(stores[0]) + list_copies(stores[1]) == []
    run_store_command(ground, "copies", "default", "--tenant", TENANT)  # The nodes then copy "single" too.
    send_file(fleet, "double", "--wait")
    assert [path.name.partition(".")[0] for store in stores for path in list_copies(store)].count("double") == 1


@pytest.mark.parametrize("fault", ["damaged", "down", "lost"])
def test_readers_use_the_copy_and_a_delivery_removes_both(fleet, fault):
    ground, stores = start_pair(fleet, "scene")
    [(_, original)] = list_locations(fleet, stores[1])
    content = original.read_bytes()
    if fault == "damaged":
        original.write_bytes(bytes(len(content)))
    else:
        stores[0].rename(fleet.directory / "unmounted")
    if fault == "lost":
        run_store_command(ground, "retire", "0", "--lost")
    for index, source in enumerate([["--store", stores[1]], ["--socket", ground.socket_path]]):
        output = run_crossflow("releases", "fetch", "--ca", "keys/ca.crt", "--output", str(index), *source,
                               cwd=fleet.directory)
        assert ("using its copy" in output.stderr) == (fault != "lost")
        assert (fleet.directory / str(index) / TENANT / "scene" / original.name).read_bytes() == content
    (fleet.directory / "inbox").mkdir()
    run_releases(fleet, stores[1], "deliver", "--tenant", TENANT, "--to", "inbox")
    assert take_files(fleet.directory / "inbox") == ["scene"]
    if fault == "down":
        (fleet.directory / "unmounted").rename(stores[0])
    assert len(list_copies(stores[1])) == 1
    run_releases(fleet, stores[1], "deliver", "--tenant", TENANT, "--to", "inbox", "--remove-after", "0s")
    wait_until(lambda: not original.exists() and not list_copies(stores[1]))
    assert list_lost_ids(ground) == set()


@pytest.mark.parametrize("database", ["sqlite", "postgres"])
def test_earlier_files_get_their_copies_and_a_reader_has_a_damaged_one_replaced(fleet, database):
    with PostgresServer() if database == "postgres" else nullcontext() as server:
        site = Site(fleet, server and server.uri)
        ground = site.grounds[0]
        fleet.start_nodes()
        for file_id in "kept", "taken":
            send_file(fleet, file_id, "--wait")
        locations = dict(list_locations(fleet, site.stores[0]))
        shutil.rmtree(locations["taken"].parent)
        assert "earlier files" in run_store_command(ground, "copies", "2").stdout

        def read_copies():
            with suppress(FileNotFoundError):
                return [path.read_bytes() for store in site.stores for path in list_copies(store)]

        def verify_file():
            arguments = "verify", "--ca", "keys/ca.crt", "--tenant", TENANT, "kept"
            return run_releases(fleet, site.stores[0], *arguments).stderr

        wait_until(lambda: read_copies() == [b"kept"] and get_degraded_count(ground) == 0)
        wait_until(lambda: "copies" in ground.send_request("GET", "/v1/releases").text)
        [copy] = [path for store in site.stores for path in list_copies(store)]
        kept, taken = ground.send_request("GET", "/v1/releases").json["releases"]
        assert [Path(entry["store"], entry["path"]) for entry in kept["copies"]] == [copy] and "copies" not in taken
        copy.write_bytes(b"kepT")
        assert "warning: the copy" in verify_file()
        wait_until(lambda: read_copies() == [b"kept"] and verify_file() == "")
        locations["kept"].write_bytes(b"Kept")
        assert "using its copy" in verify_file()
        wait_until(lambda: read_copies() == [b"kept"] * 2 and verify_file() == "")
        assert dict(list_locations(fleet, site.stores[0]))["kept"].read_bytes() == b"kept"
        assert list_lost_ids(ground) == set()


def test_catalog_is_rebuilt_from_the_store_that_survives(fleet):
    ground, stores = start_pair(fleet, "delivered")
    (fleet.directory / "inbox").mkdir()
    deliver = "deliver", "--tenant", TENANT, "--to", "inbox"
    run_releases(fleet, stores[1], *deliver)
    wait_until(lambda: all(list(store.glob(".crossflow/backups/changes/*/[!.]*")) for store in stores))
    send_file(fleet, "waiting", "--wait")
    ground.stop(signal.SIGKILL)
    remove_catalog(fleet)
    destroy_store(stores[0])
    take_files(fleet.directory / "inbox")
    ground.settings["store"]["locations"].append(stores[1])
    ground.start()
    wait_for_link(ground)
    run_store_command(ground, "adopt", "--lost", "0")
    assert list_file_ids(fleet, stores[1]) == ["delivered", "waiting"] and verify_releases(fleet, stores[1]) == set()
    run_releases(fleet, stores[1], *deliver)
    assert take_files(fleet.directory / "inbox") == ["waiting"]
    wait_for_fault(ground, "not acknowledged")
    third = add_directory(fleet, ground, "third")
    wait_until(lambda: len(list_copies(third)) == 2 and get_degraded_count(ground) == 0)
    send_file(fleet, "delivered", "--wait")
    assert list_lost_ids(ground) == set() and "delivered" not in list_released_ids(third) | list_released_ids(stores[1])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the backup is repeated only after 5 to 10 minutes")
def test_backup_reaches_a_second_store_once_that_returns(fleet):
    ground, stores = start_pair(fleet, "first")
    (fleet.directory / "inbox").mkdir()
    deliver = "deliver", "--tenant", TENANT, "--to", "inbox"

    def list_backups(store):
        return sorted(int(path.name) for path in store.glob(".crossflow/backups/changes/*/[!.]*"))

    run_releases(fleet, stores[0], *deliver)
    send_file(fleet, "second", "--wait")
    wait_until(lambda: list_backups(stores[0]) == list_backups(stores[1]) != [])
    stores[1].rename(fleet.directory / "unmounted")
    run_releases(fleet, stores[0], *deliver)
    ground.stop()  # It makes a last backup.
    (fleet.directory / "unmounted").rename(stores[1])
    ground.start()
    send_file(fleet, "second", "--wait")
    ground.stop()
    assert list_backups(stores[0])[-1] in list_backups(stores[1])


def test_large_file_has_a_copy_in_a_bucket_and_is_repaired_from_it(fleet, minio):
    fleet.start_nodes()
    ground = fleet.nodes["ground"]
    send_file(fleet, "single", "--wait")
    added = add_directory(fleet, ground, "added")
    run_store_command(ground, "copies", "2", "--tenant", TENANT)
    path = fleet.directory / "large"
    path.write_bytes(os.urandom(20 << 20))
    file_ids = []
    while not list_released_ids(added) or not any(copy.name.startswith("large") for copy in list_copies(added)):
        file_ids.append(f"large-{len(file_ids)}")
        run_crossflow("send", path, "--tenant", TENANT, "--file-id", file_ids[-1], "--wait", "--socket",
                      fleet.nodes["source"].socket_path)
    assert len(list_keys(minio, "objects")) == 1 + len(file_ids)
    destroy_store(added)
    third = add_directory(fleet, ground, "third")
    run_store_command(ground, "retire", "1", "--lost")
    wait_until(lambda: len(list_copies(third)) == 1 + len(file_ids) and get_degraded_count(ground) == 0)
    assert [copy.read_bytes() for copy in list_copies(third)] == [path.read_bytes()] * len(file_ids) + [b"single"]
    run_releases(fleet, third, "verify", "--ca", "keys/ca.crt", env=os.environ | minio.client_environment)
    assert list_lost_ids(ground) == set()


@needs_root
@pytest.mark.parametrize("loss", ["retired", "replaced"])
def test_tenant_fetches_the_files_of_a_lost_store_from_its_private_copies(fleet, loss):
    ground, stores = start_pair(fleet)
    lost_index = 0 if loss == "retired" else 1  # The other store has the tenant's log.
    lost, stores[1] = stores[lost_index], stores[1 - lost_index]
    (stores[1] / TENANT).write_text("")
    send_file(fleet, "scene", "--wait")
    (stores[1] / TENANT).unlink()
    source = fleet.nodes["source"]
    filler_count = 128 if loss == "replaced" else 0  # A new epoch alone exports only the log's last page again.
    for number in range(filler_count):
        assert source.send_request("POST", f"/v1/transfers?tenant={TENANT}&file_id={number}", b"filler").status == 201
    wait_until(lambda: source.get_report()["sender"]["acknowledged_files"] == 1 + filler_count)
    fleet.directory.chmod(0o755)
    shutil.copy(BINARY, fleet.directory)
    shutil.copy(fleet.directory / "keys/ca.crt", fleet.directory)
    _, group_id = grant_access(fleet, stores[1])
    (fleet.directory / "home").mkdir()
    os.chown(fleet.directory / "home", USER_ID, USER_ID)

    def run_as_user(command, *group_ids):
        return subprocess.run(command, shell=True, cwd=fleet.directory / "home", capture_output=True, user=USER_ID,
                              group=USER_ID, extra_groups=group_ids).returncode

    if loss == "replaced":
        wait_until(lambda: (stores[1] / ".crossflow/log" / TENANT / "head").exists())
    destroy_store(lost)
    if loss == "replaced":
        lost.mkdir()
        run_store_command(ground, "adopt", "--create")
        grant_access(fleet, lost)
    else:
        run_store_command(ground, "retire", "0", "--lost")
    store = stores[1].relative_to(fleet.directory)
    command = f"../{BINARY.name} releases fetch --store ../{store} --tenant {TENANT} --ca ../ca.crt --output . scene"
    wait_until(lambda: run_as_user(command, group_id) == 0, interval_s=0.2)
    assert take_files(fleet.directory / "home") == ["scene"]
    [copy] = [path for path in list_copies(stores[1]) if path.name.startswith("scene")]
    assert run_as_user(f"cat {copy}") != 0 and run_as_user(f"rm -f {copy}", group_id) != 0
    assert copy.parent.stat().st_mode & 0o007 == 0
