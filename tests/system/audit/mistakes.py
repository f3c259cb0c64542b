"""An operator who makes each mistake once, waits for the fault that it must cause, and recovers as the manual says."""

import os
import random
import shutil
import signal
import sqlite3
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from urllib.parse import urlencode

from audit.client import Client, File
from audit.history import Event, History, format_key
from audit.workload import TENANTS
from local_fleet import Node, run_crossflow, wait_until

RELEASE_QUERY = "SELECT tenant, file_id FROM files WHERE store_id = ? AND outcome = 'release'"
PINNED_CLAIM_QUERY = """SELECT tenant, file_id FROM claims JOIN sessions USING (session_id)
                        WHERE store_id = ? AND claims.state = 'pinned'"""


class Operator:
    """Used on one thread, which alone controls the processes of the nodes that it passes."""

    def __init__(self, seed: str, history: History) -> None:
        self.random = random.Random(seed)
        self.history = history

    def record_mistake(self, kind: str) -> None:
        self.history.append(Event("mistake", kind))

    def require_fault(self, nodes: list[Node], text: str, is_obsolete: Callable[[], bool] = lambda: False) -> None:
        def is_reported() -> bool:
            return any(text in fault["message"] for node in nodes for fault in node.get_report()["faults"])

        try:
            wait_until(lambda: is_reported() or is_obsolete())
        except AssertionError:
            self.history.append(Event("anomaly", f"no node has reported a fault with the text {text!r}"))

    @contextmanager
    def stop_node(self, node: Node) -> Iterator[None]:
        assert node.stop(signal.SIGKILL) == -signal.SIGKILL, node.log_path.read_text()[-2000:]
        yield
        node.start()

    @contextmanager
    def clone_key(self, node: Node, original: Node, ground_nodes: list[Node]) -> Iterator[None]:
        self.record_mistake("key_cloned")
        own_keys = node.settings["keys"]
        with self.stop_node(node):
            node.settings["keys"] = original.settings["keys"]
        yield
        self.require_fault(ground_nodes, "several running nodes use the key")
        with self.stop_node(node):
            node.settings["keys"] = own_keys


class SpoolOperator(Operator):
    def __init__(self, node: Node, seed: int, history: History) -> None:
        self.node = node
        self.name = node.socket_path.parent.name
        self.spool = node.socket_path.with_name("spool")
        self.volume = node.log_path.with_suffix(".volume")
        super().__init__(f"{seed}/operator/{self.name}", history)

    def make_reversible_mistakes(self) -> None:
        """These excuse nothing."""
        for make_mistake in self.random.sample([self.unmount_volume, self.delete_content], 2):
            time.sleep(self.random.uniform(1, 3))
            make_mistake()

    def make_destructive_mistakes(self) -> None:
        """The loss of the volume comes first, because it excuses the loss of every earlier file."""
        self.replace_volume()
        for kind in self.random.sample(["index_deleted", "index_damaged", "index_restored"], 3):
            self.change_index(kind)

    def unmount_volume(self) -> None:
        self.record_mistake("spool_empty")
        with self.stop_node(self.node):
            self.spool.rename(self.volume)
            self.spool.mkdir()
        self.require_fault([self.node], "holds no spool")
        self.volume.rename(self.spool)

    def delete_content(self) -> None:
        self.record_mistake("spool_partly_deleted")
        self.volume.mkdir()
        with self.stop_node(self.node):
            paths = [path for path in (self.spool / "content").iterdir() if not path.suffix][::2]
            for path in paths:
                path.rename(self.volume / path.name)
        # A transfer that has become final since needs no report.
        self.require_fault([self.node], "lacks files",
                           is_obsolete=lambda: not any(path.with_suffix(".pack").exists() for path in paths))
        with self.stop_node(self.node):
            for path in paths:
                (self.volume / path.name).rename(path)
        self.volume.rmdir()

    def replace_volume(self) -> None:
        self.record_mistake("spool_replaced")
        with self.stop_node(self.node):
            self.spool.rename(self.volume)
        self.history.append(Event("disk_loss", node=self.name, start=0))
        self.require_fault([self.node], "holds no spool")
        command = self.node.get_executable(), "spool", "adopt", "--config", self.node.configuration_path
        subprocess.run(command, check=True, capture_output=True)
        wait_until(lambda: "spool" not in self.node.get_faults())
        self.record_mistake("spool_wrong")
        with self.stop_node(self.node):
            new_volume = self.spool.rename(self.volume.with_suffix(".new"))
            self.volume.rename(self.spool)
        self.require_fault([self.node], "holds spool")
        self.spool.rename(self.volume)
        new_volume.rename(self.spool)

    def change_index(self, kind: str) -> None:
        path = self.spool / "index"
        backup = path.read_bytes()
        time.sleep(self.random.uniform(0.5, 2.5))
        self.record_mistake(kind)
        with self.stop_node(self.node):
            contents = bytearray(path.read_bytes().rstrip(b"\0") + b"\0")
            for _ in range(10):
                contents[self.random.randrange(len(contents))] ^= 1
            path.unlink()
            if kind != "index_deleted":
                path.write_bytes(backup if kind == "index_restored" else contents)
            self.history.append(Event("index_loss", node=self.name))


class StoreOperator(Operator):
    """Pauses the ground nodes for each change, so that they meet it at an arbitrary point of their work."""

    def __init__(self, ground_nodes: list[Node], client: Client, seed: int, history: History) -> None:
        super().__init__(f"{seed}/operator/store", history)
        self.ground_nodes = ground_nodes
        self.client = client
        self.tenant = client.tenant

    def make_mistakes(self) -> None:
        """Only the restored store excuses anything, so it comes last."""
        mistakes = [self.unmount_store, self.swap_stores, self.delete_journal_entry, self.damage_staging]
        for make_mistake in self.random.sample(mistakes, len(mistakes)) + [self.restore_store]:
            store = self.random.choice(self.tenant.store_directories)
            self.wait_for_receipt(store, known_keys=set())
            make_mistake(store)
            wait_until(lambda: not any(name.startswith("store") for node in self.ground_nodes
                                       for name in node.get_faults()))

    @contextmanager
    def pause_store_users(self) -> Iterator[None]:
        processes = [node.process for node in self.ground_nodes if node.process]
        for process in processes:
            process.send_signal(signal.SIGSTOP)
            os.waitid(os.P_PID, process.pid, os.WSTOPPED)
        try:
            self.tenant.take_releases()
            with self.tenant.lock:
                yield
        finally:
            for process in processes:
                process.send_signal(signal.SIGCONT)

    def query_keys(self, store: Path, query: str) -> set[str]:
        [path] = store.parent.glob("catalog-*.sqlite")
        with closing(sqlite3.connect(f"file:{path}?mode=ro", uri=True, timeout=60)) as catalog:
            rows = catalog.execute(query, [self.tenant.store_directories.index(store)])
            return {f"{tenant}/{file_id}" for tenant, file_id in rows}

    def wait_for_receipt(self, store: Path, known_keys: set[str]) -> None:
        """Only a receipt for a file of `store` that is not in `known_keys` counts."""
        def has_receipt() -> bool:
            keys = self.query_keys(store, RELEASE_QUERY) - known_keys
            return any(event.outcome == "acknowledged" and event.key in keys for event in self.history)

        wait_until(lambda: any(event.outcome == "acknowledged" for event in self.history))  # The catalog exists.
        wait_until(has_receipt)

    def unmount_store(self, store: Path) -> None:
        self.record_mistake("store_empty")
        with self.pause_store_users():
            volume = store.rename(store.with_suffix(".volume"))
            store.mkdir()
        self.require_fault(self.ground_nodes, "store adopt")
        with self.pause_store_users():
            volume.rename(store)  # This fails if a node has written to the mount point.

    def swap_stores(self, store: Path) -> None:
        self.record_mistake("store_wrong")
        [other_store] = set(self.tenant.store_directories) - {store}

        def swap_directories() -> None:
            with self.pause_store_users():
                volume = store.rename(store.with_suffix(".volume"))
                other_store.rename(store)
                volume.rename(other_store)

        swap_directories()
        self.require_fault(self.ground_nodes, "but is listed as store")
        swap_directories()

    def delete_journal_entry(self, store: Path) -> None:
        """The entry is in whichever store has taken the file."""
        self.record_mistake("journal_partly_deleted")
        file = File(TENANTS[0], "unrecorded", "unrecorded", b"submitted twice")
        key = file.key
        wait_until(lambda: self.client.submit_by_http(file, "urgent") == "accepted")
        wait_until(lambda: any((event.key, event.outcome) == (key, "acknowledged") for event in self.history))
        paths = [path for path in store.parent.glob("store-?/.crossflow/journal/*/[0-9]*")
                 if file.file_id.encode() in path.read_bytes()]
        backups = [path.rename(store.with_suffix(f".entry-{index}")) for index, path in enumerate(paths)]
        wait_until(lambda: self.client.submit_by_http(file, "urgent") == "accepted")
        self.require_fault(self.ground_nodes, "has no intact .crossflow/journal")
        for backup, path in zip(backups, paths):
            backup.rename(path)

    def damage_staging(self, store: Path) -> None:
        """An upload is in staging/ until its verification starts, after which damage is not detectable."""
        def damage_uploads() -> bool:
            with self.pause_store_users():
                paths = [path for path in store.glob(".crossflow/staging/*/*/content") if path.stat().st_size]
                for path in paths:
                    with path.open("r+b") as file:
                        file.write(self.random.randbytes(path.stat().st_size))
            return bool(paths)

        self.record_mistake("staging_damaged")
        wait_until(damage_uploads)
        time.sleep(1)
        self.record_mistake("staging_deleted")
        with self.pause_store_users():
            shutil.rmtree(store / ".crossflow/staging", ignore_errors=True)

    def resolve_publications(self) -> None:
        """Asks the tenant about each file that the restore has left without evidence."""
        for node in self.ground_nodes:
            stores = node.send_request("GET", "/v1/stores").json["stores"]
            for file in [file for store in stores for file in store["unresolved_files"]]:
                self.tenant.take_releases()
                was_published = any((event.kind, event.key) == ("release", format_key(file)) for event in self.history)
                query = urlencode(file | {"outcome": "published" if was_published else "lost"})
                node.send_request("POST", f"/v1/stores/resolve?{query}")

    def restore_store(self, store: Path) -> None:
        with self.pause_store_users():
            backup = store.with_suffix(".backup")
            subprocess.run(["cp", "--archive", store, backup], check=True)  # A tombstone can be a device node.
            known_keys = self.query_keys(store, RELEASE_QUERY)
        self.wait_for_receipt(store, known_keys)
        self.record_mistake("store_restored")
        with self.pause_store_users():
            # The catalog has every other release. These may have been renamed, and only the lost store shows that.
            self.history.extend(Event("record_loss", key=key) for key in self.query_keys(store, PINNED_CLAIM_QUERY))
            store.rename(store.with_suffix(".lost"))
            backup.rename(store)
        self.require_fault(self.ground_nodes[:1], "store adopt")
        index = str(self.tenant.store_directories.index(store))
        wait_until(lambda: "Adopted" in run_crossflow("store", "adopt", "--index", index, "--socket",
                                                      self.ground_nodes[0].socket_path).stdout)
