"""Kills, stops, pauses and wipes nodes, and restarts them on old copies of their disks."""

import random
import shutil
import signal
import threading
import time

from audit.history import Event, History, compute_hash, find_embedded_hashes, select_events
from audit.tenant import Tenant
from local_fleet import Node

PROCESS_FAULTS = ["kill", "pause", "terminate"]
DISK_FAULTS = ["wipe", "old_disk"]


class FaultInjector:
    """Controls one node. Injectors are independent, so faults overlap."""

    def __init__(self, node: Node, kinds: list[str], seed: int, tenant: Tenant, history: History) -> None:
        self.node = node
        self.kinds = kinds
        self.tenant = tenant
        self.history = history
        self.state_directory = node.socket_path.parent
        self.name = self.state_directory.name
        self.snapshot_directory = self.state_directory.with_suffix(".snapshot")
        self.snapshot_time = 0.0
        self.random = random.Random(f"{seed}/{self.name}")

    def inject_faults(self, mean_interval_s: float, stop: threading.Event) -> None:
        """The node is running on return."""
        remaining_kinds: list[str] = []
        while not stop.wait(self.random.uniform(0, 2 * mean_interval_s)):
            remaining_kinds = remaining_kinds or self.random.sample(self.kinds, len(self.kinds))
            self.inject_fault(remaining_kinds.pop(), self.random.choice([0, 0.2, 1, mean_interval_s / 2]), stop)

    def inject_fault(self, kind: str, outage_s: float, stop: threading.Event) -> None:
        assert self.node.process
        if kind == "old_disk" and not self.snapshot_time:
            self.inject_fault("kill", 0, stop)
            stop.wait(1)
        self.history.append(Event("fault", kind, self.name))
        if kind == "pause":
            self.node.process.send_signal(signal.SIGSTOP)
            stop.wait(0.1 + 2 * outage_s)
            self.node.process.send_signal(signal.SIGCONT)
            return
        stop_time = time.monotonic()
        exit_code = self.node.stop(signal.SIGTERM if kind == "terminate" else signal.SIGKILL)
        if exit_code != (0 if kind == "terminate" else -signal.SIGKILL):
            self.history.append(Event("anomaly", f"exit code {exit_code} at the fault {kind}", self.name))
        self.scan_disk()
        if kind in DISK_FAULTS:
            self.replace_disk(keeps_snapshot=kind == "old_disk")
        elif kind == "kill":
            shutil.rmtree(self.snapshot_directory, ignore_errors=True)
            shutil.copytree(self.state_directory, self.snapshot_directory, ignore=shutil.ignore_patterns("*.sock"))
            self.snapshot_time = stop_time
        stop.wait(outage_s)
        self.node.start()

    def scan_disk(self) -> None:
        start = time.monotonic()
        self.tenant.take_releases()
        end = time.monotonic()
        contents = [path.read_bytes() for path in self.state_directory.rglob("*") if path.is_file()]
        hashes = set(map(compute_hash, contents))
        # The spool packs small files together, and during a burst larger ones too.
        excused = hashes | {event.sha256 for event in select_events(self.history, "release") if event.end <= end}
        missing = [event for event in select_events(self.history, "submit")
                   if event.node == self.name and event.outcome == "accepted" and event.sha256 not in excused]
        hashes |= find_embedded_hashes(b"".join(contents), missing)
        self.history.append(Event("disk", node=self.name, hashes=tuple(hashes), start=start, end=end))

    def replace_disk(self, keeps_snapshot: bool) -> None:
        shutil.rmtree(self.state_directory)
        if keeps_snapshot:
            shutil.copytree(self.snapshot_directory, self.state_directory)
        else:
            self.snapshot_time = 0.0
        self.history.append(Event("disk_loss", node=self.name, start=self.snapshot_time))
