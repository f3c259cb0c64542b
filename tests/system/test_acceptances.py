"""The catalog's record of each accepted file, and what operators and tenants learn from it."""

import json
import os
import re
import signal
import subprocess
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import datetime, timezone
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import pytest
import yaml

from browser import Browser, get_http_status
from fleet_operator import Operator
from local_fleet import BINARY, REPOSITORY, TENANT, LocalFleet, Node, run_crossflow, wait_until
from operations_page import serve_page

SCHEMAS = yaml.safe_load((REPOSITORY / "docs/openapi.yaml").read_text())["components"]["schemas"]
TOKEN = "0123456789abcdef" * 2
OTHER_TOKEN = TOKEN[::-1]
HELD = {"transmit_start": 4e9}


def start_chain(fleet: LocalFleet, rate_mbps: float = 200, **settings: Any) -> tuple[Node, Operator]:
    source = fleet.add_chain(rate_mbps=rate_mbps)
    source.settings |= settings
    for node in fleet.nodes.values():
        node.settings["tenants"].append({"name": "other"})
    fleet.start_nodes()
    operator = Operator(fleet)
    operator.wait_for_nodes("source")
    return source, operator


def send_product(fleet: LocalFleet, product: str, sizes: dict[str, int]) -> dict[str, str]:
    """Returns the file ID of each name."""
    directory = fleet.directory / product
    directory.mkdir()
    for name, size in sizes.items():
        (directory / name).write_bytes(os.urandom(size))
    transfers = fleet.nodes["source"].send_files("--product", product, directory)
    return {Path(transfer["name"]).name: transfer["file_id"] for transfer in transfers}


def get_progress(fleet: LocalFleet, order_id: str, tenant: str = TENANT) -> Any:
    response = fleet.nodes["ground"].send_request("GET", f"/v1/progress/{order_id}?tenant={tenant}")
    return response.json if response.status == 200 else {}


@contextmanager
def run_release_command(fleet: LocalFleet, *arguments: str | Path) -> Iterator[subprocess.Popen[str]]:
    command = [BINARY, "releases", *arguments, "--store", fleet.store_directory]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.terminate()


@contextmanager
def serve_tenants(fleet: LocalFleet) -> Iterator[str]:
    """Yields the URL."""
    (fleet.directory / f"{TENANT}.token").write_text(TOKEN)
    (fleet.directory / "other.token").write_text(OTHER_TOKEN)
    with run_release_command(fleet, "serve", "--tokens", fleet.directory, "--listen", "127.0.0.1:0") as process:
        assert process.stdout
        yield process.stdout.readline().split()[-1]


@contextmanager
def collect_events(fleet: LocalFleet, rejected_count: int = 0) -> Iterator[list[Any]]:
    """Runs the tenant's delivery. Its webhook rejects the first `rejected_count` requests."""
    events: list[Any] = []
    statuses = iter([500] * rejected_count)

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            event = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            status = next(statuses, 204)
            if status == 204:
                events.append(event)
            self.send_response(status)
            self.end_headers()

    secret_path = fleet.directory / "secret"
    secret_path.write_text("A" * 44)
    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        options = ["--webhook", f"http://127.0.0.1:{server.server_port}/", "--webhook-secret", str(secret_path)]
        try:
            with run_release_command(fleet, "deliver", "--follow", "--tenant", TENANT, "--product-timeout=3s", *options):
                yield events
        finally:
            server.shutdown()


def select_events(events: list[Any], event_type: str) -> list[Any]:
    return [event["data"] for event in events if event["type"] == event_type]


def test_a_tenant_follows_a_product_and_sees_no_other_tenants(fleet: LocalFleet) -> None:
    source, operator = start_chain(fleet, rate_mbps=8)
    file_ids = send_product(fleet, "order", {"preview": 1000, "scene": 60_000_000})
    wait_until(lambda: (progress := get_progress(fleet, "order")).get("estimated_time")
               and progress["released_count"] == 1 and progress["sent_bytes"] > 1000)
    with serve_tenants(fleet) as url:

        def run_status(tenant: str, token_owner: str, *arguments: str, exit_code: int = 0) -> Any:
            options = ["--url", url, "--token-file", str(fleet.directory / f"{token_owner}.token"), "--tenant", tenant]
            return run_crossflow("releases", "status", *options, *arguments, exit_code=exit_code)

        progress = json.loads(run_status(TENANT, TENANT, "order", "--json").stdout)
        assert set(progress) == set(SCHEMAS["Progress"]["properties"])
        assert set(progress["files"][0]) == set(SCHEMAS["Progress"]["properties"]["files"]["items"]["properties"])
        assert [progress[key] for key in ("kind", "state", "file_count", "size_bytes")] == ["product", "open", 2, 60_001_000]
        assert [(file["file_id"], file["state"]) for file in progress["files"]] == [
            (file_ids["scene"], "sending"), (file_ids["preview"], "released")]
        assert datetime.fromisoformat(progress["estimated_time"]) > datetime.now(timezone.utc)
        assert re.search(r"order: open, 1 of 2 files released, .*, estimated 2", run_status(TENANT, TENANT, "order").stdout)
        assert json.loads(run_status(TENANT, TENANT, file_ids["preview"], "--json").stdout)["state"] == "released"

        for order_id in "order", file_ids["scene"], file_ids["preview"]:
            assert "no satellite has reported" in run_status("other", "other", order_id, exit_code=5).stderr
            headers = {"Authorization": f"Bearer {OTHER_TOKEN}"}
            assert get_http_status(f"{url}v1/progress/{order_id}?tenant={TENANT}", headers=headers) == 401
        assert "file ID" in run_status(TENANT, TENANT, "a b", exit_code=2).stderr
    assert "needs --tenant" in run_crossflow("releases", "status", "--store", fleet.store_directory, "order",
                                             exit_code=2).stderr

    assert "1 of 2 files released" in operator.ground.run_client("status", f"{TENANT}/order").stdout
    source.run_client("cancel", f"{TENANT}/{file_ids['scene']}")
    assert "is incomplete" in operator.ground.run_client("status", "--wait", f"{TENANT}/order", exit_code=6).stderr
    assert get_progress(fleet, file_ids["scene"])["state"] == "cancelled"


def test_both_pages_show_the_progress_of_a_product(fleet: LocalFleet, browser: Browser) -> None:
    _, operator = start_chain(fleet, rate_mbps=2)
    name = "<b>scene.tif"
    send_product(fleet, "order", {"preview": 1000, name: 60_000_000})
    wait_until(lambda: get_progress(fleet, "order").get("estimated_time"))
    with serve_tenants(fleet) as url:
        browser.driver.get(url)
        for token, text in (OTHER_TOKEN, "not that of this tenant"), (TOKEN, "open, 1 of 2 files released"):
            for field, value in ("#tenant", TENANT), ("#token", token), ("#order", "order"):
                browser.fill_field(field, value)
            browser.click_button("order-form", "Show")
            browser.wait_for_text("summary", text)
        assert "estimated for" in browser.get_text("summary")
        scene, preview = browser.read_table("files")
        assert name in scene["File"] and "UTC" in scene["Estimated arrival"] and preview["State"] == "Released"
        assert browser.list_overflowing_elements() == []
    with serve_page(operator.ground.socket_path) as url:
        browser.load_page(url)
        browser.fill_field("#search-text", "order")
        browser.click_button("search-form", "Search")
        browser.wait_for_text("search-progress", "Product order: open, 1 of 2 files released")


def test_webhooks_announce_a_cancelled_file_and_name_it_as_missing(fleet: LocalFleet) -> None:
    source, _ = start_chain(fleet, rate_mbps=2)
    file_ids = send_product(fleet, "order", {"preview": 1000, "scene": 50_000_000, "mask": 60_000_000})
    wait_until(lambda: len(get_progress(fleet, "order").get("files", [])) == 3)
    source.run_client("cancel", "--wait", f"{TENANT}/{file_ids['scene']}")
    wait_until(lambda: get_progress(fleet, file_ids["scene"]).get("files", [{}])[0].get("finished_time"))
    with collect_events(fleet, rejected_count=2) as events:
        wait_until(lambda: select_events(events, "product.incomplete") and select_events(events, "file.cancelled"))
    [cancelled] = select_events(events, "file.cancelled")
    assert [cancelled[key] for key in ("file_id", "size", "satellite", "product")] == [
        file_ids["scene"], 50_000_000, "source", "order"]
    [incomplete] = select_events(events, "product.incomplete")
    assert incomplete["file_ids"] == [file_ids["preview"]]
    assert {file["file_id"]: file["state"] for file in incomplete["missing"]} == {
        file_ids["scene"]: "cancelled", file_ids["mask"]: "queued"}
