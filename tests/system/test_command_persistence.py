"""Confirmed commands, withdrawals and policy changes survive a lost node, an upgrade and a restore."""

import os
import shutil
import subprocess
import time
from datetime import datetime
from typing import Any

import pytest

from catalog_access import back_up_catalog, restore_catalog, run_sql
from clock_offset import make_clock_environment
from fleet_operator import Operator, configure_commanded_fleet, start_commanded_fleet
from local_fleet import TENANT, LocalFleet, Node, link_nodes, run_crossflow, wait_until

FAST_CLOCK = os.environ | make_clock_environment("+600")


def publish_change(fleet: LocalFleet, node: Node, *arguments: str, **options: Any) -> None:
    run_crossflow(*arguments, "--keys", fleet.directory / "keys", "--socket", node.socket_path, **options)


def get_weights(node: Node) -> dict[str, float]:
    return {terms["tenant"]: terms["weight"] for terms in node.send_request("GET", "/v1/fleet").json["tenants"]}


def test_policy_change_outlives_the_only_node_that_had_it(fleet: LocalFleet) -> None:
    source, ground = fleet.add_chain(), fleet.nodes["ground"]
    ground.start()
    publish_change(fleet, ground, "policy", "set", TENANT, "--weight", "7")
    ground.stop()
    shutil.rmtree(fleet.directory / "ground")
    fleet.start_nodes()
    wait_until(lambda: get_weights(source)[TENANT] == 7, timeout_s=60)


def test_logged_policy_change_needs_no_second_request(fleet: LocalFleet) -> None:
    (fleet.directory / "other-store").mkdir()
    other = fleet.add_node("other", "ground", store={"locations": [fleet.directory / "other-store"]})
    ground = fleet.add_node("ground", "ground")
    fleet.start_nodes()
    publish_change(fleet, other, "policy", "set", TENANT, "--weight", "9")
    documents = fleet.directory / "other/fleet/policy.1"
    wait_until(documents.exists)
    assert ground.send_request("POST", "/v1/fleet/policy-log", documents.read_bytes()).status == 200
    assert get_weights(ground)[TENANT] == 9


def test_revocation_keeps_the_settings_that_only_the_store_has_shared(fleet: LocalFleet) -> None:
    first, second = fleet.add_node("first", "ground"), fleet.add_node("second", "ground")
    fleet.start_nodes()
    publish_change(fleet, first, "policy", "set", "radar", "--weight", "3")
    publish_change(fleet, second, "keys", "revoke", "operator")
    assert get_weights(second).get("radar") == 3


def test_store_keeps_and_reports_a_setting_that_a_revocation_has_voided(fleet: LocalFleet) -> None:
    fleet.issue_keys("operator", "former")
    ground, station = fleet.add_node("ground", "ground"), fleet.add_node("station", "station")
    link_nodes(station, ground, 100)
    fleet.start_nodes()
    publish_change(fleet, ground, "policy", "set", TENANT, "--weight", "2", "--operator", "former")
    wait_until(lambda: get_weights(station).get(TENANT) == 2)
    station.stop()
    for tenant in TENANT, "radar":
        publish_change(fleet, ground, "policy", "set", tenant, "--weight", "3", "--operator", "former", env=FAST_CLOCK)
    ground.stop()
    station.start()
    publish_change(fleet, station, "keys", "revoke", "former")
    ground.start()
    wait_until(lambda: f"weight = 3 of tenant {TENANT} (1 of 2" in ground.get_faults().get("policy", ""))
    publish_change(fleet, ground, "policy", "set", TENANT, "--weight", "4")
    ground.stop()
    ground.start()
    wait_until(lambda: "weight = 3 of tenant radar (1 of 1" in ground.get_faults().get("policy", ""))
    publish_change(fleet, ground, "policy", "unset", "radar", "--weight")
    assert not ground.get_faults()


@pytest.mark.parametrize("revoking_name", ["ground", "station"])
def test_revocation_reports_no_replaced_setting_as_voided(fleet: LocalFleet, revoking_name: str) -> None:
    fleet.issue_keys("operator", "former")
    ground, station = fleet.add_node("ground", "ground"), fleet.add_node("station", "station")
    link_nodes(station, ground, 100)
    fleet.start_nodes()
    for node, weight, options in (ground, 2, []), (station, 5, ["--unordered"]):
        publish_change(fleet, node, "policy", "set", TENANT, "--weight", str(weight), "--operator", "former", *options)
        wait_until(lambda: get_weights(ground).get(TENANT) == get_weights(station).get(TENANT) == weight)
    publish_change(fleet, fleet.nodes[revoking_name], "keys", "revoke", "former")
    wait_until(lambda: ground.send_request("GET", "/v1/fleet").json["revoked"])
    publish_change(fleet, ground, "policy", "set", "radar", "--weight", "3")  # The node reads the log.
    assert get_weights(ground)[TENANT] == 5
    assert not ground.get_faults()


def test_revocation_passes_a_node_that_lacks_an_earlier_one(fleet: LocalFleet) -> None:
    fleet.issue_keys("operator", "former", "other")
    first, second = fleet.add_node("first", "station"), fleet.add_node("second", "station")
    fleet.start_nodes()
    publish_change(fleet, second, "policy", "set", TENANT, "--weight", "2", "--operator", "former", "--unordered")
    publish_change(fleet, first, "keys", "revoke", "former")
    publish_change(fleet, second, "policy", "set", "radar", "--weight", "3", "--unordered")
    publish_change(fleet, second, "keys", "revoke", "other")


def test_kept_setting_overrides_the_one_that_it_had_replaced(fleet: LocalFleet) -> None:
    fleet.issue_keys("operator", "former")
    ground, station = fleet.add_node("ground", "ground"), fleet.add_node("station", "station")
    link_nodes(station, ground, 100)
    fleet.start_nodes()
    publish_change(fleet, ground, "policy", "set", TENANT, "--weight", "2", env=FAST_CLOCK)
    wait_until((fleet.directory / "station/fleet/policy.1").exists)
    station.stop()
    publish_change(fleet, ground, "policy", "set", TENANT, "--weight", "5", "--operator", "former")
    publish_change(fleet, ground, "keys", "revoke", "former")
    station.start()
    nodes = ground, station
    wait_until(lambda: len({node.send_request("GET", "/v1/fleet").json["policy_hash"] for node in nodes}) == 1)
    assert get_weights(station)[TENANT] == 5


def test_revocation_of_a_fast_ground_node_keeps_its_releases_valid(fleet: LocalFleet) -> None:
    source, other = fleet.add_chain(), fleet.add_node("other", "ground")
    fleet.nodes["ground"].environment = make_clock_environment("+600")
    fleet.start_nodes()
    source.send_files("--wait", "-", input="contents")
    wait_until(lambda: run_crossflow("releases", "list", "--store", fleet.store_directory).stdout)
    fleet.nodes["ground"].stop()
    publish_change(fleet, other, "keys", "revoke", "ground")
    run_crossflow("releases", "verify", "--store", fleet.store_directory, "--ca", fleet.directory / "keys/ca.crt")


def test_revocation_without_the_store_keeps_the_releases_of_a_fast_ground_node_valid(fleet: LocalFleet) -> None:
    source, other = fleet.add_chain(), fleet.add_node("other", "ground")
    fleet.nodes["ground"].environment = make_clock_environment("+600")
    fleet.start_nodes()
    source.send_files("--wait", "-", input="contents")
    fleet.nodes["ground"].stop()
    hidden_path = fleet.store_directory.rename(fleet.directory / "unmounted")
    publish_change(fleet, other, "keys", "revoke", "ground")
    hidden_path.rename(fleet.store_directory)
    run_crossflow("releases", "verify", "--store", fleet.store_directory, "--ca", fleet.directory / "keys/ca.crt")


def test_revocation_dates_the_releases_of_a_store_that_is_unmounted(fleet: LocalFleet) -> None:
    source, other = fleet.add_chain(), fleet.add_node("other", "ground")
    second_store = fleet.directory / "store-2"
    second_store.mkdir()
    for node in fleet.nodes["ground"], other:
        node.settings["store"]["locations"].append(second_store)
    fleet.nodes["ground"].environment = make_clock_environment("+600")
    min_release_time = time.time() + 599
    fleet.start_nodes()
    for index in range(8):
        source.send_files("--wait", "--file-id", f"scene-{index}", "-", input="contents")
    store_options = "--store", fleet.store_directory, "--store", second_store
    wait_until(lambda: run_crossflow("releases", "list", *store_options).stdout.count("scene-") >= 8)
    fleet.nodes["ground"].stop()
    second_store.rename(fleet.directory / "unmounted")
    second_store.mkdir()
    keys = fleet.directory / "keys"
    revocation = run_crossflow("keys", "revoke", "ground", "--keys", keys, "--socket", other.socket_path)
    assert "correct the revocation's date" not in revocation.stderr
    [revocation_line] = (line for line in (keys / "ca.crt").read_text().splitlines() if line.startswith("Revoked:"))
    revocation_time = revocation_line.split()[-2]
    assert datetime.fromisoformat(revocation_time).timestamp() > min_release_time


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the unreadable catalog has the release's date")
def test_revocation_without_the_catalog_keeps_the_releases_of_a_fast_ground_node_valid(fleet: LocalFleet) -> None:
    source, other = fleet.add_chain(), fleet.add_node("other", "ground")
    fleet.nodes["ground"].environment = make_clock_environment("+600")
    fleet.start_nodes()
    source.send_files("--wait", "-", input="contents")
    fleet.nodes["ground"].stop()
    keys = fleet.directory / "keys"
    run_sql(fleet, "ALTER TABLE releases RENAME TO unavailable")
    revocation = run_crossflow("keys", "revoke", "ground", "--keys", keys, "--socket", other.socket_path)
    run_sql(fleet, "ALTER TABLE unavailable RENAME TO releases")
    if "correct the revocation's date" not in revocation.stderr:
        pytest.fail(revocation.stderr)
    run_crossflow("releases", "verify", "--store", fleet.store_directory, "--ca", keys / "ca.crt")


def test_revocation_from_a_slow_workstation_keeps_earlier_releases_valid(fleet: LocalFleet) -> None:
    source, other = fleet.add_chain(), fleet.add_node("other", "ground")
    fleet.start_nodes()
    source.send_files("--wait", "-", input="contents")
    publish_change(fleet, other, "keys", "revoke", "ground", env=os.environ | make_clock_environment("-600"))
    run_crossflow("releases", "verify", "--store", fleet.store_directory, "--ca", fleet.directory / "keys/ca.crt")


@pytest.mark.parametrize("is_withdrawal", [False, True])
@pytest.mark.parametrize("has_later_epoch", [False, True])
def test_restored_catalog_sends_no_command_that_a_lost_one_has_overruled(
    fleet: LocalFleet, is_withdrawal: bool, has_later_epoch: bool
) -> None:
    operator = start_commanded_fleet(fleet)
    fleet.nodes["source"].stop()
    command_id = operator.queue_command("set", "source", "log.level=debug")
    back_up_catalog(fleet)
    if has_later_epoch:
        operator.ground.stop()
        operator.ground.start()
    if is_withdrawal:
        operator.run_command("withdraw", command_id)
    last_id = command_id if is_withdrawal else operator.queue_command("set", "source", "log.level=")
    operator.run_command("logs", "relay-0")  # The other nodes learn how far the store has advanced.
    operator.ground.stop()
    restore_catalog(fleet)
    fleet.start_nodes()
    wait_until(lambda: "store" in operator.ground.get_faults() or operator.get_command(last_id).get("finished_time"))
    if is_withdrawal or "store" in operator.ground.get_faults():
        assert operator.get_command(command_id).get("state") != "succeeded"
    else:  # Both run in their order, as without the restore.
        assert operator.get_command(last_id)["state"] == "succeeded"


def test_overruling_command_is_refused_while_every_store_is_down(fleet: LocalFleet) -> None:
    operator = start_commanded_fleet(fleet)
    fleet.nodes["source"].stop()
    command_id = operator.queue_command("set", "source", "log.level=debug")
    hidden_path = fleet.store_directory.rename(fleet.directory / "hidden")
    assert "not issued" in operator.run_command("set", "source", "log.level=", "--no-wait", exit_code=4).stderr
    commands = operator.ground.send_request("GET", "/v1/fleet/commands").json["commands"]
    assert [command["id"] for command in commands] == [command_id]
    options = "--keys", fleet.directory / "keys", "--socket", operator.ground.socket_path
    assert "only the catalog" in run_crossflow("policy", "set", TENANT, "--weight", "7", *options).stderr
    hidden_path.rename(fleet.store_directory)
    wait_until(lambda: not operator.ground.get_faults())
    operator.queue_command("set", "source", "log.level=")


@pytest.mark.parametrize("ground_name", ["ground", "other"])
def test_command_is_unconfirmed_until_a_store_has_it(fleet: LocalFleet, ground_name: str) -> None:
    configure_commanded_fleet(fleet)
    fleet.add_node("other", "ground")
    operator = start_commanded_fleet(fleet)
    fleet.nodes["source"].stop()
    operator.queue_command("list-watched", "source")
    hidden_path = fleet.store_directory.rename(fleet.directory / "hidden")
    command_id = operator.run_json("list-watched", "source", "--no-wait", exit_code=4)["id"]
    assert not Operator(fleet, ground_name).get_command(command_id)["is_confirmed"]
    hidden_path.rename(fleet.store_directory)
    wait_until(lambda: operator.get_command(command_id)["is_confirmed"])


def test_backup_of_the_previous_log_confirms_no_command_of_a_new_one(fleet: LocalFleet) -> None:
    operator = start_commanded_fleet(fleet)
    for _ in range(8):
        operator.run_command("list-watched", "source")
    operator.ground.stop()
    run_sql(fleet, "DELETE FROM documents WHERE name LIKE 'commands/log.1/%'")
    documents = fleet.store_directory / ".crossflow/backups/documents"
    shutil.rmtree(documents)
    documents.touch()  # Each backup fails.
    operator.ground.start()
    wait_until(lambda: operator.ground.send_request("GET", "/v1/fleet/command-targets").json["nodes"])
    fleet.nodes["source"].stop()
    assert not operator.run_json("list-watched", "source", "--no-wait", exit_code=4)["is_confirmed"]


def test_command_does_not_wait_for_the_backup_of_open_files(fleet: LocalFleet) -> None:
    operator = start_commanded_fleet(fleet)
    operator.run_command("list-watched", "source")
    # A ground outage leaves this many unsaved rows.
    run_sql(fleet, "WITH RECURSIVE numbers (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM numbers WHERE n < 250000)"
                   " INSERT INTO acceptances SELECT 'acme', 'file-' || n, 'silent', 'name', '', 0, 1, 1, -1, 1,"
                   " 'queued', '', 1, 1, 0, 0, 1, 0 FROM numbers")
    assert operator.run_json("set", "source", "log.level=debug", "--no-wait")["is_confirmed"]
    assert run_sql(fleet, "SELECT 1 FROM acceptances WHERE backup_stamp <> revision LIMIT 1")


def test_command_of_an_outage_reaches_the_journal_so_that_a_restore_is_refused(fleet: LocalFleet) -> None:
    operator = start_commanded_fleet(fleet)
    wait_until(lambda: "log_error" not in operator.ground.send_request("GET", "/v1/fleet/command-targets").json)
    fleet.nodes["source"].stop()
    hidden_path = fleet.store_directory.rename(fleet.directory / "hidden")
    subprocess.run(["cp", "-a", hidden_path, fleet.directory / "backup"], check=True)
    wait_until(lambda: "store" in operator.ground.get_faults())
    operator.run_command("list-watched", "source", "--no-wait", exit_code=4)  # Only the catalog has it.
    hidden_path.rename(fleet.store_directory)
    wait_until(lambda: run_sql(fleet, "SELECT 1 FROM files WHERE tenant = 'crossflow-history-events'"))
    wait_until(lambda: not operator.ground.get_faults())
    operator.ground.stop()
    shutil.rmtree(fleet.store_directory)
    (fleet.directory / "backup").rename(fleet.store_directory)
    fleet.start_nodes()
    wait_until(lambda: "store" in operator.ground.get_faults())
