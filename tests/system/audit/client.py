"""Uses one satellite through its HTTP API, the command line and its watched directory, and records each result."""

import http.client
import json
import subprocess
import time
from contextlib import suppress
from dataclasses import dataclass
from typing import Any
from urllib.parse import quote, urlencode

from audit.history import PREFIX_BYTES, Event, History, compute_hash, format_key, make_status_event
from audit.tenant import Tenant
from local_fleet import BINARY, Node, Response

HTTP_OUTCOMES = {200: "accepted", 201: "accepted", 409: "conflict", 507: "refused"}
# Exit codes 1 and 6 can also describe an accepted transfer, and 5 follows the loss of a disk.
EXIT_OUTCOMES = {0: "accepted", 1: "unknown", 3: "refused", 4: "unknown", 5: "unknown", 6: "unknown"}


@dataclass(frozen=True)
class File:
    tenant: str
    file_id: str
    name: str
    contents: bytes

    @property
    def key(self) -> str:
        return f"{self.tenant}/{self.file_id}" if self.file_id else ""


class Client:
    """Thread-safe, except for poll_events()."""

    def __init__(self, name: str, node: Node, tenant: Tenant, history: History) -> None:
        self.name = name
        self.node = node
        self.tenant = tenant
        self.history = history
        self.event_cursor = ""

    def record_file_event(self, kind: str, outcome: str, file: File, start: float) -> None:
        sha256, size = compute_hash(file.contents), len(file.contents)
        self.history.append(Event(kind, outcome, self.name, file.key, file.name, sha256, size,
                                  prefix=file.contents[:PREFIX_BYTES].hex(), start=start))

    def record_anomaly(self, description: str) -> None:
        self.history.append(Event("anomaly", description, self.name))

    def record_statuses(self, transfers: list[Any], start: float, kind: str = "status") -> None:
        if any(transfer["state"] == "acknowledged" for transfer in transfers):
            self.tenant.take_releases()
        self.history.extend([make_status_event(kind, self.name, transfer, start) for transfer in transfers])

    def send_request(self, method: str, target: str, body: Any = None) -> Response | None:
        """Returns None if the node is unavailable."""
        try:
            response = self.node.send_request(method, target, body)
        except (OSError, http.client.HTTPException):
            return None
        is_unexplained_refusal = response.status == 507 and not (response.headers["Retry-After"] and response.text)
        if response.status not in (200, 201, 404, 409, 503, 507) or is_unexplained_refusal:
            self.record_anomaly(f"{method} {target} returned {response.status}: {response.text}")
        return None if response.status == 503 else response

    def submit_by_http(self, file: File, priority: str = "normal", is_chunked: bool = False) -> str:
        """Returns the outcome."""
        start = time.monotonic()
        body = iter([file.contents[:1000], file.contents[1000:]]) if is_chunked else file.contents
        response = self.send_request("POST", format_submit_target(file, priority), body)
        outcome = HTTP_OUTCOMES.get(response.status, "unknown") if response else "unknown"
        self.record_file_event("submit", outcome, file, start)
        if response and outcome == "accepted":
            self.record_statuses([response.json], start)
        return outcome

    def submit_truncated_body(self, file: File, is_chunked: bool) -> None:
        size = len(file.contents)
        framing = f"Transfer-Encoding: chunked\r\n\r\n{size:x}" if is_chunked else f"Content-Length: {size + 3}\r\n"
        header = f"POST {format_submit_target(file, 'normal')} HTTP/1.1\r\nHost: localhost\r\n{framing}\r\n"
        self.record_file_event("submit", "truncated", file, time.monotonic())
        with suppress(OSError), self.node.connect() as connection:
            connection.sendall(header.encode() + file.contents + b"\r\n")

    def submit_by_command(self, file: File, *options: str) -> None:
        path = self.node.log_path.with_name(f"input-{self.name}-{compute_hash(file.name.encode())}")
        path.write_bytes(file.contents)
        command = [str(BINARY), "send", "--json", "-s", str(self.node.socket_path), "-t", file.tenant, *options]
        command += ["--name", file.name, str(path)] + (["--file-id", file.file_id] if file.file_id else [])
        start = time.monotonic()
        result = subprocess.run(command, capture_output=True, text=True)
        transfers = [line for line in map(json.loads, result.stdout.splitlines()) if "error" not in line]
        outcome = EXIT_OUTCOMES.get(result.returncode, "unknown")
        if transfers or not path.exists():
            outcome = "accepted"
        self.record_file_event("submit", outcome, file, start)
        self.record_statuses(transfers, start)
        if result.returncode not in EXIT_OUTCOMES or not (path.exists() or "--move" in options):
            self.record_anomaly(f"{command} exited with {result.returncode}; input exists: {path.exists()}")
        if result.returncode == 0 and "--wait" in options and transfers[-1]["state"] != "acknowledged":
            self.record_anomaly(f"{command} succeeded without an acknowledgement")
        path.unlink(missing_ok=True)

    def write_watched_file(self, file: File, is_renamed: bool) -> None:
        """Without `is_renamed`, the file stays open and half written for longer than settle_s."""
        [watch] = self.node.settings["watch"]
        path = watch["directory"] / file.name
        path.parent.mkdir(exist_ok=True)
        written_path = path.with_suffix(".tmp") if is_renamed else path
        start = time.monotonic()
        with written_path.open("wb", buffering=0) as output:
            output.write(file.contents[:len(file.contents) // 2])
            time.sleep(0 if is_renamed else 3 * watch["settle_s"])
            output.write(file.contents[len(file.contents) // 2:])
        if is_renamed:
            written_path.rename(path)
        self.record_file_event("watch", "move" if watch["move"] else "keep", file, start)

    def change_transfer(self, action: str, key: str, name: str) -> None:
        start = time.monotonic()
        response = self.send_request("POST", f"/v1/transfers/{quote(key)}/{action}")
        outcome = "confirmed" if response and response.status == 200 else "unknown"
        self.history.append(Event(action, outcome, self.name, key, name, start=start))

    def cancel_conflicts(self) -> None:
        """Their kept copies would otherwise fill a small spool."""
        for transfer in self.list_transfers("conflict"):
            self.change_transfer("cancel", format_key(transfer), transfer["name"])

    def list_transfers(self, state: str = "") -> list[Any]:
        """The list is incomplete if the node is unavailable."""
        transfers: list[Any] = []
        query = {"state": state} if state else {}
        while (page := self.send_request("GET", "/v1/transfers?" + urlencode(query))) and page.json["transfers"]:
            transfers += page.json["transfers"]
            query["after"] = format_key(transfers[-1])
        return transfers

    def poll_events(self) -> None:
        """Records each final state as soon as the node reports it, and every state after a restart."""
        start = time.monotonic()
        response = self.send_request("GET", "/v1/events?" + urlencode({"cursor": self.event_cursor, "timeout_s": 0.3}))
        if not response:
            return
        self.event_cursor = response.json["cursor"]
        self.record_statuses(response.json["events"], start=0)  # An event can be older than the request.
        if response.json["has_gap"]:
            self.record_statuses(self.list_transfers(), start)


def format_submit_target(file: File, priority: str) -> str:
    parameters = {"tenant": file.tenant, "file_id": file.file_id, "name": file.name, "priority": priority}
    return "/v1/transfers?" + urlencode(parameters)
