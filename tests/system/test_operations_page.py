"""`crossflow fleet page`: its access checks, and the page in headless Chromium."""

from pathlib import Path
from typing import Any

from browser import MARKUP, Browser, get_http_status
from fleet_operator import Operator
from local_fleet import TENANT, LocalFleet, wait_until
from operations_page import serve_ground_api, serve_page, submit_command
from selenium.webdriver import ActionChains
from selenium.webdriver.common.by import By
from synthetic_fleet import make_fleet_responses


def test_requests_need_the_token_and_commands_need_the_key(fleet: LocalFleet) -> None:
    source = fleet.add_chain()
    fleet.start_nodes()
    operator, keys = Operator(fleet), fleet.directory / "keys"
    operator.wait_for_nodes("source")
    with serve_page(operator.ground.socket_path, "--keys", keys) as printed_url:
        url, token = printed_url.split("#token=")
        valid = {"Authorization": f"Bearer {token}"}
        for path in "session", "v1/node", "v1/fleet/nodes", "v1/fleet/transfers/order", "v1/fleet/commands":
            assert get_http_status(url + path) == 401
            assert get_http_status(url + path, headers={"Authorization": f"Bearer {token[:-1]}"}) == 401
            assert get_http_status(url + path, headers=valid) == 200
        for path in "commands/logs?node=source", "v1/reload", f"v1/fleet/commands/{'0' * 16}/withdraw":
            assert get_http_status(url + path, "POST", valid) == 404

    token_path = fleet.directory / "token"
    token_path.write_text(token + "\r\n")
    token_path.chmod(0o644)
    assert "chmod" in operator.run_command("page", "--token-file", token_path, exit_code=2).stderr
    token_path.chmod(0o600)
    options = ["--allow-commands", "--keys", str(keys), "--token-file", str(token_path), "--host-name", "ops.example"]
    with serve_page(operator.ground.socket_path, *options) as url:
        assert token not in url
        url += "commands/logs?node=source"
        assert get_http_status(url, "POST") == 401
        for host in "rebound.example", "127.0.0.1.rebound.example:80", "localhost.example", "":
            assert get_http_status(url, "POST", valid | {"Host": host}) == 403
        for origin in "http://other.example", "http://127.0.0.1:1", "null":
            assert get_http_status(url, "POST", valid | {"Origin": origin}) == 403
        assert operator.run_json("commands")["commands"] == []
        for host in "OPS.example", "localhost:9", "[::1]:9":
            assert get_http_status(url, "POST", valid | {"Host": host, "Origin": f"https://{host}"}) == 200

    token_path.write_text("short")
    assert "at least 32" in operator.run_command("page", "--token-file", token_path, exit_code=2).stderr
    assert "loopback" in operator.run_command("page", "--allow-commands", "--listen", "0.0.0.0:0", exit_code=2).stderr
    assert "not the socket of a ground" in operator.run_command("page", "-s", source.socket_path, exit_code=2).stderr


def test_operator_follows_and_commands_an_order(fleet: LocalFleet, browser: Browser) -> None:
    source = fleet.add_chain()
    uploads, name = fleet.directory / "uploads", MARKUP.replace("/", "")
    uploads.mkdir()
    source.settings |= {"transmit_start": 4e9, "spool_bytes": 10**7}
    source.settings["operations"] = {"upload_directory": uploads, "send_directories": [fleet.directory / "archive"]}
    archived_path = fleet.directory / "archive/model.bin"
    archived_path.parent.mkdir()
    archived_path.write_bytes(bytes(range(256)) * 400)
    fleet.start_nodes()
    operator = Operator(fleet)
    source.send_files("--file-id", "order", "--name", name, "-", input="x" * 1_000_000)
    source.send_files("--file-id", "other", "-", input="x")

    def get_transfer(file_id: str) -> Any:
        return source.send_request("GET", f"/v1/transfers/{TENANT}/{file_id}").json

    with serve_page(operator.ground.socket_path, "--allow-commands", "--keys", fleet.directory / "keys") as printed_url:
        url, token = printed_url.split("#token=")
        browser.driver.get(url + "#token=wrong")
        browser.wait_for_text("sign-in", "Access token")
        assert "token is missing or wrong" in browser.get_text("warnings") and browser.driver.current_url == url
        browser.fill_field("#token", token + "\n")
        browser.wait_for_text("transfers", "other")
        browser.wait_for_text("stations", "source")
        assert [(row["Tenant"], row["Backlog"]) for row in browser.read_table("tenants")] == [(TENANT, "1 MB")]

        browser.fill_field("#search-text", "onerror\n")
        wait_until(lambda: [row["File"] for row in browser.read_table("transfers")] == [f"{name}\norder"])
        assert browser.run_script("return document.images.length") == 0
        browser.click_button("transfers", "Change")
        submit_command(browser, "priority", priority="urgent")
        submit_command(browser, "cancel", file_id="other")
        browser.fill_field("#command-action", "upload")
        browser.fill_field("#upload-file", str(archived_path))
        submit_command(browser, "upload")
        submit_command(browser, "send", path=str(archived_path))
        submit_command(browser, "logs")
        submit_command(browser, "set", settings="no assignment")
        assert "Refused" in browser.get_text("command-note") and "KEY=VALUE" in browser.get_text("command-note")
        wait_until(lambda: [row["State"] for row in browser.read_table("commands")] == ["Succeeded"] * 5)
        assert get_transfer("order")["priority"] == "urgent" and get_transfer("other")["state"].startswith("cancel")
        assert (uploads / "model.bin").read_bytes() == archived_path.read_bytes()
        browser.click_button("commands", "Show the output")
        assert "command_started" in browser.get_text("command-output")

        del source.settings["transmit_start"]
        source.reload()
        browser.wait_for_text("transfers", "Acknowledged")
        wait_until(lambda: [row["Highest latency"][-2:] for row in browser.read_table("usage")] == [" s"])
        browser.click_button("spools", "source")
        browser.wait_for_text("node-links", "station")

        operator.ground.stop()
        browser.wait_for_text("health", "No connection")
        operator.ground.start()
        browser.wait_for_text("health", "No problem reported")
        browser.check_other_displays(["Spools nearest to full", "source → station", "over 85%", "Succeeded", name])

        source.stop()
        submit_command(browser, "logs")
        browser.wait_for_text("commands", "Waiting")
        browser.click_button("commands", "Withdraw")
        browser.wait_for_text("commands", "Withdrawn")


def test_page_acts_once_and_only_on_the_chosen_row(fleet: LocalFleet, browser: Browser) -> None:
    source = fleet.add_chain()
    source.settings["transmit_start"] = 4e9
    fleet.start_nodes()
    operator = Operator(fleet)
    source.send_files("--file-id", "order", "--name", "Rotterdam/scene.tif", source.configuration_path)
    with serve_page(operator.ground.socket_path, "--allow-commands", "--keys", fleet.directory / "keys") as url:
        browser.load_page(url)
        for text in "rotterdam/SCENE", f"{TENANT}/order":
            browser.fill_field("#search-text", "no such name\n")
            browser.wait_for_text("transfers", "No file matches")
            browser.fill_field("#search-text", text + "\n")
            browser.wait_for_text("transfers", "Rotterdam/scene.tif")

        source.stop()
        submit_command(browser, "pause", node="source", tenant=TENANT, file_id="order")
        browser.wait_for_text("commands", "Withdraw")
        browser.run_script("document.querySelector('[data-action=withdrawCommand]').focus()")
        get_focused_parameters = "return document.activeElement.dataset.parameters"
        chosen_parameters = browser.run_script(get_focused_parameters)
        browser.run_script("postCommand('commands/logs', {node: 'source'})")
        wait_until(lambda: len(browser.read_table("commands")) == 2)
        assert browser.run_script(get_focused_parameters) in (chosen_parameters, None)

        button = browser.driver.find_element(By.ID, "command-submit")
        ActionChains(browser.driver).click(button).pause(0.2).click().perform()
        wait_until(lambda: len(browser.read_table("commands")) > 2)
        assert len(operator.run_json("commands")["commands"]) == 3


def test_unlisted_file_is_refreshed_and_late_nodes_are_named(tmp_path: Path, browser: Browser) -> None:
    responses = make_fleet_responses(plane_count=10, plane_size=10)
    transfer = {"node": "sat-0001", "tenant": TENANT, "file_id": "unlisted", "name": "unlisted", "state": "paused"}
    responses["/v1/fleet/transfers"] = {"transfers": [], "match_count": 0, "unlisted_count": 1}
    responses["/v1/fleet/transfers/unlisted"] = {"transfers": [transfer]}
    transfer["accepted_time"] = "2027-01-01T00:00:00Z"
    for node in responses["/v1/fleet/nodes"]["nodes"]:
        node["policy_version"] = 1 if node["name"] == "sat-0002" else 2
    with serve_ground_api(tmp_path / "s", responses), serve_page(tmp_path / "s") as url:
        browser.load_page(url)
        assert [row["Node"] for row in browser.read_table("problems") if row["Problem"] == "Old policy"] == ["sat-0002"]
        browser.fill_field("#search-text", "unlisted\n")
        browser.wait_for_text("transfers", "Paused")
        transfer["state"] = "acknowledged"
        browser.wait_for_text("transfers", "Acknowledged")


def test_large_fleet_is_summarized_in_few_elements(tmp_path: Path, browser: Browser) -> None:
    responses = make_fleet_responses(plane_count=100, plane_size=60)
    with serve_ground_api(tmp_path / "s", responses), serve_page(tmp_path / "s") as url:
        browser.load_page(url)
        assert "5,999\nof 6,000" in browser.get_text("figures")
        problems = [f"{row['Node']} {row['Problem']}" for row in browser.read_table("problems")]
        assert problems.pop(2) == "ground Fault: store"
        assert problems == ["sat-0003 Fault: watch", "sat-0007 Spool nearly full", "sat-0005 No telemetry"]
        assert browser.read_table("problems")[0]["Detail"] == MARKUP
        assert [row["Satellite"] for row in browser.read_table("spools")[:2]] == ["sat-0007", "sat-0009"]
        assert "read-only" in browser.get_text("read-only-note") and browser.get_text("command-form") == ""
        assert browser.run_script("return document.querySelectorAll('*').length") < 2000
