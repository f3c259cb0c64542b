"""The catalog's record of each accepted file, and what operators and tenants learn from it."""

import json
import os
import re
import shutil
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
from catalog_access import adopt_store, refuse_rows, remove_catalog, run_sql
from fleet_operator import Operator
from local_fleet import BINARY, LAST_RELEASE_BINARY, REPOSITORY, TENANT, LocalFleet, Node, run_crossflow, wait_until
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
    for path in fleet.directory.glob("*.token"):
        path.chmod(0o600)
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
        options += ["--tenant", TENANT]
        try:
            with run_release_command(fleet, "deliver", "--follow", "--product-timeout=3s", *options):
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
        assert [progress[key] for key in ("kind", "state", "file_count", "size_bytes")] == [
            "product", "open", 2, 60_001_000]
        assert [(file["file_id"], file["state"]) for file in progress["files"]] == [
            (file_ids["scene"], "sending"), (file_ids["preview"], "released")]
        assert datetime.fromisoformat(progress["estimated_time"]) > datetime.now(timezone.utc)
        text = run_status(TENANT, TENANT, "order").stdout
        assert re.search(r"order: open, 1 of 2 files released, .*, estimated 2", text)
        assert json.loads(run_status(TENANT, TENANT, file_ids["preview"], "--json").stdout)["state"] == "released"

        for order_id in "order", file_ids["scene"], file_ids["preview"]:
            assert "no satellite has reported" in run_status("other", "other", order_id, exit_code=5).stderr
            headers = {"Authorization": f"Bearer {OTHER_TOKEN}"}
            assert get_http_status(f"{url}v1/progress/{order_id}?tenant={TENANT}", headers=headers) == 401
        assert "file ID" in run_status(TENANT, TENANT, "a/b", exit_code=2).stderr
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


def list_states(operator: Operator, *arguments: str) -> dict[str, str]:
    return {row["file_id"]: row["state"] for row in operator.run_json("transfers", *arguments)["transfers"]}


def wait_for_record(fleet: LocalFleet, row_count: int) -> None:
    wait_until(lambda: Operator(fleet).list_transfers()["satellites"])  # The schema exists by then.
    wait_until(lambda: run_sql(fleet, "SELECT COUNT(*) FROM acceptances") == [str(row_count)], interval_s=0.2)


def declare_loss(operator: Operator) -> Any:
    """Waits until the satellite counts as out of contact."""
    responses = []

    def is_declared() -> bool:
        responses.append(operator.ground.send_request("POST", "/v1/fleet/nodes/source/declare-lost"))
        assert responses[-1].status in (200, 409), responses[-1].text
        return responses[-1].status == 200

    wait_until(is_declared, interval_s=0.5)
    return responses[-1].json


def test_a_dead_satellites_files_are_listed_declared_lost_and_delivered_after_its_return(fleet: LocalFleet) -> None:
    source, operator = start_chain(fleet, **HELD)
    file_ids = set(send_product(fleet, "order", {f"scene-{index}": 100 for index in range(300)}).values())
    wait_for_record(fleet, 300)
    assert "is in contact" in operator.run_command("declare-lost", "source", exit_code=6).stderr
    assert "no satellite" in operator.run_command("declare-lost", "absent", exit_code=5).stderr
    paused_id = max(file_ids)
    source.run_client("pause", f"{TENANT}/{paused_id}")
    wait_until(lambda: get_progress(fleet, paused_id)["state"] == "paused")
    source.stop(signal.SIGKILL)

    listing = operator.run_json("transfers", "--node", "source")
    assert (listing["match_count"], listing["unlisted_count"]) == (300, 0)
    assert {row["file_id"] for row in listing["transfers"]} == file_ids
    assert listing["satellites"][0]["complete_time"] > max(row["accepted_time"] for row in listing["transfers"])
    assert "Complete as of 2" in operator.run_command("transfers").stdout
    assert operator.run_json("transfers", "--limit", "7")["match_count"] == 300
    assert len(list_states(operator, "--contains", "SCENE-29")) == 11 and not list_states(operator, "--contains", "e_2")
    assert list_states(operator, "--state", "paused") == {paused_id: "paused"}

    with collect_events(fleet) as events:
        assert declare_loss(operator)["tenants"] == [{"tenant": TENANT, "file_count": 300, "size_bytes": 30_000}]
        wait_until(lambda: len(select_events(events, "file.lost")) == 300)
        wait_until(lambda: select_events(events, "product.incomplete"))
        assert {event["file_id"] for event in select_events(events, "file.lost")} == file_ids
        assert {file["state"] for file in select_events(events, "product.incomplete")[0]["missing"]} == {"lost"}
        assert list_states(operator) == {} and set(list_states(operator, "--state", "lost")) == file_ids
        assert "lost" in operator.ground.run_client("status", "--wait", f"{TENANT}/{paused_id}", exit_code=1).stdout
        assert operator.run_json("declare-lost", "source")["tenants"] == []

        del source.settings["transmit_start"]
        source.start()
        wait_until(lambda: get_progress(fleet, paused_id)["state"] == "paused")
        source.run_client("resume", f"{TENANT}/{paused_id}")
        wait_until(lambda: select_events(events, "product.completed"))
    assert len(select_events(events, "file.lost")) == 300
    wait_for_record(fleet, 0)


def test_a_revoked_satellites_files_outlast_the_loss_of_the_catalog(fleet: LocalFleet) -> None:
    source, operator = start_chain(fleet, **HELD)
    file_ids = set(send_product(fleet, "order", {"first": 1, "second": 2}).values())
    wait_for_record(fleet, 2)
    source.stop(signal.SIGKILL)
    run_crossflow("keys", "revoke", "source", env=operator.environment)
    wait_until(lambda: not operator.get_node("source"))
    assert set(list_states(operator, "--node", "source")) == file_ids
    assert "source, as of" in operator.ground.run_client("status", min(file_ids)).stdout

    run_sql(fleet, "UPDATE satellite_reports SET report_time = report_time - 60000000")  # Skips a minute of silence.
    wait_until(lambda: run_sql(fleet, "SELECT MIN(backup_stamp) FROM acceptances") == ["1"])
    operator.ground.stop()
    remove_catalog(fleet)
    adopt_store(fleet)
    assert set(list_states(operator, "--node", "source")) == file_ids
    assert "source is silent. Its files are complete as of 2" in operator.run_command("transfers").stdout


def test_a_backup_claims_no_complete_list_of_a_satellite_whose_files_it_omits(fleet: LocalFleet) -> None:
    source, operator = start_chain(fleet, **HELD)
    source.send_files("-", input="x")
    wait_for_record(fleet, 1)
    source.stop(signal.SIGKILL)
    # The satellite was once silent, and a new store makes the backup save its report again.
    run_sql(fleet, "UPDATE satellite_reports SET revision = 1, backup_stamp = 0")
    wait_until(lambda: run_sql(fleet, "SELECT backup_stamp FROM satellite_reports") == ["1"])
    operator.ground.stop()
    remove_catalog(fleet)
    adopt_store(fleet)
    assert run_sql(fleet, "SELECT COUNT(*) FROM acceptances") == ["0"]
    assert run_sql(fleet, "SELECT complete_time FROM satellite_reports") == ["0"]
    assert "no complete list of source" in operator.run_command("transfers").stdout


def test_telemetry_counts_the_unlisted_files_of_a_satellite_whose_batches_have_stopped(fleet: LocalFleet) -> None:
    source, operator = start_chain(fleet, **HELD)
    wait_until(lambda: [row["complete_time"] is None for row in operator.list_transfers()["satellites"]] == [False])
    with refuse_rows(fleet, "acceptances", "INSERT", "satellite", "source"):
        send_product(fleet, "order", {f"scene-{index}": 1 for index in range(300)})
        run_sql(fleet, "UPDATE satellite_reports SET report_time = report_time - 60000000")
        wait_until(lambda: (listing := operator.list_transfers())["match_count"] + listing["unlisted_count"] == 300)


def test_the_files_of_a_replaced_spool_are_missing_until_they_are_declared_lost(fleet: LocalFleet) -> None:
    source, operator = start_chain(fleet, **HELD)
    source.send_files("--file-id", "old", "-", input="x")
    wait_for_record(fleet, 1)
    source.stop()
    shutil.rmtree(fleet.directory / "source")
    source.settings["state_directory"] = "replacement"
    source.socket_path = fleet.directory / "replacement/api.sock"
    source.start()
    source.send_files("--file-id", "new", "-", input="x")
    wait_until(lambda: list_states(operator) == {"old": "missing", "new": "queued"})
    metrics = operator.ground.send_request("GET", "/metrics/fleet").text
    assert f'crossflow_tenant_missing_files{{tenant="{TENANT}"}} 1' in metrics
    assert re.search(rf"{TENANT} +1 +1 B", operator.run_command("declare-lost", "source").stdout)
    assert list_states(operator) == {"new": "queued"} and get_progress(fleet, "old")["state"] == "lost"


def test_metrics_have_each_tenants_age_and_latency_and_each_stations_bytes(fleet: LocalFleet) -> None:
    source, operator = start_chain(fleet, rate_mbps=8)
    source.send_files("--wait", "-", input="x" * 1_000_000)
    source.send_files("-", input="x" * 90_000_000)

    def read_metric(name: str) -> float:
        match = re.search(rf"^crossflow_{name} (.+)", operator.ground.send_request("GET", "/metrics/fleet").text, re.M)
        return float(match[1]) if match else 0

    wait_until(lambda: read_metric(f'tenant_oldest_unsent_age_seconds{{tenant="{TENANT}"}}') > 2)
    wait_until(lambda: read_metric(f'tenant_open_bytes{{tenant="{TENANT}"}}') == 90_000_000)
    wait_until(lambda: read_metric('station_received_bytes_total{instance="station"}') > 2_000_000)
    assert read_metric(f'tenant_delivery_latency_seconds{{tenant="{TENANT}",percentile="99"}}') > 0.9
    metrics = operator.ground.send_request("GET", "/metrics/fleet").text
    descriptions = re.findall(r"^# HELP \w+ (.+)", metrics, re.M)
    assert len(set(descriptions)) == len(descriptions) == metrics.count("# TYPE")


@pytest.mark.skipif(not LAST_RELEASE_BINARY.exists(), reason="run scripts/build-released.sh")
def test_acceptances_cross_a_relay_and_a_station_of_the_last_release(fleet: LocalFleet) -> None:
    source = fleet.add_chain(relay_count=1)
    source.settings |= HELD
    fleet.nodes["relay-0"].binary = fleet.nodes["station"].binary = LAST_RELEASE_BINARY
    fleet.start_nodes()
    for row_count in 1, 2:  # The second batch needs the confirmation of the first.
        source.send_files("-", input="x")
        wait_for_record(fleet, row_count)
    assert "no satellite" in Operator(fleet).run_command("declare-lost", "relay-0", exit_code=5).stderr
    Operator(fleet).wait_for_nodes("relay-0")
    text = Operator(fleet).run_command("transfers").stdout
    assert "no complete list of relay-0.\n" in text and "Complete as of" not in text


def test_webhooks_announce_an_evicted_and_an_expired_file(fleet: LocalFleet) -> None:
    source, operator = start_chain(fleet, rate_mbps=0.5, spool_bytes=20_000_000)
    source.send_files("--file-id", "bulk", "--priority", "bulk", "--evictable", "-", input="x" * 12_000_000)
    source.send_files("--file-id", "brief", "--priority", "bulk", "--expire", "2s", "-", input="x" * 3_000_000)
    (fleet.directory / "urgent").write_bytes(bytes(10_000_000))
    source.send_files("--file-id", "urgent", "--priority", "urgent", fleet.directory / "urgent")
    with collect_events(fleet) as events:
        wait_until(lambda: len(events) == 2)
    assert {event["type"]: (event["data"]["file_id"], event["data"]["size"]) for event in events} == {
        "file.evicted": ("bulk", 12_000_000), "file.expired": ("brief", 3_000_000)}
    assert get_progress(fleet, "bulk")["state"] == "evicted"
    assert list_states(operator, "--state", "expired") == {"brief": "expired"}


def test_the_operations_page_declares_a_silent_satellites_files_lost(fleet: LocalFleet, browser: Browser) -> None:
    source, operator = start_chain(fleet, **HELD)
    source.send_files("--file-id", "order", "-", input="x")
    wait_for_record(fleet, 1)
    source.stop(signal.SIGKILL)
    wait_until(lambda: operator.get_node("source")["is_stale"])
    wait_until(lambda: operator.list_transfers()["transfers"][0]["age_s"] > 16)
    with serve_page(operator.ground.socket_path) as url:
        headers = {"Authorization": "Bearer " + url.partition("=")[2]}
        assert get_http_status(url.partition("#")[0] + "v1/fleet/nodes/source/declare-lost", "POST", headers) == 404
    with serve_page(operator.ground.socket_path, "--allow-commands", "--keys", fleet.directory / "keys") as url:
        browser.load_page(url)
        browser.wait_for_text("search-progress", "Complete as of")
        browser.fill_field("#node-name", "source\n")
        browser.wait_for_text("node-actions", "Declare")
        browser.click_button("node-actions", "Declare its files lost…")
        browser.driver.switch_to.alert.accept()
        browser.wait_for_text("command-note", "source: 1 file declared lost")
        browser.fill_field("#search-text", "order\n")
        wait_until(lambda: [row["State"] for row in browser.read_table("transfers")] == ["Lost"])


def test_a_file_and_its_replacement_complete_no_product_of_two(fleet: LocalFleet) -> None:
    source, _ = start_chain(fleet)
    options = ["--wait", "--metadata", "crossflow.product=order", "--metadata", "crossflow.product_file_count=2"]
    source.send_files(*options, "--file-id", "first", "--name", "scene", "-", input="x")
    source.send_files(*options, "--file-id", "second", "--name", "scene", "--replaces", "first", "-", input="y")
    progress = get_progress(fleet, "order")
    assert (progress["state"], progress["released_count"], len(progress["files"])) == ("incomplete", 1, 2)


def test_a_release_that_its_store_has_lost_is_missing_and_then_announced_as_lost(fleet: LocalFleet) -> None:
    source, operator = start_chain(fleet)
    operator.ground.stop()
    shutil.copytree(fleet.store_directory, fleet.directory / "backup")
    operator.ground.start()
    file_ids = send_product(fleet, "order", {"<b>scene": 10, "taken": 20})
    scene_id = file_ids["<b>scene"]
    wait_until(lambda: get_progress(fleet, "order").get("state") == "completed")
    wait_until(lambda: not source.get_report()["spool"]["files"])
    operator.ground.stop()
    shutil.rmtree(fleet.store_directory)
    (fleet.directory / "backup").rename(fleet.store_directory)
    adopt_store(fleet)
    wait_until(lambda: [file["state"] for file in get_progress(fleet, "order").get("files", [])] == ["missing"] * 2)
    for outcome, file_id in ("lost", scene_id), ("published", file_ids["taken"]):
        run_crossflow("store", "resolve", "--as", outcome, f"{TENANT}/{file_id}", env=operator.environment)
    progress = get_progress(fleet, "order")
    assert (progress["state"], [file["state"] for file in progress["files"]]) == ("incomplete", ["lost", "released"])
    assert list_states(operator, "--state", "lost") == {scene_id: "lost"}
    with collect_events(fleet) as events:
        wait_until(lambda: select_events(events, "product.incomplete"))
        [incomplete] = select_events(events, "product.incomplete")
        assert incomplete["file_count"] == 2 and [file["file_id"] for file in incomplete["missing"]] == [scene_id]
        name = incomplete["missing"][0]["name"]
        source.send_files("--replaces", scene_id, "--name", name, "--product", "order", "-", input="x")
        wait_until(lambda: select_events(events, "product.completed"))
    assert [(event["file_id"], event["size"]) for event in select_events(events, "file.lost")] == [(scene_id, 10)]
    assert get_progress(fleet, "order")["state"] == "completed"


def test_an_unresolved_publication_is_missing_and_then_follows_its_satellites_inventory(fleet: LocalFleet) -> None:
    _, operator = start_chain(fleet)
    [file_id] = send_product(fleet, "order", {"scene": 10}).values()
    wait_until(lambda: not fleet.nodes["source"].get_report()["spool"]["files"])
    wait_until(lambda: run_sql(fleet, "SELECT COUNT(*) FROM satellite_reports") == ["1"], interval_s=0.2)
    wait_for_record(fleet, 0)
    operator.ground.stop()
    shutil.rmtree(fleet.store_directory / TENANT / file_id)
    run_sql(fleet, "UPDATE files SET outcome = 'unresolved'")
    operator.ground.start()
    for order_id in "order", file_id:
        wait_until(lambda: [file["state"] for file in get_progress(fleet, order_id).get("files", [])] == ["missing"])
    run_crossflow("store", "resolve", "--as", "lost", f"{TENANT}/{file_id}", env=operator.environment)
    assert run_sql(fleet, "SELECT is_event_due FROM acceptances") == ["0"]
    fleet.nodes["source"].stop()
    fleet.nodes["source"].start()  # Skips the wait for its next batch.
    wait_until(lambda: run_sql(fleet, "SELECT state FROM acceptances") == ["missing"], interval_s=0.2)
