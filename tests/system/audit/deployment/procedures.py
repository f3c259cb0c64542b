"""Failovers, restores and changes of the stores, with the steps that the manual gives an operator."""

import os
import random
import re
import shutil
import signal
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from itertools import cycle
from pathlib import Path
from typing import Any
from urllib.parse import urlencode

from audit.catalog_run import copy_database
from audit.deployment.faults import Faults
from audit.deployment.record import has_succeeded
from audit.deployment.site import FIRST_GROUP_ID, GROUND_NODES, SATELLITES, TWO_COPY_TENANT, Site, Store, run_shell
from audit.deployment.tenants import Tenants
from audit.history import format_key

STORE_PROCEDURES = ["add_store", "retire_store", "destroy_store", "restore_store"]
CATALOG_PROCEDURES = ["restore_catalog", "lose_catalog", "lose_store_and_catalog"]
POSTGRES_PROCEDURES = ["fail_over", "run_two_primaries"]
ADOPTION_REQUESTS = ("another catalog", "an adoption rebuilds it", "the catalog lists", "the catalog lacks",
                     "that the fleet delivers into")
MIN_STORE_COUNT = 3


class Procedures:
    """One runs at a time, beside the other faults."""

    def __init__(self, site: Site, tenants: Tenants, faults: Faults, names: list[str]) -> None:
        self.site = site
        self.tenants = tenants
        self.faults = faults
        self.names = names
        self.remaining_names: list[str] = []
        self.ground_nodes = cycle(GROUND_NODES)
        self.backup_path: Path | None = None

    def run_next_procedure(self, generator: random.Random) -> None:
        self.remaining_names = self.remaining_names or generator.sample(self.names, len(self.names))
        name = self.remaining_names.pop()
        if not self.backup_path or generator.random() < 0.3:
            self.back_up_catalog()
        with self.faults.record_fault(name, "ground"):
            getattr(self, name)(generator)
            if not self.wait_for_receipts(name):
                self.faults.stop.set()

    def run_store_command(self, *arguments: object) -> bool:
        return has_succeeded(self.site.record_command("store_command", "store", *map(str, arguments),
                                                      node=next(self.ground_nodes)))

    def repeat_store_command(self, *arguments: object) -> bool:
        return self.site.wait_for(f"store {arguments[0]}", lambda: self.run_store_command(*arguments))

    def get_stores(self) -> Any:
        return self.site.send_request(next(self.ground_nodes), "GET", "/v1/stores")[1]

    def wait_for_receipts(self, name: str) -> bool:
        """Sends a file through each satellite. Adopts the stores only after a fault that can require it."""
        senders, generator = self.tenants.senders, random.Random(name)
        start, names = time.time(), set()

        def has_receipt() -> bool:
            for satellite in SATELLITES if len(names) < 100 else []:
                file = senders.draw_file(generator, "imaging", size=10)
                names.add(file["name"])
                senders.post_file(satellite, file, "urgent")
            if name in CATALOG_PROCEDURES and time.time() > start + 2 and self.is_adoption_requested():
                self.run_store_command("adopt")
            return any(item["name"] in names for _, item in senders.acknowledged[-2000:])

        return self.site.wait_for(f"receipts after {name}", has_receipt)

    def is_adoption_requested(self) -> bool:
        faults = str(self.site.send_request(next(self.ground_nodes), "GET", "/v1/node")[1].get("faults"))
        return any(text in faults for text in ADOPTION_REQUESTS)

    def find_names(self, files: list[Any]) -> dict[str, str]:
        """Returns the name of each file by its key, and updates what the tenants have received."""
        if not files:
            return {}
        self.tenants.take_files()
        self.tenants.read_bucket_inbox()
        names = {format_key(item): item["name"] for item in self.tenants.listed_releases}
        return {format_key(item): os.path.basename(item.get("name") or names.get(format_key(item), item["file_id"]))
                for item in files}

    def resolve_files(self, files: list[Any]) -> None:
        """Says of each file whether its tenant has had it."""
        for key, name in self.find_names(files).items():
            has_file = name in self.tenants.received_names
            query = dict(zip(("tenant", "file_id"), key.split("/")), outcome="published" if has_file else "lost")
            self.site.record_request("resolve", next(self.ground_nodes), "POST",
                                     f"/v1/stores/resolve?{urlencode(query)}", key=key, has_file=has_file)

    def resolve_publications(self) -> None:
        stores = self.get_stores().get("stores", [])
        self.resolve_files([item for store in stores for item in store["unresolved_files"]])

    def resolve_losses(self) -> bool:
        """Returns whether none was left."""
        event = self.site.record_command("losses", "store", "lost", node=next(self.ground_nodes))
        self.resolve_files(event["objects"])
        return has_succeeded(event) and not event["objects"]

    def finish_deliveries(self, tenant: str) -> bool:
        """Tries each waiting file and event once, and answers where the command asks. Returns whether none is left."""
        arguments = self.site.build_delivery_arguments(tenant)
        event = self.site.record_command("delivery", *arguments)
        questions = re.findall(r"cannot deliver \w+/(\w+) yet: (.*--abandon.*)", event["error"])
        names = self.find_names([{"tenant": tenant, "file_id": file_id} for file_id, _ in questions])
        for file_id, question in questions:
            name = names[f"{tenant}/{file_id}"]
            answer = "--abandon" if name in self.tenants.received_names else "--again"
            self.site.record_command("intervention", *arguments, answer, file_id, name=name, question=question,
                                     is_bucket="cannot tell whether" in question and tenant == "ais")
        return has_succeeded(event)

    def add_store(self, generator: random.Random) -> None:
        store = self.site.create_location(is_bucket=generator.random() < 0.3)

        def is_added() -> bool:  # A command whose reply was lost has added it too.
            return self.run_store_command("add", store.location) or store.location in str(self.get_stores())

        self.site.wait_for("store add", is_added)
        self.site.append_store(store)

    def choose_dispensable_store(self, generator: random.Random) -> Store:
        if len(self.site.list_live_stores()) <= MIN_STORE_COUNT:
            self.add_store(generator)
        return generator.choice(self.site.list_live_stores()[:-1])

    def retire_store(self, generator: random.Random) -> None:
        store = self.choose_dispensable_store(generator)

        def is_retired() -> bool:
            if self.run_store_command("retire", store.index):
                return True
            self.site.record_command("removal", *self.site.build_delivery_arguments(TWO_COPY_TENANT),
                                     "--remove-after", "0s")
            return False

        if self.site.wait_for("store retire", is_retired):
            self.remove_store(store, "retired")
            self.restart_tenant_services()

    def remove_store(self, store: Store, reason: str) -> None:
        """A retired store is removed too: it must have no file that is still needed."""
        with store.lock, self.tenants.lock:
            store.is_live = False
        self.site.recorder.add_event("store_removal", location=store.location, reason=reason)
        if not store.is_bucket:
            run_shell(f"umount --lazy mount-{store.index} volume-{store.index}")
            return
        with self.site.bucket_lock:
            self.site.bucket.kill_process()
            shutil.rmtree(Path("minio", store.location.removeprefix("s3://")))
            self.site.start_bucket()

    def restart_tenant_services(self) -> None:
        """They then name the first live store."""
        for name, service in self.site.services.items():
            if name not in self.site.fleet.nodes:
                with service.lock:
                    service.stop_process()
                    service.start_process()

    def destroy_store(self, generator: random.Random) -> None:
        store = self.choose_dispensable_store(generator)
        delivery = self.site.services[f"deliver-{TWO_COPY_TENANT}"]
        with delivery.lock:  # So that the store has files that this tenant lacks.
            delivery.stop_process()
            time.sleep(3)
            self.remove_store(store, "destroyed")
            delivery.start_process()
        self.faults.wait_randomly(generator)
        self.repeat_store_command("retire", store.index, "--lost")
        self.restart_tenant_services()
        self.finish_repair()

    def restore_store(self, generator: random.Random) -> None:
        """The tenants take the files that reappear without recording them: no ground node has published them again."""
        stores = [store for store in self.site.list_live_stores() if not store.is_bucket]
        if not stores:
            return
        store = generator.choice(stores)
        current, backup = (Path(f"volume-{store.index}", name) for name in ("store", "backup"))
        with self.stop_catalog_users(is_rollback=False), store.lock, self.tenants.lock:
            run_shell(f"cp --archive {current} {backup}")
        time.sleep(generator.uniform(3, 8))
        with self.stop_catalog_users(is_rollback=False), store.lock, self.tenants.lock:
            for release in list(backup.glob("[!.]*/*")):
                if not (current / release.relative_to(backup)).exists():
                    shutil.rmtree(release)
            shutil.rmtree(current)
            backup.rename(current)
            self.site.recorder.add_event("store_removal", location=store.location, reason="restored")
        self.repeat_store_command("adopt")
        self.finish_repair()

    def finish_repair(self) -> None:
        """Until its end, the loss of another store may cost files with two copies."""
        def has_all_copies() -> bool:
            status = self.get_stores()
            return status.get("degraded_files") == 0 and not any(store["fault"] for store in status["stores"])

        self.site.wait_for("second copies", has_all_copies)
        self.site.wait_for("the resolution of losses", self.resolve_losses)

    def lose_store_and_catalog(self, generator: random.Random) -> None:
        store = self.choose_dispensable_store(generator)
        with self.stop_catalog_users():
            self.remove_store(store, "destroyed")
            self.remove_catalog()
        self.repeat_store_command("adopt", "--lost", store.index)
        self.wait_for_receipts("lose_store_and_catalog")
        self.finish_repair()

    def get_sqlite_path(self) -> Path:
        return self.site.fleet.get_catalog_path()

    def back_up_catalog(self) -> None:
        with self.site.database_lock:
            if self.site.databases:
                primary = self.site.databases[0]
                self.backup_path = primary.directory / "backup"
                primary.run_program("pg_dump", "--format=custom", "--file", str(self.backup_path), primary.uri)
            else:
                self.backup_path = Path("catalog.backup")
                self.backup_path.unlink(missing_ok=True)
                copy_database(self.get_sqlite_path(), self.backup_path)

    @contextmanager
    def stop_catalog_users(self, is_rollback: bool = True) -> Iterator[None]:
        services = [service for name, service in self.site.services.items()
                    if name in GROUND_NODES or name not in self.site.fleet.nodes]
        with ExitStack() as locks:
            for lock in *(service.lock for service in services), self.site.database_lock, self.site.command_lock:
                locks.enter_context(lock)
            start = time.time()
            for process in list(self.site.catalog_commands):
                self.site.catalog_commands.discard(process)
                process.kill()
                process.wait()
            for service in services:
                service.stop_process()
            yield
            if is_rollback:
                self.site.recorder.add_event("rollback", start)
            for service in services:
                service.start_process()

    def remove_catalog(self) -> None:
        if self.site.databases:
            self.site.databases[0].run_sql("SET client_min_messages = warning; DROP SCHEMA public CASCADE;"
                                           " CREATE SCHEMA public")
        for path in Path().glob("catalog-*.sqlite*"):
            path.unlink()

    def lose_catalog(self, _: random.Random) -> None:
        with self.stop_catalog_users():
            self.remove_catalog()

    def restore_catalog(self, generator: random.Random) -> None:
        assert self.backup_path
        self.faults.wait_randomly(generator)
        with self.stop_catalog_users():
            start = time.time()
            if self.site.databases:
                primary = self.site.databases[0]
                primary.run_program("pg_restore", "--clean", "--if-exists", "--single-transaction", "--dbname",
                                    primary.uri, str(self.backup_path))
            else:
                path = self.get_sqlite_path()
                self.remove_catalog()
                shutil.copy(self.backup_path, path)
        self.site.wait_for("the check of a restored catalog", lambda: any(
            store["id"] or any(text in str(store["fault"]) for text in ADOPTION_REQUESTS)
            for store in self.get_stores().get("stores", [])))
        self.site.recorder.add_event("stale_catalog", start)

    @contextmanager
    def replace_primary(self) -> Iterator[None]:
        """The body promotes the standby. The former primary then becomes its synchronous standby."""
        with self.site.database_lock:
            former, successor = self.site.databases
            clear_standby_names(successor)
            yield
            former.kill_process()
            shutil.rmtree(former.directory / "data")
            former.run_program("pg_basebackup", "-Ddata", "-R", "--checkpoint=fast", "--no-sync", "-d", successor.uri)
            former.start_process()
            successor.require_synchronous_standby()
            self.site.databases.reverse()

    def fail_over(self, generator: random.Random) -> None:
        with self.replace_primary(), ExitStack() as rules:
            former, successor = self.site.databases
            fault = generator.choice(("kill", "pause", "cut"))
            if fault == "cut":
                rules.enter_context(self.site.drop_packets(f"tcp dport {former.port}", f"tcp sport {former.port}"))
            else:
                former.kill_process() if fault == "kill" else former.send_signal(signal.SIGSTOP)
            successor.promote_standby()
            self.wait_for_receipts("promotion")

    def run_two_primaries(self, generator: random.Random) -> None:
        """Both commit. At first, one ground node reaches only the former primary, and the others only its successor."""
        with self.replace_primary():
            former, successor = self.site.databases
            start, group_id = time.time(), FIRST_GROUP_ID + generator.randrange(len(GROUND_NODES))
            successor.promote_standby()
            clear_standby_names(former)
            groups = f"{FIRST_GROUP_ID}-{FIRST_GROUP_ID + len(GROUND_NODES)}"
            with self.site.drop_packets(f"meta skgid {group_id} tcp dport {successor.port}",
                                        f"meta skgid {groups} meta skgid != {group_id} tcp dport {former.port}"):
                time.sleep(generator.uniform(4, 12))
            self.faults.wait_randomly(generator)
            former.kill_process()
            for kind in "rollback", "stale_catalog", "two_primaries":
                self.site.recorder.add_event(kind, start)


def clear_standby_names(server: Any) -> None:
    server.run_sql("ALTER SYSTEM SET synchronous_standby_names = ''")
    server.run_sql("SELECT pg_reload_conf()")
