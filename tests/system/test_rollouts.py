"""Changes of many satellites, with canaries."""

import hashlib
import signal

import yaml
from browser import MARKUP
from fleet_operator import Operator, start_commanded_fleet
from local_fleet import REPOSITORY, TENANT, wait_until
from operations_page import serve_page, submit_command
from postgres_server import PostgresServer
from software_fleet import CRASHING_VERSION, GOOD_VERSION, start_ring


def list_satellites(fleet):
    return [node for name, node in fleet.nodes.items() if name.startswith("sat-")]


def count_starts(fleet):
    return [len(node.read_log_events("node_started")) for node in list_satellites(fleet)]


def get_rollout(operator, rollout_id):
    return operator.ground.send_request("GET", f"/v1/fleet/rollouts/{rollout_id}").json


def get_counts(operator, rollout_id):
    counts = get_rollout(operator, rollout_id)["counts"]
    return {name: count for name, count in counts.items() if count}


def test_domain_is_changed_and_bad_input_changes_nothing(fleet):
    operator = start_ring(fleet, 4)
    for arguments, exit_code, expected in (
        (["spool_bytes=1"], 2, "either the names"),
        (["--all", "sat-1", "spool_bytes=1"], 2, "either the names"),
        (["--all", "spool_bytes"], 2, "expected KEY=VALUE"),
        (["--all", "--max-active", "0", "spool_bytes=1"], 2, "--max-active"),
        (["--domain", "plane-9", "spool_bytes=1"], 5, '"plane-9"'),
        (["sat-1", "sat-9", "spool_bytes=1"], 5, '"sat-9"'),
    ):
        assert expected in operator.run_command("set", *arguments, exit_code=exit_code).stderr
    assert "no rollout" in operator.run_command("rollout", "stop", "0" * 16, exit_code=5).stderr
    assert operator.run_json("commands")["commands"] == []

    rollout = operator.run_json("set", "--domain", "plane-1", "spool_bytes=7_000_000")
    schemas = yaml.safe_load((REPOSITORY / "docs/openapi.yaml").read_text())["components"]["schemas"]
    assert set(rollout) == set(schemas["Rollout"]["properties"])
    assert {*rollout["commands"][0], "signed_reply"} == set(schemas["Command"]["properties"])
    assert [command["node"] for command in rollout["commands"]] == ["sat-1", "sat-3"]
    capacities = [node.get_report()["spool"]["capacity_bytes"] for node in list_satellites(fleet)]
    assert [capacity == 7_000_000 for capacity in capacities] == [False, True, False, True]
    assert "succeeded  2 succeeded" in operator.run_command("rollout", "list").stdout


def test_canary_that_loses_contact_is_rolled_back_and_stops_the_rollout(fleet):
    operator = start_ring(fleet, 4)
    arguments = "--all", "ports=[]", "--rollback-after", "3", "--max-failures", "9"
    result = operator.run_command("set", *arguments, exit_code=1)
    assert "(canary): the change was rolled back" in result.stdout and "stopped: 1 failed, 3 withdrawn" in result.stdout
    assert "because the canary" in result.stderr
    assert sorted(count_starts(fleet)) == [1, 1, 1, 3]


def test_rollout_outlasts_its_ground_node_and_reaches_a_satellite_that_returns(fleet):
    operator = start_ring(fleet, 4)
    absent = fleet.nodes["sat-1"]
    absent.stop(signal.SIGKILL)
    wait_until(lambda: operator.get_node("sat-1")["is_stale"])
    rollout_id = operator.run_json("set", "--all", "spool_bytes=7_000_000", "--no-wait")["id"]
    operator.ground.stop(signal.SIGKILL)
    operator = Operator(fleet, "ground-2")
    wait_until(lambda: get_counts(operator, rollout_id) == {"held": 1, "succeeded": 3}, interval_s=0.5)
    assert rollout_id in operator.run_command("rollout", "wait", rollout_id, "--timeout", "0", exit_code=4).stderr
    absent.start()
    assert "succeeded: 4 succeeded" in operator.run_command("rollout", "wait", rollout_id).stdout
    assert count_starts(fleet) == [2, 3, 2, 2]


def test_held_command_delays_no_transfer_command_and_can_be_stopped(fleet):
    operator = start_ring(fleet, 3)
    arguments = "--all", "ports=[]", "--rollback-after", "600", "--no-wait"
    rollout_id = operator.run_json("set", *arguments)["id"]
    wait_until(lambda: 2 in count_starts(fleet))
    held = next(command for command in operator.run_json("commands")["commands"] if command["is_held"])
    assert "no transfer" in operator.run_command("pause", "imaging/absent", "--node", held["node"], exit_code=5).stderr
    stopped = operator.run_json("rollout", "stop", rollout_id)
    assert (stopped["state"], stopped["stop_reason"]) == ("stopped", "an operator has stopped it")
    assert get_counts(Operator(fleet, "ground-2"), rollout_id) == {"withdrawn": 3}
    assert sorted(count_starts(fleet)) == [1, 1, 2]


def test_restore_of_the_catalog_resumes_no_stopped_rollout(fleet):
    with PostgresServer() as server:
        fleet.catalog = server.uri
        operator = start_commanded_fleet(fleet)
        wait_until(lambda: len(operator.ground.send_request("GET", "/v1/fleet/command-targets").json["nodes"]) == 2)
        fleet.nodes["relay-0"].stop()
        rollout_id = operator.run_json("set", "--all", "log.level=debug", "--no-wait")["id"]
        server.run_program("pg_dump", "--format=custom", "--file=catalog.dump", server.uri)
        operator.run_command("rollout", "stop", rollout_id)
        operator.ground.stop()
        server.run_program("pg_restore", "--clean", "--single-transaction", "--dbname", server.uri, "catalog.dump")
        operator.ground.start()
        wait_until(lambda: "state" in get_rollout(operator, rollout_id))
        assert get_rollout(operator, rollout_id)["state"] == "stopped"
        operator.ground.stop()


def test_update_with_one_bad_version_loses_no_file(fleet):
    operator = start_ring(fleet, 6)
    satellites, expected_hashes = list_satellites(fleet), {}

    def send_files():
        for node in satellites:
            file_id = f"file-{len(expected_hashes)}"
            contents = file_id * 10_000
            node.send_files("--retry", "--file-id", file_id, write_scene(contents))
            expected_hashes[file_id] = hashlib.sha256(contents.encode()).hexdigest()

    def write_scene(contents):
        (fleet.directory / "scene").write_text(contents)
        return fleet.directory / "scene"

    def run_under_load(name, *arguments):
        rollout_id = operator.run_json("activate", name, "--all", "--soak", "1", "--no-wait", *arguments)["id"]
        while (rollout := get_rollout(operator, rollout_id))["state"] == "running":
            send_files()
            if name == "good" and rollout["counts"]["succeeded"] == 5 and not absent.process:
                absent.start()
        return rollout

    for name, contents in ("bad", CRASHING_VERSION), ("good", GOOD_VERSION):
        operator.run_command("upload", "--all", "--name", name, write_scene(contents))
    assert get_counts(operator, run_under_load("bad")["id"]) == {"failed": 1, "withdrawn": 5}
    absent = satellites.pop(2)
    absent.stop(signal.SIGKILL)
    wait_until(lambda: operator.get_node("sat-2")["is_stale"])
    assert run_under_load("good", "--max-active", "3")["state"] == "succeeded"
    wait_until(lambda: all(operator.get_node(f"sat-{index}")["version"].endswith("+good") for index in range(6)))
    wait_until(lambda: len(list(fleet.store_directory.glob(f"{TENANT}/*/scene"))) == len(expected_hashes))
    paths = fleet.store_directory.glob(f"{TENANT}/*/scene")
    assert {path.parent.name: hashlib.sha256(path.read_bytes()).hexdigest() for path in paths} == expected_hashes


def test_page_starts_shows_and_stops_a_rollout(fleet, browser):
    name = MARKUP.replace("/", "")
    operator = start_ring(fleet, 3)
    (fleet.directory / "sat-1.uploads" / name).write_text(GOOD_VERSION)
    with serve_page(operator.ground.socket_path, "--allow-commands", "--keys", fleet.directory / "keys") as url:
        browser.load_page(url)
        submit_command(browser, "list-uploads", node="sat-1")
        browser.wait_for_text("commands", f"{len(GOOD_VERSION)} {name}")
        submit_command(browser, "set", scope="domain", domain="plane-0", settings="spool_bytes=7_000_000")
        browser.wait_for_text("rollouts", "2 succeeded")
        submit_command(browser, "activate", scope="domain", domain="plane-1", upload=name)
        wait_until(lambda: operator.get_node("sat-1")["version"].endswith(name))
        browser.wait_for_text("rollouts", "1 active")
        browser.click_button("rollouts", "1 active")
        browser.wait_for_text("rollout-commands", "sat-1")
        browser.check_other_displays([f"activate {name}"[:12]])
        browser.click_button("rollouts", "Stop")
        browser.driver.switch_to.alert.accept()
        browser.wait_for_text("rollouts", "an operator has stopped it")
        submit_command(browser, "remove-upload", scope="node", node="sat-1", upload=name)
        wait_until(lambda: not (fleet.directory / "sat-1.uploads" / name).exists())
