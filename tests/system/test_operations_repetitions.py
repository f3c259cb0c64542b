"""The operations page runs a new command, and runs a retried one once, in headless Chromium."""

import pytest
from local_fleet import TENANT, wait_until
from operations_page import submit_command
from test_operations_problems import LOSE_NEXT_RESPONSE, open_page


def wait_for_commands(operator):
    """Returns all commands once each is final."""
    wait_until(lambda: all(command["finished_time"] for command in operator.run_json("commands")["commands"]))
    return operator.run_json("commands")["commands"]


@pytest.mark.parametrize("has_outage", [False, True])
def test_second_log_request_runs_after_the_first_has_succeeded(fleet, browser, has_outage):
    source = fleet.add_chain()
    with open_page(fleet, browser) as operator:
        operator.run_command("logs", "source")
        source.stop()
        if has_outage:
            fleet.store_directory.rename(fleet.directory / "unmounted")
        submit_command(browser, "logs", node="source")
        print(browser.get_text("command-note"))
        if has_outage:
            (fleet.directory / "unmounted").rename(fleet.store_directory)
        source.start()
        command_count = len(wait_for_commands(operator))
        submit_command(browser, "logs", node="source")
        assert len(wait_for_commands(operator)) == command_count + 1, browser.get_text("command-note")


@pytest.mark.parametrize("has_later_command", [False, True])
def test_retried_pause_takes_effect_once(fleet, browser, has_later_command):
    source = fleet.add_chain()
    source.settings["transmit_start"] = 4e9
    with open_page(fleet, browser) as operator:
        source.send_files("--file-id", "order", "-", input="x")
        browser.run_script(LOSE_NEXT_RESPONSE)
        submit_command(browser, "pause", node="source", tenant=TENANT, file_id="order")
        browser.wait_for_text("command-note", "at most once")
        wait_for_commands(operator)
        if has_later_command:
            operator.run_command("resume", f"{TENANT}/order")
        submit_command(browser, "pause", node="source", tenant=TENANT, file_id="order")
        wait_for_commands(operator)
        state = source.send_request("GET", f"/v1/transfers/{TENANT}/order").json["state"]
        assert state == ("queued" if has_later_command else "paused")


def test_setting_after_a_lost_response_and_another_setting_takes_effect(fleet, browser):
    fleet.add_chain()
    with open_page(fleet, browser) as operator:
        browser.run_script(LOSE_NEXT_RESPONSE)
        for level in "debug", "info", "debug":
            submit_command(browser, "set", node="source", settings=f"log.level={level}")
            wait_for_commands(operator)
    assert "debug" in (fleet.directory / "source/settings.toml").read_text()
