"""What the operations page shows of a fleet that has a problem, in headless Chromium."""

import json
import os
import re
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import UTC, datetime

import pytest

from browser import Browser
from catalog_access import run_sql
from fleet_operator import Operator
from local_fleet import LAST_RELEASE_BINARY, TENANT, LocalFleet, run_crossflow, wait_until
from operations_page import serve_page, submit_command
from test_telemetry import replace_ground_node

# The server records the next command, but the page never sees its response.
LOSE_NEXT_RESPONSE = """const fetchOriginal = fetch;
window.fetch = async (url, options) => {
  const response = await fetchOriginal(url, options);
  if (options.method !== 'POST') return response;
  window.fetch = fetchOriginal;
  throw new Error();
};"""


@contextmanager
def open_page(fleet: LocalFleet, browser: Browser) -> Iterator[Operator]:
    fleet.start_nodes()
    operator = Operator(fleet)
    operator.wait_for_nodes(*fleet.nodes)
    with serve_page(operator.ground.socket_path, "--allow-commands", "--keys", fleet.directory / "keys") as url:
        browser.load_page(url)
        yield operator


def read_problems(browser: Browser) -> dict[str, str]:
    return {row["Problem"]: row["Detail"] for row in browser.read_table("problems")}


def test_full_quota_needs_attention_and_ends_the_countdown(fleet: LocalFleet, browser: Browser) -> None:
    source = fleet.add_chain()
    source.settings |= {"transmit_start": 4e9, "spool_bytes": 10**7}
    with open_page(fleet, browser):
        source.send_files("-", input="x" * 8_990_000)
        wait_until(lambda: "Quota nearly full" in read_problems(browser))
        source.send_files("-", input="x" * 20_000, exit_code=3)
        wait_until(lambda: "Quota full" in read_problems(browser))
        detail = f"Tenant {TENANT} uses 8.99 MB of its 9 MB, and its files are refused"
        assert read_problems(browser) == {"Quota full": detail} and browser.get_text("health") == "1 problem"
        [row] = browser.read_table("spools")
        assert (row["Used"], row["Refuses files"]) == ("89.9%", "now")
        browser.check_other_displays(["Quota full", detail])

        del source.settings["transmit_start"]
        source.reload()
        browser.wait_for_text("health", "No problem reported")


def test_refusal_needs_attention_in_a_half_empty_spool(fleet: LocalFleet, browser: Browser) -> None:
    source = fleet.add_chain()
    source.settings |= {"transmit_start": 4e9, "spool_bytes": 10**7}
    (fleet.directory / "scene").write_bytes(bytes(5_000_000))
    with open_page(fleet, browser):
        source.send_files("--file-id", "first", fleet.directory / "scene")
        wait_until(lambda: browser.read_table("spools")[0]["Refuses files"].startswith("in "))
        assert read_problems(browser) == {}
        source.send_files("--file-id", "second", fleet.directory / "scene", exit_code=3)
        wait_until(lambda: "Quota full" in read_problems(browser))
        assert browser.read_table("spools")[0]["Refuses files"] == "now"


def test_conflict_needs_attention_until_it_is_cancelled(fleet: LocalFleet, browser: Browser) -> None:
    source, relay = fleet.add_chain(relay_count=1), fleet.nodes["relay-0"]
    with open_page(fleet, browser):
        relay.send_files("--file-id", "order", "--wait", "-", input="first")
        source.send_files("--file-id", "order", "-", input="second")
        wait_until(lambda: "Undeliverable files" in read_problems(browser))
        source.stop()
        source.start()
        assert source.get_report()["sender"]["undeliverable_transfers"] == 1
        browser.click_button("problems", "Show files")
        wait_until(lambda: [row["State"].split()[0] for row in browser.read_table("transfers")] == ["Conflict"])
        browser.check_other_displays(["Undeliverable files", "1 file with a conflicting ID"])
        submit_command(browser, "cancel", node="source", tenant=TENANT, file_id="order")
        browser.wait_for_text("health", "No problem reported")


@pytest.mark.parametrize("reports_acceptances", [True, False])
def test_unlisted_file_is_found_with_its_wait_reason(
    fleet: LocalFleet, browser: Browser, reports_acceptances: bool
) -> None:
    source = fleet.add_chain(rate_mbps=2)
    if not reports_acceptances and not LAST_RELEASE_BINARY.exists():
        pytest.skip("run scripts/build-released.sh")
    source.binary = None if reports_acceptances else LAST_RELEASE_BINARY
    with open_page(fleet, browser) as operator:
        source.send_files("--priority", "urgent", "-", input="x" * 50_000_000)
        for index in range(2, 301):
            target = f"/v1/transfers?tenant={TENANT}&file_id=file-{index}&name=Rotterdam/scene-{index}.tif"
            assert source.send_request("POST", target, b"x" * 100_000).status == 201
        wait_until(lambda: (listing := operator.list_transfers())["match_count"] + listing["unlisted_count"] == 300)
        wait_until(lambda: (operator.list_transfers()["match_count"] == 300) == reports_acceptances)
        rows = [row for row in operator.list_transfers()["transfers"] if row["file_id"] == "file-300"]
        assert [row["wait_reason"] for row in rows] == ([None] if reports_acceptances else [])
        for text in "rotterdam/SCENE-300", "file-300", f"{TENANT}/file-300":
            browser.fill_field("#search-text", "no such name\n")
            browser.wait_for_text("transfers", "No file matches")
            browser.fill_field("#search-text", text + "\n")
            browser.wait_for_text("transfers", "Rotterdam/scene-300.tif")
            [row] = browser.read_table("transfers")
            assert row["State"] == "Queued\nbehind the tenant's more urgent or shorter files"
        browser.check_other_displays(["Rotterdam/scene-300.tif", "behind the tenant's"])
        browser.fill_field("#search-text", "scene-2\n")
        if reports_acceptances:
            browser.wait_for_text("transfers", "of 111 files")
        else:
            browser.wait_for_text("search-note", "More files match")
        for query in "", "contains=a&tenant=.":
            assert operator.ground.send_request("GET", f"/v1/fleet/search?{query}").status == 400


def test_waiting_command_stays_after_later_ones(fleet: LocalFleet, browser: Browser) -> None:
    source = fleet.add_chain(relay_count=1)
    with open_page(fleet, browser) as operator:
        source.stop()
        submit_command(browser, "pause", node="source", tenant=TENANT, file_id="order")
        # The first series finishes, and the second one waits too.
        for node, expected_count in ("relay-0", 51), ("source", 102):
            for _ in range(51):
                browser.run_script("return postCommand('commands/logs', {node: arguments[0]})", node)
            wait_until(lambda: f"of {expected_count} pending or recent" in browser.get_text("commands"))
            first_row = browser.read_table("commands")[0]
            assert "order" in first_row["Command"] and first_row["State"] == "Waiting"
        assert len(operator.run_json("commands", "--limit", "200")["commands"]) == 103
        browser.check_other_displays([f"{TENANT}/order"])


def test_retry_after_a_lost_response_runs_once(fleet: LocalFleet, browser: Browser) -> None:
    source = fleet.add_chain()
    with open_page(fleet, browser) as operator:
        browser.run_script(LOSE_NEXT_RESPONSE)
        submit_command(browser, "logs", node="source")
        assert "outcome is unknown" in browser.get_text("command-note")
        browser.wait_for_text("commands", "Succeeded")
        browser.driver.refresh()
        browser.wait_for_text("commands", "Succeeded")
        submit_command(browser, "logs", node="source")
        [command] = operator.run_json("commands")["commands"]
        assert command["id"] in browser.get_text("command-note")
        assert len(source.read_log_events("command_started")) == 1

        submit_command(browser, "logs", node="source")
        wait_until(lambda: len(source.read_log_events("command_started")) == 2)


def test_page_of_a_replaced_ground_node_names_a_silent_satellite(fleet: LocalFleet, browser: Browser) -> None:
    fleet.add_chain()
    with open_page(fleet, browser):
        replace_ground_node(fleet, "source")
        browser.driver.refresh()
        wait_until(lambda: "No telemetry" in read_problems(browser), 30)
        assert "source" in browser.get_text("problems")


def test_rollout_names_the_late_node(fleet: LocalFleet, browser: Browser) -> None:
    source = fleet.add_chain()
    with open_page(fleet, browser) as operator:
        assert browser.get_text("rollout") == ""
        source.stop()
        run_crossflow("policy", "set", TENANT, "--weight", "3", env=operator.environment)
        browser.wait_for_text("rollout", "2 of 3 nodes. Late: source")
        browser.wait_for_text("problems", "No telemetry")
        assert read_problems(browser)["Old policy"].startswith("It reports no published policy, not the policy of")
        for table_id in "problems", "spools":
            assert "source\nas of" in browser.get_text(table_id)
        browser.check_other_displays(["Late: source", "The backlogs include the old reports of 1 satellite"])
        source.start()
        wait_until(lambda: browser.get_text("rollout").strip().endswith("3 of 3 nodes."))


def test_delivered_bytes_and_latency_cover_every_file_of_a_period(fleet: LocalFleet, browser: Browser) -> None:
    source = fleet.add_chain(rate_mbps=8)

    def deliver_files(file_count: int, size_bytes: int) -> str:
        """Returns a time after their releases."""
        paths = [fleet.directory / f"scene-{index}" for index in range(file_count)]
        for path in paths:
            path.write_bytes(os.urandom(size_bytes))
        source.send_files("--wait", *paths)
        return datetime.now(UTC).isoformat()

    def show_period(since: str, until: str) -> list[dict[str, str]]:
        browser.fill_field("#usage-since", since)
        browser.fill_field("#usage-until", until)
        browser.click_button("usage-form", "Show")
        wait_until(lambda: browser.run_script("return [usage?.since, usage?.until]") == [since, until])
        return browser.read_table("usage")

    def read_entitled_bytes(since: str, until: str) -> int:
        show_period(since, until)
        return int(browser.run_script("return usage.tenants[0].entitled_bytes ?? 0"))

    with open_page(fleet, browser):
        first_end = deliver_files(1, 10_000_000)
        deliver_files(300, 20_000)  # No telemetry report has room for these.
        wait_until(lambda: run_sql(fleet, "SELECT 1 FROM entitlements"))
        [first], [second], [total] = show_period("", first_end), show_period(first_end, ""), show_period("1h", "")
        counts = [(row["Tenant"], row["Files"], row["Delivered"]) for row in (first, second, total)]
        assert counts == [(TENANT, "1", "10 MB"), (TENANT, "300", "6 MB"), (TENANT, "301", "16 MB")]
        assert re.fullmatch(r"[\d.]+%", total["Delivered of entitled"])
        lines = run_crossflow("releases", "list", "--json", "--store", fleet.store_directory).stdout.splitlines()
        latencies = sorted(datetime.fromisoformat(release["release_time"]) -
                           datetime.fromisoformat(release["accept_time"]) for release in map(json.loads, lines))
        for label, index in ("Median latency", 150), ("99th percentile", 297), ("Highest latency", 300):
            expected_s = latencies[index].total_seconds()
            assert float(total[label].removesuffix(" s")) == pytest.approx(expected_s, rel=0.016, abs=0.002)
        browser.check_other_displays(["Delivered against entitled bytes", "16 MB"])
        # A record of entitlements can appear between two queries.
        periods = ("", first_end), (first_end, ""), ("1h", "")
        wait_until(lambda: min(sizes := [read_entitled_bytes(*period) for period in periods]) > 0
                   and abs(sizes[0] + sizes[1] - sizes[2]) <= 1)

        assert show_period("yesterday", "") == [] and 'since is "yesterday"' in browser.get_text("period")
        run_sql(fleet, "ALTER TABLE usage_totals RENAME TO unavailable")
        assert show_period("2h", "") == [] and "The usage is unknown" in browser.get_text("period")


def test_double_click_withdraws_one_command(fleet: LocalFleet, browser: Browser) -> None:
    source = fleet.add_chain()
    with open_page(fleet, browser) as operator:
        source.stop()
        for file_id in "first", "other":
            submit_command(browser, "pause", node="source", tenant=TENANT, file_id=file_id)
        wait_until(lambda: len(browser.read_table("commands")) == 2)
        for click_count in 1, 2:
            browser.run_script("document.querySelector('[data-action=withdrawCommand]').dispatchEvent("
                               "new MouseEvent('click', {bubbles: true, detail: arguments[0]}))", click_count)
            browser.wait_for_text("commands", "Withdrawn")
            browser.wait_for_text("command-note", "recorded")
        assert sorted(row["state"] for row in operator.run_json("commands")["commands"]) == ["waiting", "withdrawn"]


def test_repeated_enter_key_submits_one_command(fleet: LocalFleet, browser: Browser) -> None:
    fleet.add_chain()
    with open_page(fleet, browser) as operator:
        browser.fill_field("#command-action", "logs")
        browser.fill_field("#command-form [name=node]", "source")
        start_time = datetime.now(UTC).timestamp()
        for delay_s in 0, 0.2:
            event = {"type": "keyDown", "key": "Enter", "text": "\r", "timestamp": start_time + delay_s}
            browser.driver.execute_cdp_cmd("Input.dispatchKeyEvent", event)
            browser.wait_for_text("command-note", "recorded")
        assert len(operator.run_json("commands")["commands"]) == 1


def test_pause_after_a_lost_response_and_a_resume_takes_effect(fleet: LocalFleet, browser: Browser) -> None:
    source = fleet.add_chain()
    source.settings["transmit_start"] = 4e9
    with open_page(fleet, browser) as operator:
        source.send_files("--file-id", "order", "-", input="x")
        browser.run_script(LOSE_NEXT_RESPONSE)
        for action in "pause", "resume", "pause":
            submit_command(browser, action, node="source", tenant=TENANT, file_id="order")
        assert len(operator.run_json("commands")["commands"]) == 3
        browser.wait_for_text("transfers", "Paused")


def test_cancellation_for_a_stopped_satellite_shows_the_ledger(fleet: LocalFleet, browser: Browser) -> None:
    source = fleet.add_chain()
    source.settings["transmit_start"] = 4e9
    with open_page(fleet, browser):
        source.send_files("--file-id", "order", "--name", "Örebro.tif", "-", input="x")
        browser.fill_field("#search-text", "öREBRO\n")
        browser.wait_for_text("search-note", "were asked")
        browser.wait_for_text("transfers", "Örebro.tif")
        browser.fill_field("#search-text", "\n")
        wait_until(lambda: browser.get_text("search-note") == "" and "order" in browser.get_text("transfers"))
        source.stop()
        submit_command(browser, "cancel", node="source", tenant=TENANT, file_id="order")
        browser.wait_for_text("commands", "The ledger has cancelled this ID")
        assert "Withdraw" not in browser.get_text("commands")
        browser.fill_field("#search-text", "order\n")
        wait_until(lambda: [row["State"] for row in browser.read_table("transfers")] == ["Cancelled"])
