"""An operator commands a loaded satellite through two ground nodes, while nodes fail and ground nodes lose disks."""

import itertools
import json
import os
import random
import subprocess
import time
from contextlib import suppress
from http.client import HTTPException
from pathlib import Path
from typing import Any

from audit.fault_run import DRAIN_TIMEOUT_S, make_fault_loops
from audit.faults import DISK_FAULTS, PROCESS_FAULTS
from audit.history import Event, History, format_key
from audit.tenant import Tenant
from audit.threads import make_loop, run_loops
from fleet_operator import Operator
from local_fleet import BINARY, TENANT, TIMEOUT_S, LocalFleet, link_nodes, run_crossflow

GROUND_NAMES = ["ground", "ground-1"]
UPLOAD_NAME = "model"
# Every ground node asks a satellite in contact for the outcome of a withdrawn command within a few reports.
INQUIRY_DURATION_S = 5


class CommandRun:
    def __init__(self, fleet: LocalFleet, seed: int) -> None:
        self.fleet = fleet
        self.history: History = []
        self.tenant = Tenant([fleet.store_directory], self.history)
        self.upload_random, self.file_random = random.Random(f"{seed}/uploads"), random.Random(f"{seed}/files")
        self.versions, self.file_numbers = itertools.count(), itertools.count()
        self.upload_directory = fleet.directory / "uploads"
        self.upload_directory.mkdir()
        self.source = fleet.add_chain(relay_count=1, rate_mbps=20, loss=0.05, delay_ms=5)
        self.source.settings["operations"] = {"upload_directory": self.upload_directory}
        link_nodes(fleet.nodes["station"], fleet.add_node("ground-1", "ground"), 20, loss=0.05, delay_ms=5)
        fleet.start_nodes()
        self.operators = [Operator(fleet, name) for name in GROUND_NAMES]
        for operator in self.operators:
            operator.wait_for_nodes("source")

    def run_fleet_command(self, generator: random.Random, *arguments: str | Path) -> Any:
        """Returns the command's status, or an empty dictionary if the outcome is unknown."""
        environment = os.environ | generator.choice(self.operators).environment
        result = subprocess.run([BINARY, "fleet", *arguments, "--json"], env=environment, capture_output=True,
                                timeout=TIMEOUT_S)
        return json.loads(result.stdout) if result.returncode == 0 else {}

    def upload_version(self) -> None:
        version = next(self.versions)
        path = self.fleet.directory / UPLOAD_NAME
        path.write_text(f"{version:>20000}")
        status = self.run_fleet_command(self.upload_random, "upload", path, "source", "--replace", "--no-wait")
        outcome = "confirmed" if status.get("is_confirmed") else "unknown"
        self.history.append(Event("upload", outcome, key=status.get("id", ""), size=version))
        if self.upload_random.random() < 0.3 and status:
            self.history.append(Event("withdraw", key=status["id"]))
            self.run_fleet_command(self.upload_random, "withdraw", status["id"])

    def take_upload(self) -> None:
        with suppress(FileNotFoundError):
            path = (self.upload_directory / UPLOAD_NAME).rename(self.fleet.directory / "taken-upload")
            self.history.append(Event("effect", size=int(path.read_text())))

    def send_file(self) -> None:
        """Cancels half of the files at about the time of their release."""
        file_id = f"file-{next(self.file_numbers)}"
        key, contents = f"{TENANT}/{file_id}", self.file_random.randbytes(self.file_random.randrange(200_000))
        outcome = "unknown"
        with suppress(OSError, HTTPException):
            response = self.source.send_request("POST", f"/v1/transfers?tenant={TENANT}&file_id={file_id}", contents)
            outcome = "accepted" if response.status < 300 else "unknown"
        self.history.append(Event("submit", outcome, key=key))
        if self.file_random.random() < 0.5:
            time.sleep(self.file_random.uniform(0, 0.1))
            status = self.run_fleet_command(self.file_random, "cancel", key, "--node", "source", "--no-wait")
            self.history.append(Event("cancel", status.get("ledger_outcome") or "unknown", key=key))

    def read_log(self) -> None:
        options = *self.tenant.format_store_options(), "--cursor", self.fleet.directory / "cursor"
        for line in run_crossflow("releases", "list", "--json", *options).stdout.splitlines():
            self.history.append(Event("logged", key=format_key(json.loads(line))))

    def list_commands(self) -> History:
        return [Event("command", command["state"], name, command["id"]) for name in GROUND_NAMES for command in
                self.fleet.nodes[name].send_request("GET", "/v1/fleet/commands?limit=100000").json["commands"]]

    def is_drained(self) -> bool:
        has_pending_command = any(event.outcome in ("waiting", "running") for event in self.list_commands())
        return not has_pending_command and self.source.get_report()["sender"]["open_transfers"] == 0

    def drain_fleet(self) -> None:
        deadline = time.monotonic() + DRAIN_TIMEOUT_S
        while not self.is_drained() and time.monotonic() < deadline:
            time.sleep(0.3)
        if time.monotonic() >= deadline:
            self.history.append(Event("anomaly", f"not drained {DRAIN_TIMEOUT_S} s after the last fault"))
        time.sleep(INQUIRY_DURATION_S)
        self.history += self.list_commands()


def record_command_run(fleet: LocalFleet, seed: int, duration_s: float, fault_interval_s: float) -> History:
    """`fleet` must have no nodes."""
    run = CommandRun(fleet, seed)
    faults = {name: PROCESS_FAULTS + (DISK_FAULTS if name in GROUND_NAMES else []) for name in fleet.nodes}
    observers = [make_loop(run.tenant.take_releases, 0.01), make_loop(run.take_upload, 0.001)]
    observers.append(make_loop(run.read_log, 1))
    users = [make_loop(run.upload_version, 0.5), make_loop(run.send_file, 0.1)]
    with run_loops(observers):
        with run_loops(users + make_fault_loops(fleet, faults, seed, fault_interval_s, run.tenant)):
            time.sleep(duration_s)
        run.drain_fleet()
    run.read_log()
    return run.history
