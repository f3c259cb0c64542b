"""The processes, volumes and network of the deployment. It needs its own network and mount namespaces."""

import base64
import http.client
import json
import os
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from dataclasses import dataclass, field
from itertools import count
from pathlib import Path
from typing import Any

from audit.deployment.record import Event, Recorder
from local_fleet import BINARY, LocalFleet, link_nodes
from minio_server import BUCKET, MinioServer
from postgres_server import PostgresServer

SATELLITES = [f"sat-{index}" for index in range(6)]
STATIONS = ["station-0", "station-1"]
GROUND_NODES = ["ground-0", "ground-1", "ground-2"]
TENANT_WEIGHTS = {"imaging": 45, "radar": 25, "weather": 22, "ais": 8}
TWO_COPY_TENANT = "radar"
DELIVERY_TENANTS = "imaging", "radar", "ais"  # "weather" takes its files from the stores.
WATCH_TENANTS = {"imaging": True, "weather": False}  # The value of `move`.
SEGMENT_BYTES = 5 << 20
WEBHOOK_SECRET = bytes(range(32))
WEBHOOK_PORT, TENANT_API_PORT = 8470, 8471
FIRST_GROUP_ID = 41_000  # Each ground node has its own group, by which nftables selects its TCP connections.
COMMAND_TIMEOUT_S = 200


def run_shell(command: str) -> None:
    subprocess.run(command, shell=True, check=True)


def get_token(tenant: str) -> str:
    return tenant.encode().hex().ljust(64, "0")


class Service:
    """A process that is restarted after an exit, unless a fault holds `lock`."""

    def __init__(self, name: str, build_command: Callable[[], list[Any]], recorder: Recorder) -> None:
        self.name = name
        self.build_command = build_command
        self.recorder = recorder
        self.lock = threading.Lock()
        self.process: subprocess.Popen[bytes] | None = None

    def start_process(self) -> None:
        with open(f"{self.name}.log", "ab") as log:
            self.process = subprocess.Popen(self.build_command(), stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def send_signal(self, signal_number: int) -> None:
        assert self.process
        self.process.send_signal(signal_number)

    def stop_process(self, signal_number: int = signal.SIGKILL) -> None:
        assert self.process
        has_exited = self.process.poll() is not None
        self.process.send_signal(signal_number)
        with suppress(subprocess.TimeoutExpired):
            self.process.wait(90)
        if has_exited or self.process.returncode not in (0, -signal_number):
            log = Path(f"{self.name}.log").read_text(errors="replace")[-600:]
            self.recorder.add_event("exit", name=self.name, code=self.process.returncode, log=log)
        self.process.kill()
        self.process.wait()

    def restart_after_exit(self) -> None:
        if self.lock.acquire(blocking=False):
            if self.process and self.process.poll() is not None:
                self.stop_process()
                self.start_process()
            self.lock.release()


@dataclass
class Store:
    """A prefix of the bucket, or a directory on a tmpfs that is bound to its own mount point."""

    index: int
    location: str
    is_live: bool = True
    lock: threading.Lock = field(default_factory=threading.Lock)  # Held by a fault of its volume.

    @property
    def is_bucket(self) -> bool:
        return self.location.startswith("s3:")


class Site:
    """Its directory is the working directory."""

    def __init__(self, has_postgres: bool, cleanup: ExitStack) -> None:
        self.directory = Path.cwd()
        self.recorder = Recorder(Path("record.jsonl"))
        self.fleet = LocalFleet(self.directory)
        self.services: dict[str, Service] = {}
        self.rule_numbers = count()
        self.command_lock = threading.Lock()  # A restore holds it, so that no command opens the catalog.
        self.catalog_commands: set[subprocess.Popen[str]] = set()
        run_shell("ip link set lo up && nft add table ip audit")
        self.bucket = MinioServer(self.directory)
        self.bucket_lock = threading.Lock()
        cleanup.callback(self.bucket.kill_process)
        self.start_bucket()
        policy = {"Version": "2012-10-17", "Statement": [{
            "Effect": "Allow", "Principal": "*", "Action": "s3:*",
            "Resource": [f"arn:aws:s3:::{BUCKET}", f"arn:aws:s3:::{BUCKET}/*"]}]}
        assert " 204 " in self.bucket.send_request(f"{BUCKET}?policy=", "-X", "PUT", "--data", json.dumps(policy))
        os.environ.update(self.bucket.client_environment)
        self.databases: list[PostgresServer] = []  # The primary, and its synchronous standby.
        self.database_lock = threading.Lock()
        if has_postgres:
            self.databases.append(cleanup.enter_context(PostgresServer()))
            self.databases.append(cleanup.enter_context(PostgresServer(self.databases[0])))
            self.databases[0].require_synchronous_standby()
            self.fleet.catalog = f"postgresql://crossflow@{','.join(item.address for item in self.databases)}/postgres"
        self.stores: list[Store] = []
        self.add_nodes()
        cleanup.enter_context(self.drop_packets(
            f"udp sport {{ {', '.join(str(self.get_port(name)) for name in SATELLITES)} }}"
            " numgen random mod 100 < 3"))

    def start_bucket(self) -> None:
        self.bucket.start_process(GOMAXPROCS="4")

    def add_nodes(self) -> None:
        tenants = [{"name": name} | ({"spool_quota_bytes": 1_500_000} if name == "ais" else {})
                   for name in TENANT_WEIGHTS]
        common = {"tenants": tenants, "mtu": 8000, "poll_interval_ms": 5, "packet_threads": 1}
        for index, name in enumerate(SATELLITES):
            watches = [{"directory": f"{name}.{tenant}", "tenant": tenant, "move": moves, "completion": "rename"}
                       for tenant, moves in WATCH_TENANTS.items()]
            for suffix in "archive", *WATCH_TENANTS:
                Path(f"{name}.{suffix}").mkdir()
            self.fleet.add_node(name, "satellite", **common, watch=watches, domain=f"plane-{index // 3}",
                                spool_bytes=80_000_000, min_segment_bytes=SEGMENT_BYTES, striped_file_bytes=12_000_000,
                                operations={"send_directories": [f"{name}.archive"]})
        for name in STATIONS + GROUND_NODES:
            self.fleet.add_node(name, name.split("-")[0], **common)
        self.links = [(name, SATELLITES[index - 1]) for index, name in enumerate(SATELLITES)]
        self.links += [("sat-1", "sat-4"), ("sat-0", "station-0"), ("sat-3", "station-1")]
        self.links += [(station, ground) for station in STATIONS for ground in GROUND_NODES]
        for first, second in self.links:
            link_nodes(self.fleet.nodes[first], self.fleet.nodes[second], 150 if first in SATELLITES else 400)
        for name, node in self.fleet.nodes.items():
            prefix = []
            if name in GROUND_NODES:
                prefix = ["setpriv", "--clear-groups", f"--regid={FIRST_GROUP_ID + GROUND_NODES.index(name)}"]
            self.add_service(name, lambda prefix=prefix, node=node: [
                *prefix, BINARY, "node", "--config", node.write_configuration()])

    def add_service(self, name: str, build_command: Callable[..., list[Any]]) -> None:
        self.services[name] = Service(name, build_command, self.recorder)

    def add_tenant_services(self) -> None:
        Path("webhook.secret").write_bytes(base64.b64encode(WEBHOOK_SECRET))
        Path("tokens").mkdir()
        for tenant in TENANT_WEIGHTS:
            Path(f"tokens/{tenant}.token").touch(0o600)
            Path(f"tokens/{tenant}.token").write_text(get_token(tenant))
        self.add_service("tenant-api", lambda: [BINARY, "releases", "serve", "--tokens", "tokens", "--listen",
                                                f"127.0.0.1:{TENANT_API_PORT}", self.get_store_option()])
        for tenant in DELIVERY_TENANTS:
            Path(f"{tenant}.inbox").mkdir()
            self.add_service(f"deliver-{tenant}", lambda tenant=tenant: [
                BINARY, *self.build_delivery_arguments(tenant), "--follow", self.get_store_option(),
                *["--remove-after", "0s"] * (tenant != TWO_COPY_TENANT)])

    def build_delivery_arguments(self, tenant: str) -> list[str]:
        destination = f"s3://{BUCKET}/inbox" if tenant == "ais" else str(self.directory / f"{tenant}.inbox")
        return ["releases", "deliver", "--tenant", tenant, "--to", destination, "--webhook-secret", "webhook.secret",
                "--webhook", f"http://127.0.0.1:{WEBHOOK_PORT}/"]

    def create_location(self, is_bucket: bool) -> Store:
        index = len(self.stores)
        if is_bucket:
            return Store(index, f"s3://{BUCKET}/store-{index}")
        run_shell(f"mkdir volume-{index} mount-{index} && mount -t tmpfs -o size=8g,mode=755 tmpfs volume-{index}"
                  f" && mkdir volume-{index}/store && mount --bind volume-{index} mount-{index}")
        return Store(index, str(self.directory / f"mount-{index}/store"))

    def append_store(self, store: Store) -> None:
        self.stores.append(store)
        for name in GROUND_NODES:
            self.fleet.nodes[name].settings["store"]["locations"] = [item.location for item in self.stores]

    def list_live_stores(self) -> list[Store]:
        return [store for store in self.stores if store.is_live]

    def get_store_option(self) -> str:
        return f"--store={self.list_live_stores()[0].location}"

    def get_port(self, node_name: str) -> int:
        return int(self.fleet.nodes[node_name].settings["listen"].split(":")[1])

    @contextmanager
    def drop_packets(self, *rules: str) -> Iterator[None]:
        """Each rule is an nftables match. It marks a packet at its socket, so that the sender sees no error."""
        chain = f"ip audit rules{next(self.rule_numbers)}"
        commands = [f"add chain {chain}{hook} {{ type filter hook {hook} priority 0; }}"
                    for hook in ("input", "output")]
        commands += [f"add rule {chain}output {rule} meta mark set 1" for rule in rules]
        commands.append(f"add rule {chain}input meta mark 1 drop")
        subprocess.run(["nft", "; ".join(commands)], check=True)
        try:
            yield
        finally:
            subprocess.run(["nft", f"delete chain {chain}output; delete chain {chain}input"], check=True)

    def send_request(self, node: str, method: str, target: str, body: Any = None) -> tuple[int, Any]:
        """Returns the status, which is 0 without a response, and the JSON body."""
        try:
            response = self.fleet.nodes[node].send_request(method, target, body)
            return response.status, response.json
        except (OSError, http.client.HTTPException):
            return 0, {}

    def record_request(self, kind: str, node: str, method: str, target: str, body: Any = None, **fields: Any) -> Event:
        start = time.time()
        status, value = self.send_request(node, method, target, body)
        return self.recorder.add_event(kind, start, node=node, target=target, status=status, objects=[value], **fields)

    def run_command(self, *arguments: Any, node: str | None = None) -> Event:
        """Without `node`, the command opens the catalog itself. Returns the fields of an event."""
        source = ["--socket", self.fleet.nodes[node].socket_path] if node else [self.get_store_option()]
        with ExitStack() as locks:
            if not node:
                locks.enter_context(self.command_lock)
            start = time.time()
            process = subprocess.Popen([BINARY, *arguments, "--json", *source], stdin=subprocess.DEVNULL,
                                       stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True, errors="replace")
            if not node:
                self.catalog_commands.add(process)
        try:
            output, error = process.communicate(timeout=COMMAND_TIMEOUT_S)
        except subprocess.TimeoutExpired:
            self.recorder.add_event("timeout", start, subject=arguments)
            process.kill()
            output, error = process.communicate()
        is_stopped = not node and process not in self.catalog_commands
        self.catalog_commands.discard(process)
        objects = [value for value in map(json.loads, output.split("\n")[:-1]) if list(value) != ["error"]]
        return {"start": start, "node": node, "arguments": arguments, "exit_code": process.returncode,
                "is_stopped": is_stopped, "objects": objects, "error": error[-20_000:]}

    def record_command(self, kind: str, *arguments: Any, node: str | None = None, **fields: Any) -> Event:
        return self.recorder.add_event(kind, **self.run_command(*arguments, node=node), **fields)

    def send_bucket_request(self, method: str, target: str) -> tuple[int, bytes]:
        return send_tcp_request(self.bucket.address, method, target)

    def wait_for(self, subject: str, condition: Callable[[], object], timeout_s: float = 180) -> bool:
        """Records how long it took, or the timeout."""
        start = time.time()
        while not condition():
            if time.time() > start + timeout_s:
                faults = {name: self.send_request(name, "GET", "/v1/node")[1].get("faults") for name in GROUND_NODES}
                self.recorder.add_event("timeout", start, subject=subject, faults=faults)
                return False
            time.sleep(0.5)
        self.recorder.add_event("wait", start, subject=subject)
        return True


def send_tcp_request(address: str, method: str, target: str, **headers: str) -> tuple[int, bytes]:
    """The status is 0 without a response."""
    with closing(http.client.HTTPConnection(address, timeout=60)) as connection:
        try:
            connection.request(method, target, headers=headers)
            response = connection.getresponse()
            return response.status, response.read()
        except (OSError, http.client.HTTPException):
            return 0, b""
