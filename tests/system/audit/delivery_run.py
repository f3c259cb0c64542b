"""Delivers two tenants' files to a bucket, a directory and two webhooks, while every process is killed."""

import base64
import hashlib
import json
import os
import random
import re
import signal
import socket
import subprocess
import sys
from contextlib import ExitStack, suppress
from functools import partial
from http.client import HTTPException
from pathlib import Path
from typing import Any
from urllib.parse import urlencode
from xml.etree import ElementTree

from catalog_access import run_sql
from local_fleet import BINARY, TIMEOUT_S, LocalFleet, Response, find_free_port, link_nodes, run_crossflow, wait_until
from minio_server import ACCESS_KEY_ID, BUCKET, SECRET_ACCESS_KEY, MinioServer

from . import webhook_receiver
from .delivery_checks import Copy, DeliveryHistory, SentFile, check_events
from .threads import make_loop, run_loops

PRODUCT_FILE_COUNT = 3


class Service:
    """A process that can be killed and restarted. Its output goes to `log_path`."""

    def __init__(self, command: list[Any], log_path: Path) -> None:
        self.command, self.log_path = command, log_path
        self.start_process()

    def start_process(self) -> None:
        environment = os.environ | {"no_proxy": "*", "AWS_SHARED_CREDENTIALS_FILE": "profiles"}
        with self.log_path.open("ab") as log:
            options = {"cwd": self.log_path.parent, "env": environment, "stdout": log, "stderr": log}
            self.process = subprocess.Popen(self.command, **options)

    def kill_process(self) -> None:
        self.process.kill()
        assert self.process.wait() == -signal.SIGKILL, self.log_path.read_text()[-2000:]


class Customer:
    """One tenant's client, deliver process and webhook receiver."""

    def __init__(self, tenant: str, destination: str, fleet: LocalFleet, s3_address: str, stack: ExitStack) -> None:
        self.tenant, self.fleet, self.s3_address = tenant, fleet, s3_address
        self.random = random.Random(tenant)
        self.history = DeliveryHistory(destination, self.random.randbytes(32))
        self.repeated_ids: set[str] = set()
        self.interrupted_ids: set[str] = set()
        self.requests_path = fleet.directory / f"{tenant}.requests"
        self.requests_path.touch()
        (fleet.directory / f"{tenant}.secret").write_bytes(base64.b64encode(self.history.secret))
        port = find_free_port(socket.SOCK_STREAM)
        command = [sys.executable, "-IS", webhook_receiver.__file__, str(port), self.requests_path, s3_address]
        self.receiver = Service(command, fleet.directory / f"{tenant}-receiver.log")
        stack.callback(self.receiver.kill_process)
        command = [BINARY, "releases", "deliver", "--follow", "--store", "store", "--tenant", tenant]
        command += ["--to", destination, *(["--profile", "customer"] if destination.startswith("s3:") else [])]
        command += ["--webhook", f"http://127.0.0.1:{port}", "--webhook-secret", f"{tenant}.secret"]
        self.deliverer = Service(command, fleet.directory / f"{tenant}-deliver.log")
        stack.callback(self.deliverer.kill_process)

    def send_request(self, method: str, target: str, body: bytes | None = None) -> Response:
        """Repeats the request while the satellite is down. It must refuse nothing, because its spool has space."""
        responses = []
        attempt_count = 0

        def try_request() -> bool:
            nonlocal attempt_count
            attempt_count += 1
            with suppress(OSError, HTTPException):
                responses.append(self.fleet.nodes["source"].send_request(method, target, body))
            return bool(responses)

        wait_until(try_request)
        # Only a repeated submission may find its file in the spool.
        expected_statuses = (201,) if method == "POST" and attempt_count == 1 else (200, 201)
        assert responses[0].status in expected_statuses, responses[0].text
        return responses[0]

    def submit_files(self) -> None:
        """Submits one product, or as many separate files that compete for one name."""
        group = f"{self.tenant}-{len(self.history.sent_files)}"
        product = self.random.choice([group, None])
        for index in range(PRODUCT_FILE_COUNT):
            file_id = f"{group}-{index}"
            name = f"bands/{index}.tif" if product else f"{group}.tif"
            query = {"tenant": self.tenant, "file_id": file_id, "name": name}
            if product:
                query["metadata.crossflow.product"] = product
                query["metadata.crossflow.product_file_count"] = str(PRODUCT_FILE_COUNT)
            content = self.random.randbytes(self.random.choice([100, 10_000, 200_000]))
            self.send_request("POST", f"/v1/transfers?{urlencode(query)}", content)
            path, sha256 = f"{product}/{name}" if product else name, hashlib.sha256(content).hexdigest()
            self.history.sent_files[file_id] = SentFile(path, len(content), sha256, product)

    def list_versions(self) -> set[tuple[str, str]]:
        """Returns the location and the version of each visible file."""
        if not self.history.destination.startswith("s3:"):
            # Unlike rglob(), os.walk() tolerates a staging directory that disappears during the scan.
            entries = os.walk(self.history.destination)
            paths = [Path(directory, name) for directory, _, names in entries for name in names if name[0] != "."]
            return {(str(path), str(path.stat().st_mtime_ns)) for path in paths}
        listing = webhook_receiver.read_location(f"s3://{BUCKET}?list-type=2", self.s3_address)
        return {
            (f"s3://{BUCKET}/{entry.findtext('{*}Key')}", entry.findtext("{*}LastModified", ""))
            for entry in ElementTree.fromstring(listing or "<empty/>").iterfind("{*}Contents")
        }

    def record_copies(self) -> None:
        with suppress(ConnectionError):
            known_versions = {(copy.location, copy.version) for copy in self.history.copies}
            for location, version in self.list_versions() - known_versions:
                sha256 = webhook_receiver.hash_location(location, self.s3_address)
                self.history.copies.append(Copy(location, version, sha256))

    def query_store(self, *arguments: str) -> list[Any]:
        options = "--json", "--store", "store", "--tenant", self.tenant
        return list(map(json.loads, run_crossflow(*arguments, *options, cwd=self.fleet.directory).stdout.splitlines()))

    def list_acknowledged_ids(self) -> set[str]:
        target = f"/v1/transfers?tenant={self.tenant}&state=acknowledged&limit=1000"
        return {item["file_id"] for item in self.send_request("GET", target).json["transfers"]}

    def record_log(self) -> None:
        acknowledged_ids = self.list_acknowledged_ids()
        releases = self.query_store("releases", "list", "--cursor", f"{self.tenant}.cursor")
        self.history.logged_ids |= {release["file_id"] for release in releases}
        self.history.unlogged_acknowledged_ids |= acknowledged_ids - self.history.logged_ids

    def has_all_receipts(self) -> bool:
        return self.list_acknowledged_ids() == self.history.sent_files.keys()

    def has_all_events(self) -> bool:
        self.history.requests = list(map(json.loads, self.requests_path.read_text().split("\n")[:-1]))
        return all(check != "missing_event" for check, _ in check_events(self.history))

    def repeat_uncertain_deliveries(self) -> None:
        """Uses --again as the manual prescribes, once for each file whose upload a killed MinIO has lost."""
        log = self.deliverer.log_path.read_text()
        file_ids = set(re.findall(r"/(\S+) yet: cannot tell whether", log)) - self.repeated_ids
        assert file_ids <= self.interrupted_ids, f"no kill of MinIO explains {file_ids - self.interrupted_ids}"
        if file_ids:
            self.repeated_ids |= file_ids
            self.deliverer.kill_process()
            command = ["--again" if word == "--follow" else word for word in self.deliverer.command]
            assert Service([*command, *file_ids], self.deliverer.log_path).process.wait(TIMEOUT_S) == 0
            self.deliverer.start_process()

    def kill_during_delivery(self, target: Service | MinioServer) -> None:
        """Kills `target` directly after the deliver process has written a record, because both are usually idle."""
        def read_rows() -> list[str]:
            return run_sql(self.fleet, f"SELECT state || ' ' || file_id FROM deliveries WHERE tenant = '{self.tenant}'")

        previous_rows = read_rows()
        wait_until(lambda: read_rows() != previous_rows, interval_s=0.001)
        target.kill_process()
        if isinstance(target, MinioServer):  # Only a publication that is in progress can lose its upload.
            self.interrupted_ids |= {row.split()[1] for row in read_rows() if row.startswith("staged")}


def start_minio(minio: MinioServer) -> None:
    """The bucket is readable without credentials, for the observers."""
    minio.start_process()
    statement = {"Effect": "Allow", "Principal": "*", "Action": ["s3:GetObject", "s3:ListBucket"]}
    statement["Resource"] = [f"arn:aws:s3:::{BUCKET}", f"arn:aws:s3:::{BUCKET}/*"]
    policy = json.dumps({"Version": "2012-10-17", "Statement": [statement]})
    response = minio.send_request(f"{BUCKET}?policy=", "--request", "PUT", "--data-binary", policy)
    assert response.startswith("HTTP/1.1 204"), response
    (minio.directory / "profiles").write_text(
        f"[customer]\nendpoint_url = http://{minio.address}\n"
        f"aws_access_key_id = {ACCESS_KEY_ID}\naws_secret_access_key = {SECRET_ACCESS_KEY}\n"
    )


def inject_faults(fleet: LocalFleet, minio: MinioServer, customers: list[Customer], seed: int) -> None:
    """Kills each process once, in a random order. All but the source stay down until a tenant has submitted more."""
    faults = [(partial(customers[0].kill_during_delivery, minio), minio.start_process)]
    source = fleet.nodes["source"]

    def restart_source() -> None:
        source.stop(signal.SIGKILL)
        source.start()

    faults.append((restart_source, lambda: None))
    for name in "station", "ground", "ground-2":
        faults.append((partial(fleet.nodes[name].stop, signal.SIGKILL), fleet.nodes[name].start))
    for customer in customers:
        faults.append((partial(customer.kill_during_delivery, customer.deliverer), customer.deliverer.start_process))
        faults.append((customer.receiver.kill_process, customer.receiver.start_process))
    random.Random(seed).shuffle(faults)
    sent_files = customers[0].history.sent_files
    for kill_process, start_process in faults:
        kill_process()
        previous_count = len(sent_files)
        wait_until(lambda: len(sent_files) > previous_count)
        start_process()


def run_deliveries(fleet: LocalFleet, seeds: range) -> list[DeliveryHistory]:
    """Runs one round of faults for each seed. Fails with a timeout if a tenant's deliveries stall."""
    fleet.add_chain().settings["tenants"] = [{"name": "imaging"}, {"name": "weather"}]
    link_nodes(fleet.nodes["station"], fleet.add_node("ground-2", "ground"), 200)
    (fleet.directory / "inbox").mkdir()
    fleet.start_nodes()
    with ExitStack() as stack:
        minio = MinioServer(fleet.directory)
        stack.callback(minio.kill_process)
        start_minio(minio)
        imaging = Customer("imaging", f"s3://{BUCKET}/incoming", fleet, minio.address, stack)
        weather = Customer("weather", str(fleet.directory / "inbox"), fleet, minio.address, stack)
        customers = [imaging, weather]
        observers = [make_loop(customer.record_copies, 0.3) for customer in customers]
        observers += [make_loop(customer.record_log, 0.5) for customer in customers]
        with run_loops(observers):
            with run_loops([make_loop(customer.submit_files, 0.3) for customer in customers]):
                for seed in seeds:
                    inject_faults(fleet, minio, customers, seed)

            # While imaging's bucket hangs, both tenants get their receipts, and weather gets its files and events.
            assert minio.process
            minio.process.send_signal(signal.SIGSTOP)
            try:
                for customer in customers:
                    customer.submit_files()
                for condition in weather.has_all_events, weather.has_all_receipts, imaging.has_all_receipts:
                    wait_until(condition, interval_s=0.1)
                assert not imaging.has_all_events()
            finally:
                minio.process.send_signal(signal.SIGCONT)
            with run_loops([make_loop(imaging.repeat_uncertain_deliveries, 0.5)]):
                wait_until(imaging.has_all_events, interval_s=0.1)

        for customer in customers:
            customer.record_copies()
            customer.record_log()
            [usage] = customer.query_store("usage")
            customer.history.usage = usage["file_count"], usage["size_bytes"]
        return [customer.history for customer in customers]
