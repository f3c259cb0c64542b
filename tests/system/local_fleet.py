"""Configures and runs a few real nodes on loopback, for the system tests and the node benchmarks."""

import http.client
import json
import os
import re
import signal
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parents[2]
BINARY = Path(os.environ.get("CROSSFLOW_BINARY", REPOSITORY / "build/release/crossflow"))
PREVIOUS_BINARY = REPOSITORY / "build/released/1357db8/crossflow"  # The release that introduced format 2.
LAST_RELEASE_BINARY = REPOSITORY / "build/released/a541ae8/crossflow"  # The oldest supported peer.
TENANT = "imaging"
TIMEOUT_S = 120.0
# With "postgres", each fleet gets its own server.
DEFAULT_CATALOG = os.environ.get("CROSSFLOW_TEST_CATALOG") or "sqlite"


def run_crossflow(*arguments: str | Path, exit_code: int = 0, **options: Any) -> subprocess.CompletedProcess[str]:
    """Asserts the exit code. `options` go to subprocess.run()."""
    options.setdefault("timeout", TIMEOUT_S)
    if "input" in options:  # The test itself is the producer of this pipe.
        options["env"] = options.get("env", os.environ) | {"CROSSFLOW_ASSUME_FINISHED": "1"}
    result = subprocess.run([BINARY, *arguments], capture_output=True, text=True, errors="replace", **options)
    assert result.returncode == exit_code, f"exit code {result.returncode}: {result.stderr[-2000:]}"
    return result


def wait_until(condition: Callable[[], object], timeout_s: float = TIMEOUT_S, interval_s: float = 0.02) -> None:
    deadline = time.monotonic() + timeout_s
    while not condition():
        assert time.monotonic() < deadline, f"the condition is still false after {timeout_s} s"
        time.sleep(interval_s)


def format_toml_value(value: Any) -> str:
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key} = {format_toml_value(item)}" for key, item in value.items()) + "}"
    if isinstance(value, list):
        return "[" + ", ".join(map(format_toml_value, value)) + "]"
    return json.dumps(value, default=str, ensure_ascii=False)


def find_free_port(kind: socket.SocketKind = socket.SOCK_DGRAM) -> int:
    with socket.socket(socket.AF_INET, kind) as probe:
        probe.bind(("", 0))  # Concurrent tests share their loopback addresses, so the port must be free on all.
        return int(probe.getsockname()[1])


def remove_installation_key(key_directory: Path) -> None:
    """Leaves the CA's files as version 0.3.0 creates them."""
    for path in key_directory / "ca.crt", key_directory / "ca.key":
        path.write_text(re.sub(r"Installation-Key: \w+\n", "", path.read_text()))


@dataclass
class Response:
    status: int
    headers: http.client.HTTPMessage
    text: str

    @property
    def json(self) -> Any:
        return json.loads(self.text)


class Node:
    """`settings` is the configuration; changes apply at the next start() or reload()."""

    def __init__(self, directory: Path, name: str, settings: dict[str, Any]) -> None:
        self.settings = settings
        self.environment: dict[str, str] = {}
        self._binary: Path | None = None
        self.command_prefix: list[str] = []  # A program that sets up the process, and then executes the node.
        self.configuration_path = directory / f"{name}.toml"
        self.log_path = directory / f"{name}.log"
        self.socket_path = directory / name / "api.sock"
        self.process: subprocess.Popen[bytes] | None = None
        self.catalog = "sqlite"  # As for LocalFleet.

    @property
    def binary(self) -> Path | None:
        """Replaces BINARY for the node, but not for its clients."""
        return self._binary

    @binary.setter
    def binary(self, binary: Path | None) -> None:
        self._binary = binary
        if binary not in (None, BINARY) and "store" in self.settings:  # Such a ground node's CA is as old as it is.
            remove_installation_key(self.configuration_path.parent / "keys")

    def write_configuration(self) -> Path:
        settings = dict(self.settings)
        if self.catalog != "sqlite" and self.binary in (None, BINARY) and settings.get("store", {}).get("locations"):
            settings["store"] = {"catalog": self.catalog} | settings["store"]
        lines = (f"{key} = {format_toml_value(value)}\n" for key, value in settings.items())
        self.configuration_path.write_text("".join(lines))
        return self.configuration_path

    def get_executable(self) -> Path:
        """Returns the executable that accepts this node's configuration. Version 0.3.0 has only one."""
        binary = self.binary or BINARY
        testbed_binary = binary.with_name("crossflow-testbed")
        return testbed_binary if "emulation" in self.settings and testbed_binary.exists() else binary

    def start(self) -> None:
        binary = self.get_executable()
        command = [*self.command_prefix, str(binary), "node", "--config", str(self.write_configuration())]
        with self.log_path.open("ab") as log:
            self.process = subprocess.Popen(command, stderr=log, env=os.environ | self.environment)
        wait_until(self.is_ready)

    def is_ready(self) -> bool:
        assert self.process and self.process.poll() is None, self.log_path.read_text()
        try:
            return self.send_request("GET", "/v1/node").status == 200
        except OSError:
            return False

    def stop(self, signal_number: int = signal.SIGTERM) -> int:
        """Returns the exit code."""
        assert self.process
        self.process.send_signal(signal_number)
        exit_code = self.process.wait(TIMEOUT_S)
        self.process = None
        return exit_code

    def reload(self) -> Response:
        self.write_configuration()
        return self.send_request("POST", "/v1/reload")

    def connect(self) -> socket.socket:
        connection = socket.socket(socket.AF_UNIX)
        try:
            connection.connect(str(self.socket_path))
        except OSError:
            connection.close()
            raise
        connection.settimeout(TIMEOUT_S)
        return connection

    def send_request(self, method: str, target: str, body: Any = None) -> Response:
        with closing(http.client.HTTPConnection("localhost")) as connection:
            connection.sock = self.connect()
            connection.request(method, target, body)
            response = connection.getresponse()
            return Response(response.status, response.headers, response.read().decode())

    def get_report(self) -> Any:
        return self.send_request("GET", "/v1/node").json

    def get_faults(self) -> dict[str, str]:
        """Returns a message for each component that has a fault."""
        return {fault["component"]: fault["message"] for fault in self.get_report()["faults"]}

    def run_client(self, command: str, *arguments: str | Path, **options: Any) -> subprocess.CompletedProcess[str]:
        return run_crossflow(command, "--socket", self.socket_path, *arguments, **options)

    def send_files(self, *arguments: str | Path, **options: Any) -> list[Any]:
        """Returns the JSON lines of `crossflow send`."""
        output = self.run_client("send", "--json", "--tenant", TENANT, *arguments, **options).stdout
        return [json.loads(line) for line in output.splitlines()]

    def read_log_events(self, event: str) -> list[Any]:
        records = map(json.loads, self.log_path.read_text().split("\n")[:-1])
        return [record for record in records if record["event"] == event]


class LocalFleet:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.store_directory = directory / "store"
        self.catalog = "sqlite"  # Of the nodes that are added later: "sqlite", or a value of store.catalog.
        self.nodes: dict[str, Node] = {}
        run_crossflow("keys", "init", "--keys", directory / "keys")

    def issue_keys(self, role: str, *names: str) -> None:
        """add_node() issues missing keys, but one call for many names is much faster."""
        run_crossflow("keys", "issue", "--keys", self.directory / "keys", "--role", role, *names)

    def add_node(self, name: str, role: str, **settings: Any) -> Node:
        if not (self.directory / f"keys/{name}.crt").exists():
            self.issue_keys(role, name)
        keys = {"ca_certificate": "keys/ca.crt", "certificate": f"keys/{name}.crt", "private_key": f"keys/{name}.key"}
        defaults = {
            "state_directory": name,
            "listen": f"127.0.{len(self.nodes) // 250 + 1}.{len(self.nodes) % 250 + 1}:{find_free_port()}",
            "keys": keys,
            "log": {"format": "json"},
            "tenants": [{"name": TENANT}],
            "ports": [],
        }
        if role == "ground":
            self.store_directory.mkdir(exist_ok=True)
            defaults["store"] = {"locations": [self.store_directory]}
        self.nodes[name] = Node(self.directory, name, defaults | settings)
        self.nodes[name].catalog = self.catalog
        return self.nodes[name]

    def add_chain(self, relay_count: int = 0, rate_mbps: float = 200, **conditions: float) -> Node:
        """Adds and links the nodes source, relay-0..., station and ground. Returns the source."""
        chain = [self.add_node("source", "satellite")]
        chain += [self.add_node(f"relay-{index}", "satellite") for index in range(relay_count)]
        chain += [self.add_node("station", "station"), self.add_node("ground", "ground")]
        for first, second in zip(chain, chain[1:]):
            link_nodes(first, second, rate_mbps, **conditions)
        return chain[0]

    def start_nodes(self) -> None:
        with ThreadPoolExecutor() as executor:
            list(executor.map(Node.start, [node for node in self.nodes.values() if not node.process]))

    def get_catalog_path(self) -> Path:
        """Returns the default SQLite file, once a ground node has created it."""
        (path,) = self.directory.glob("catalog-*.sqlite")
        return path

    def get_release_path(self, transfer: Any) -> Path:
        return Path(self.store_directory, transfer["tenant"], transfer["file_id"], transfer["name"])


def link_nodes(first: Node, second: Node, rate_mbps: float, **conditions: float) -> None:
    """With `conditions`, which are keys of [[emulation.links]], the link is emulated."""
    ends = [(node, len(node.settings["ports"])) for node in (first, second)]
    for (node, port), (peer, peer_port) in ends, ends[::-1]:
        address = {"peer": peer.settings["listen"]}
        node.settings["ports"].append({"rate_mbps": rate_mbps} | ({} if conditions else address))
        if conditions:
            emulation = node.settings.setdefault("emulation", {"seed": sum(node.log_path.name.encode()), "links": []})
            emulation["links"].append(dict(address, port=port, peer_port=peer_port, rate_mbps=rate_mbps, **conditions))


@contextmanager
def create_fleet(parent_directory: Path | None = None, catalog: str = DEFAULT_CATALOG) -> Iterator[LocalFleet]:
    """At the end, asserts that SIGTERM stops each running node cleanly, and removes all files."""
    with tempfile.TemporaryDirectory(prefix="crossflow-", dir=parent_directory) as directory, ExitStack() as cleanup:
        fleet = LocalFleet(Path(directory).resolve())
        fleet.catalog = catalog
        if catalog == "postgres":
            from postgres_server import PostgresServer  # That module imports this one.

            fleet.catalog = cleanup.enter_context(PostgresServer()).uri
        try:
            yield fleet
            for node in fleet.nodes.values():
                assert not node.process or node.stop() == 0, node.log_path.read_text()[-4000:]
        finally:
            for node in fleet.nodes.values():
                if node.process:
                    node.stop(signal.SIGKILL)
