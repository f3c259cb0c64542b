"""Loads a fleet that has a catalog while its ground nodes, database and stores fail, and records the history."""

import json
import os
import random
import shutil
import signal
import sqlite3
import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, closing, contextmanager, suppress
from itertools import count
from pathlib import Path
from typing import Any

from audit.client import Client, File
from audit.history import Event, History, compute_hash, format_key, select_events
from audit.tenant import Tenant
from audit.threads import make_loop, run_loops
from local_fleet import BINARY, TENANT, LocalFleet, link_nodes, run_crossflow, wait_until
from minio_server import BUCKET, MinioServer
from postgres_server import PostgresServer

SEGMENT_BYTES = 5 << 20
COMMON_FAULTS = ("kill_ground", "pause_ground", "unmount_store", "restart_without_store", "adopt_stores",
                 "restore_catalog", "remove_catalog")
SQLITE_FAULTS = ("restore_open_catalog",)
POSTGRES_FAULTS = ("restart_primary", "pause_primary", "promote_standby")
BUCKET_FAULTS = ("restart_bucket",)


class CatalogSite:
    """Two satellites, three ground nodes and their stores.

    Without a bucket, the tenant takes each release at once. With one, `releases deliver` copies them to an inbox.
    """

    def __init__(self, fleet: LocalFleet, seed: int, has_postgres: bool, has_bucket: bool, cleanup: ExitStack,
                 store_count: int = 2) -> None:
        self.fleet = fleet
        self.random = random.Random(seed)
        self.history: History = []
        self.servers: list[PostgresServer] = []  # The primary, and its asynchronous standby.
        self.catalog = str(fleet.directory / "catalog.db")
        if has_postgres:
            self.servers.append(cleanup.enter_context(PostgresServer()))
            self.servers.append(cleanup.enter_context(PostgresServer(self.servers[0])))
            self.catalog = f"postgresql://crossflow@{','.join(server.address for server in self.servers)}/postgres"
        self.directories = [fleet.directory / f"store-{index}" for index in range(store_count - has_bucket)]
        self.inbox = fleet.directory / "inbox"
        for directory in *self.directories, self.inbox:
            directory.mkdir()
        self.bucket = MinioServer(fleet.directory) if has_bucket else None
        if self.bucket:
            cleanup.callback(self.bucket.kill_process)
            self.bucket.start_process()
        self.environment = os.environ | (self.bucket.client_environment if self.bucket else {})
        self.tenant = Tenant([] if has_bucket else self.directories, self.history)
        station = fleet.add_node("station", "station")
        self.clients = []
        for name in "source-0", "source-1":
            satellite = fleet.add_node(name, "satellite", min_segment_bytes=SEGMENT_BYTES)
            link_nodes(satellite, station, 1000)
            self.clients.append(Client(name, satellite, self.tenant, self.history))
        store = {"locations": self.directories + [f"s3://{BUCKET}/store"] * has_bucket, "catalog": self.catalog}
        self.grounds = [fleet.add_node(f"ground-{index}", "ground", store=store) for index in range(3)]
        for ground in self.grounds:
            ground.environment = self.environment
            link_nodes(station, ground, 1000)
        self.fault_names = COMMON_FAULTS + (POSTGRES_FAULTS if has_postgres else SQLITE_FAULTS)
        self.fault_names += BUCKET_FAULTS * has_bucket
        self.file_numbers = count()
        self.listed_releases: dict[str, Any] = {}  # By location, from the listing that follows a cursor.
        self.delivery: subprocess.Popen[bytes] | None = None
        cleanup.callback(self.stop_delivery)

    def submit_file(self) -> None:
        """Some files are striped, are cancelled, or have a rival with other contents."""
        number = next(self.file_numbers)
        choices = random.Random(number)
        size = 2 * SEGMENT_BYTES + 1 if number % 150 == 7 else choices.randint(16, 20_000)
        clients = choices.sample(self.clients, 2 if choices.random() < 0.2 else 1)
        files = [File(TENANT, f"file-{number}", f"name-{number}", choices.randbytes(size)) for _ in clients]
        for client, file in zip(clients, files):
            client.submit_by_http(file)
        if choices.random() < 0.15:
            time.sleep(choices.random() * 0.05)
            clients[0].change_transfer("cancel", files[0].key, files[0].name)

    def repeat_released_files(self) -> None:
        """The satellite that lacks a released ID offers other contents for it, which only the catalog can refuse."""
        for key, name in {(event.key, event.name) for event in select_events(self.history, "submit")}:
            for client in self.clients:
                if client.node.send_request("GET", f"/v1/transfers/{key}").status == 404:
                    client.submit_by_http(File(TENANT, key.split("/")[1], name, os.urandom(100)))

    def run_releases(self, *arguments: str | Path) -> subprocess.CompletedProcess[str]:
        command = [BINARY, "releases", *arguments, "--json", "--catalog", self.catalog, "--tenant", TENANT]
        return subprocess.run(command, capture_output=True, text=True, env=self.environment)

    def follow_listing(self) -> None:
        for line in self.run_releases("list", "--cursor", self.fleet.directory / "cursor").stdout.splitlines():
            release = json.loads(line)
            self.listed_releases[release["location"]] = release

    def start_delivery(self) -> None:
        """Restarts it after an exit, as a service manager would."""
        if not self.bucket or (self.delivery and self.delivery.poll() is None):
            return
        command = [BINARY, "releases", "deliver", "--follow", "--to", self.inbox, "--catalog", self.catalog]
        with (self.fleet.directory / "delivery.log").open("ab") as log:
            self.delivery = subprocess.Popen([*command, "--tenant", TENANT], stdout=log, stderr=log,
                                             env=self.environment)

    def stop_delivery(self) -> None:
        if self.delivery:
            self.delivery.kill()
            self.delivery.wait()

    def get_receipt_count(self) -> int:
        return sum(client.node.get_report()["sender"]["acknowledged_files"] for client in self.clients)

    def wait_for_progress(self, condition: Callable[[], bool]) -> None:
        """Adopts the stores whenever all nodes have refused the catalog for 3 s, as the manual tells an operator."""
        adoption_time = time.monotonic() + 3

        def poll_condition() -> bool:
            nonlocal adoption_time
            self.start_delivery()
            faults = [str(ground.get_faults()) for ground in self.grounds]
            if not all("another catalog" in text or "an adoption rebuilds it" in text for text in faults):
                adoption_time = time.monotonic() + 3
            elif time.monotonic() > adoption_time:
                self.history.append(Event("fault", "required_adoption"))
                self.adopt_stores()
                adoption_time = time.monotonic() + 3
            return condition()

        wait_until(poll_condition, interval_s=0.2)

    def wait_for_receipts(self) -> None:
        expected_count = self.get_receipt_count() + 50
        self.wait_for_progress(lambda: self.get_receipt_count() >= expected_count)

    def inject_fault(self, name: str) -> None:
        self.history.append(Event("fault", name))
        getattr(self, name)()
        self.wait_for_receipts()

    def wait_randomly(self) -> None:
        time.sleep(self.random.uniform(0.2, 2.5))

    @contextmanager
    def kill_nodes(self, ground_count: int) -> Iterator[None]:
        for ground in self.random.sample(self.grounds, ground_count):
            ground.stop(signal.SIGKILL)
        self.stop_delivery()
        yield
        self.fleet.start_nodes()

    def kill_ground(self) -> None:
        with self.kill_nodes(self.random.randint(1, len(self.grounds))):
            pass

    def pause_ground(self) -> None:
        process = self.random.choice(self.grounds).process
        assert process
        process.send_signal(signal.SIGSTOP)
        self.wait_randomly()
        self.wait_randomly()
        process.send_signal(signal.SIGCONT)

    @contextmanager
    def hide_store(self) -> Iterator[None]:
        """Leaves an empty mount point, while the tenant keeps reading the store."""
        index, unmounted = self.random.randrange(len(self.directories)), self.fleet.directory / "unmounted"
        directory = self.directories[index]
        with self.tenant.lock:
            self.directories[index] = directory.rename(unmounted)
            directory.mkdir()
        yield
        with self.tenant.lock:
            self.directories[index] = unmounted.rename(directory)  # Fails if a node has written into the mount point.

    def unmount_store(self) -> None:
        with self.hide_store():
            self.wait_for_receipts()

    def restart_without_store(self) -> None:
        """Restarts the database while a store is down."""
        with self.hide_store():
            with self.kill_nodes(len(self.grounds)):
                if self.servers:
                    self.restart_primary()
            self.wait_for_receipts()
        self.wait_randomly()

    def adopt_stores(self) -> None:
        self.random.choice(self.grounds).send_request("POST", "/v1/stores/adopt")

    def remove_catalog(self) -> None:
        if self.servers:
            with suppress(subprocess.CalledProcessError):  # A deadlock with a reader.
                self.servers[0].run_sql("DROP SCHEMA public CASCADE; CREATE SCHEMA public")
        for path in self.fleet.directory.glob("catalog.db*"):
            path.unlink()

    def back_up_catalog(self) -> None:
        if self.servers:
            self.servers[0].run_program("pg_dump", "--format=custom", "--file=backup", self.servers[0].uri)
        else:
            copy_database(self.catalog, self.fleet.directory / "backup")
        self.wait_for_receipts()

    def restore_catalog(self) -> None:
        self.back_up_catalog()
        with self.kill_nodes(len(self.grounds)):
            if self.servers:
                options = "--clean", "--if-exists", "--single-transaction", "--dbname", self.servers[0].uri
                self.servers[0].run_program("pg_restore", *options, "backup")
            else:
                shutil.copy(self.fleet.directory / "backup", self.fleet.directory / "restored")
                self.remove_catalog()
                (self.fleet.directory / "restored").rename(self.catalog)

    def restore_open_catalog(self) -> None:
        """As the command .restore of sqlite3, while the nodes run."""
        self.back_up_catalog()
        copy_database(self.fleet.directory / "backup", self.catalog)

    def restart_primary(self) -> None:
        self.servers[0].kill_process()
        self.servers[0].start_process()

    def pause_primary(self) -> None:
        self.servers[0].send_signal(signal.SIGSTOP)
        self.wait_randomly()
        self.servers[0].send_signal(signal.SIGCONT)

    def promote_standby(self) -> None:
        """Both servers are primaries for a while. The former one then becomes the standby."""
        former, successor = self.servers
        if self.random.random() < 0.5:
            former.send_signal(signal.SIGSTOP)
        successor.promote_standby()
        self.wait_randomly()
        former.send_signal(signal.SIGCONT)
        self.wait_randomly()
        if self.random.random() < 0.5:
            self.kill_ground()
            self.wait_randomly()
        former.kill_process()
        shutil.rmtree(former.directory / "data")
        former.run_program("pg_basebackup", "-Ddata", "-R", "--checkpoint=fast", "--no-sync", "-d", successor.uri)
        former.start_process()
        self.servers.reverse()

    def restart_bucket(self) -> None:
        assert self.bucket
        self.bucket.kill_process()
        self.bucket.start_process()

    def has_active_transfers(self) -> bool:
        states = "queued", "sending", "awaiting_receipt", "cancelling"
        return any(client.list_transfers(state) for client in self.clients for state in states)

    def record_final_state(self) -> None:
        for client in self.clients:
            client.record_statuses(client.list_transfers(), time.monotonic(), kind="final")
        self.tenant.take_releases()
        self.follow_listing()
        listing = list(map(json.loads, self.run_releases("list").stdout.splitlines()))
        for release in listing:
            self.record_release("manifest", release)
        if sorted(release["location"] for release in listing) != sorted(self.listed_releases):
            self.history.append(Event("anomaly", "the listing with a cursor differs from the complete one"))
        if not self.bucket:
            return
        for release in self.listed_releases.values():
            self.record_release("release", release)
        run_crossflow("releases", "verify", "--ca", self.fleet.directory / "keys/ca.crt", "--catalog", self.catalog,
                      env=self.environment)
        self.stop_delivery()
        result = self.run_releases("deliver", "--to", self.inbox)
        copies = {str(path.relative_to(self.inbox)): compute_hash(path.read_bytes())
                  for path in self.inbox.rglob("*") if path.is_file() and "/." not in str(path)}
        if result.returncode != 0:
            self.history.append(Event("anomaly", f"the delivery failed: {result.stderr[:1000]}"))
        if copies != {release["name"]: release["sha256"] for release in listing}:
            self.history.append(Event("anomaly", f"{len(copies)} copies of {len(listing)} releases"))

    def record_release(self, kind: str, release: Any) -> None:
        """The time of a release is unknown, so this shows no early acknowledgement."""
        self.history.append(Event(kind, "", "", format_key(release), release["name"], release["sha256"], end=0))


def copy_database(source: str | Path, target: str | Path) -> None:
    with closing(sqlite3.connect(source, timeout=60)) as reader, closing(sqlite3.connect(target, timeout=60)) as writer:
        reader.backup(writer)


def record_catalog_run(fleet: LocalFleet, seed: int, duration_s: float, has_postgres: bool, has_bucket: bool,
                       fault_names: Sequence[str] = (), copy_count: int = 1) -> History:
    """Injects `fault_names`, or all faults that apply, in rounds of random order."""
    with ExitStack() as cleanup:
        site = CatalogSite(fleet, seed, has_postgres, has_bucket, cleanup, store_count=copy_count + 1)
        fleet.start_nodes()
        if copy_count > 1:
            wait_until(lambda: site.grounds[0].send_request("POST", "/v1/stores/copies?count=2").status == 200)
        loops = [make_loop(site.submit_file, 0.02)] * 3 + [make_loop(site.follow_listing, 0.3)]
        with run_loops(loops + [make_loop(client.poll_events, 0.05) for client in site.clients]):
            site.wait_for_receipts()
            deadline = time.monotonic() + duration_s
            names: list[str] = []
            while time.monotonic() < deadline:
                names = names or sorted(fault_names or site.fault_names, key=lambda _: site.random.random())
                site.inject_fault(names.pop())
        site.wait_for_progress(lambda: not site.has_active_transfers())
        site.repeat_released_files()
        site.wait_for_progress(lambda: not site.has_active_transfers())
        site.record_final_state()
        return site.history
