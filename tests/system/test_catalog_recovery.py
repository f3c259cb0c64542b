"""A fleet with a catalog keeps its promises under load while ground nodes, the database and stores fail."""

import os
import random
import shutil
import signal
import subprocess
import threading
import time
from collections import Counter
from contextlib import contextmanager
from pathlib import Path

import pytest
from local_fleet import TENANT, link_nodes, run_crossflow, wait_until
from postgres_server import PostgresServer
from test_store_identity import adopt_stores, copy_database

SEGMENT_BYTES = 5 << 20


def make_content(number):
    size = 2 * SEGMENT_BYTES + 1 if number % 100 == 7 else 1 + number * 997 % 20_000
    return random.Random(number).randbytes(size)


def list_catalog_files(fleet):
    """Unlike Path.glob(), os.walk() skips a directory that the tenant removes meanwhile."""
    paths = (Path(directory, name) for directory, _, names in os.walk(fleet.directory) for name in names)
    return [path for path in paths if path.suffix == ".sqlite"]


class Site:
    """One satellite, and two ground nodes that share two directory stores."""

    def __init__(self, fleet, catalog):
        self.fleet = fleet
        self.stores = [fleet.directory / f"store-{index}" for index in range(2)]
        self.source = fleet.add_node("source", "satellite", min_segment_bytes=SEGMENT_BYTES)
        station = fleet.add_node("station", "station")
        link_nodes(self.source, station, 1000)
        self.grounds = []
        for index, store in enumerate(self.stores):
            store.mkdir()
            settings = {"locations": self.stores} | ({"catalog": catalog} if catalog else {})
            self.grounds.append(fleet.add_node(f"ground-{index}", "ground", store=settings))
            link_nodes(station, self.grounds[-1], 1000)
        self.file_count = 0
        self.release_counts = Counter()
        self.wrong_files = []
        self.tenant_lock = threading.Lock()  # The tenant cannot read a store while the test moves it.

    def submit_file(self, number):
        target = f"/v1/transfers?tenant={TENANT}&file_id=file-{number}&name=image"
        response = self.source.send_request("POST", target, make_content(number))
        assert response.status in (200, 201), response.text

    def take_releases(self):
        """Removes each release at once, as a tenant may, so that only the ledger can prevent a second one."""
        for store in self.stores:
            for directory in list((store / TENANT).glob("*")):
                number = int(directory.name.removeprefix("file-"))
                if (directory / "image").read_bytes() != make_content(number):
                    self.wrong_files.append(number)
                self.release_counts[number] += 1
                shutil.rmtree(directory)

    @contextmanager
    def run_load(self):
        """Submits up to 100 files a second, and then checks that each is released exactly once."""
        stop = threading.Event()

        def submit_files():
            while not stop.wait(0.01):
                self.submit_file(self.file_count)
                self.file_count += 1
                with self.tenant_lock:
                    self.take_releases()

        self.fleet.start_nodes()
        thread = threading.Thread(target=submit_files)
        thread.start()
        try:
            self.wait_for_receipts()
            yield
            self.wait_for_receipts()
            assert thread.is_alive()
        finally:
            stop.set()
            thread.join()
        for is_repetition in False, True:
            for number in range(self.file_count if is_repetition else 0):
                self.submit_file(number)
            wait_until(lambda: self.source.get_report()["spool"]["files"] == 0)
            self.take_releases()
            assert self.release_counts == Counter(range(self.file_count))
        assert self.wrong_files == []

    def get_receipt_count(self):
        return self.source.get_report()["sender"]["acknowledged_files"]

    def wait_for_receipts(self, count=30):
        """Waits until the receipts outnumber the files that have been submitted so far by `count`."""
        expected_count = self.file_count + count
        wait_until(lambda: self.get_receipt_count() >= expected_count)

    def wait_for_fault(self, ground, text):
        wait_until(lambda: text in " ".join(ground.get_faults().values()))

    def stop_grounds(self):
        for ground in self.grounds:
            ground.stop(signal.SIGKILL)


@pytest.fixture
def sqlite_site(fleet):
    return Site(fleet, fleet.directory / "catalog.db")


def remove_database(fleet):
    for path in fleet.directory.glob("catalog.db*"):
        path.unlink()


def test_killed_ground_nodes_release_each_file_once(sqlite_site):
    site, choices = sqlite_site, random.Random(1)
    with site.run_load():
        for _ in range(6):
            for ground in choices.sample(site.grounds, choices.randint(1, 2)):
                ground.stop(signal.SIGKILL)
            site.fleet.start_nodes()
            site.wait_for_receipts()


@pytest.mark.parametrize("backup_precedes_start", [False, True])
def test_restored_catalog_regains_its_files_from_the_stores(fleet, sqlite_site, backup_precedes_start):
    site = sqlite_site
    with site.run_load():
        copy_database(fleet.directory / "catalog.db", fleet.directory / "backup.db")
        if backup_precedes_start:
            site.stop_grounds()
            fleet.start_nodes()
        site.wait_for_receipts()
        site.stop_grounds()
        remove_database(fleet)
        shutil.copy(fleet.directory / "backup.db", fleet.directory / "catalog.db")
        fleet.start_nodes()
        if backup_precedes_start:
            site.wait_for_fault(site.grounds[0], "or with a later state of it")
            adopt_stores(site.grounds[0])


def test_lost_catalog_is_rebuilt_only_by_a_command(fleet, sqlite_site):
    site = sqlite_site
    with site.run_load():
        remove_database(fleet)
        for ground in site.grounds:
            site.wait_for_fault(ground, "an adoption rebuilds it")
        adopt_stores(site.grounds[1])


def test_copy_of_a_store_gives_no_receipt_for_an_absent_file(fleet, sqlite_site):
    site = sqlite_site
    fleet.start_nodes()
    for number in range(2):
        site.submit_file(number)
    wait_until(lambda: site.get_receipt_count() == 2)
    site.stop_grounds()
    # A backup of a running store has copied the tenant's directory before the second release, and the journal after it.
    for store in site.stores:
        subprocess.run(["cp", "--archive", store, fleet.directory / "copy"], check=True)
        shutil.rmtree(store)
        (fleet.directory / "copy").rename(store)
        shutil.rmtree(store / TENANT / "file-1", ignore_errors=True)
    fleet.start_nodes()
    for number in range(2):
        site.submit_file(number)
    site.wait_for_fault(site.grounds[0], f"cannot tell whether {TENANT}/file-1")
    wait_until(lambda: site.source.get_report()["spool"]["files"] == 1)
    run_crossflow("store", "resolve", "--socket", site.grounds[0].socket_path, "--as", "lost", f"{TENANT}/file-1")
    wait_until(lambda: site.source.get_report()["spool"]["files"] == 0)
    site.take_releases()
    assert (site.release_counts, site.wrong_files) == (Counter(range(2)), [])


def test_new_files_avoid_an_unmounted_store(fleet, sqlite_site):
    site = sqlite_site
    with site.run_load():
        with site.tenant_lock:
            site.stores[0].rename(fleet.directory / "unmounted")
        site.stores[0].mkdir()
        site.wait_for_fault(site.grounds[0], "holds no delivery store")
        site.wait_for_receipts(100)
        site.stop_grounds()
        fleet.start_nodes()
        site.wait_for_receipts(100)
        site.stop_grounds()
        copy_database(fleet.directory / "catalog.db", fleet.directory / "backup.db")
        (fleet.directory / "catalog.db-wal").unlink(missing_ok=True)
        shutil.copy(fleet.directory / "backup.db", fleet.directory / "catalog.db")  # The inode stays.
        fleet.start_nodes()
        site.wait_for_fault(site.grounds[0], "crossflow store skip")
        output = run_crossflow("store", "skip", "--socket", site.grounds[0].socket_path).stdout
        assert output == f"Skipped {site.stores[0]} until it works again\n"
        site.wait_for_receipts(100)
        assert list(site.stores[0].iterdir()) == []
        (fleet.directory / "unmounted").rename(site.stores[0])


def test_restarted_database_server_does_not_wait_for_a_store(fleet):
    with PostgresServer() as server:
        site = Site(fleet, server.uri)
        with site.run_load():
            with site.tenant_lock:
                site.stores[0].rename(fleet.directory / "unmounted")
            server.kill_process()
            server.start_process()
            site.wait_for_receipts(100)
            (fleet.directory / "unmounted").rename(site.stores[0])


def create_default_site(fleet):
    """The state directories have different parents."""
    site = Site(fleet, None)
    for index, ground in enumerate(site.grounds):
        (fleet.directory / f"disk-{index}").mkdir()
        ground.settings["state_directory"] = f"disk-{index}/state"
        ground.socket_path = fleet.directory / f"disk-{index}/state/api.sock"
        ground.catalog = "sqlite"
    return site


def test_ground_nodes_share_a_default_catalog_that_outlasts_their_state(fleet):
    site = create_default_site(fleet)
    with site.run_load():
        (path,) = list_catalog_files(fleet)
        assert path.parent.name.startswith("disk-")
        for ground in site.grounds:
            ground.stop(signal.SIGKILL)
            shutil.rmtree(ground.socket_path.parent)
        fleet.start_nodes()
        site.wait_for_receipts()
        assert [ground.get_faults().get("store") for ground in site.grounds] == [None, None]
        assert list_catalog_files(fleet) == [path]


def test_machine_without_the_default_catalog_is_refused_until_it_rebuilds_it(fleet):
    site = create_default_site(fleet)
    with site.run_load():
        site.stop_grounds()
        for disk in fleet.directory.glob("disk-*"):
            shutil.rmtree(disk)
            disk.mkdir()
        fleet.start_nodes()
        for ground in site.grounds:
            site.wait_for_fault(ground, "on several machines, set store.catalog to a PostgreSQL URI")
        assert not list_catalog_files(fleet)
        adopt_stores(site.grounds[1])
        wait_until(lambda: not site.grounds[0].get_faults())


def test_nothing_is_acknowledged_or_lost_while_the_database_is_down(fleet):
    with PostgresServer() as server:
        site = Site(fleet, server.uri)
        with site.run_load():
            server.kill_process()
            submitted_count = site.file_count + 1
            for ground in site.grounds:
                site.wait_for_fault(ground, server.address)
            wait_until(lambda: site.file_count > submitted_count + 100)
            assert site.get_receipt_count() <= submitted_count
            assert max(site.release_counts) < submitted_count
            server.start_process()


@pytest.mark.parametrize("fault", ["killed", "frozen"])
def test_standby_takes_over_from_a_primary(fleet, fault):
    with PostgresServer() as primary, PostgresServer(primary) as standby:
        primary.require_synchronous_standby()
        site = Site(fleet, f"postgresql://crossflow@{primary.address},{standby.address}/postgres")
        with site.run_load():
            primary.kill_process() if fault == "killed" else primary.send_signal(signal.SIGSTOP)
            standby.promote_standby()
            promotion_time, receipt_count = time.monotonic(), site.get_receipt_count()
            wait_until(lambda: site.get_receipt_count() > receipt_count)
            print(f"receipts resumed {time.monotonic() - promotion_time:.1f} s after the promotion")


def test_former_primary_releases_nothing_beside_its_successor(fleet):
    with PostgresServer() as primary, PostgresServer(primary) as standby:
        site = Site(fleet, primary.uri)
        with site.run_load():
            standby.promote_standby()
            site.wait_for_receipts()  # The successor lacks these.
            site.grounds[1].stop()
            site.grounds[1].settings["store"]["catalog"] = standby.uri
            site.grounds[1].start()
            site.wait_for_fault(site.grounds[0], "or with a later state of it")
            site.wait_for_receipts()


def test_ground_nodes_with_separate_catalogs_are_refused(fleet, sqlite_site):
    site = sqlite_site
    site.grounds[1].settings["store"] = {"locations": site.stores, "catalog": fleet.directory / "other.db"}
    site.grounds[0].start()
    wait_until(lambda: all((store / ".crossflow/catalog").exists() for store in site.stores))
    with site.run_load():
        site.wait_for_fault(site.grounds[1], "All ground nodes must share one catalog")
        wait_for_refused_adoption(site.grounds[1])


def wait_for_refused_adoption(ground):
    def is_refused():
        response = ground.send_request("POST", "/v1/stores/adopt?create=true")
        assert response.status != 200
        return "another running ground node uses store" in response.text

    wait_until(is_refused, interval_s=0.5)


def test_node_without_its_volume_cannot_replace_the_store_of_the_others(fleet, sqlite_site):
    site = sqlite_site
    (fleet.directory / "mount-point").mkdir()
    site.grounds[1].settings["store"]["locations"] = [site.stores[0], fleet.directory / "mount-point"]
    site.grounds[0].start()
    wait_until(lambda: all((store / ".crossflow/catalog").exists() for store in site.stores))
    with site.run_load():
        site.wait_for_fault(site.grounds[1], "holds no delivery store")
        wait_for_refused_adoption(site.grounds[1])
