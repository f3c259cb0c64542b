"""Commands and uploads that a released version has left in progress."""

import json
import random
import shutil
import signal

import pytest

from fleet_operator import Operator, configure_commanded_fleet, start_commanded_fleet
from legacy_site import COMMITS, create_site, get_released_binary
from local_fleet import BINARY, TENANT, LocalFleet, wait_until


@pytest.mark.parametrize("commit", COMMITS[1:])
@pytest.mark.parametrize("upgrades_satellite", [False, True])
def test_waiting_commands_finish_after_an_upgrade(fleet: LocalFleet, commit: str, upgrades_satellite: bool) -> None:
    source = fleet.add_chain(rate_mbps=8)
    (fleet.directory / "uploads").mkdir()
    source.settings["operations"] = {"upload_directory": "uploads"}
    for node in fleet.nodes.values():
        node.binary = get_released_binary(commit)
    fleet.start_nodes()
    operator = Operator(fleet)
    operator.wait_for_nodes("source")
    path = fleet.directory / "model.bin"
    path.write_bytes(random.Random(1).randbytes(4_000_000))
    command_ids = [operator.run_json("logs", "source")["id"]]
    command_ids.append(operator.run_json("upload", path, "source", "--no-wait")["id"])
    wait_until(lambda: operator.get_command(command_ids[1])["uploaded_bytes"] > 2_000_000)
    source.stop(signal.SIGKILL)
    command_ids.append(operator.run_json("set", "source", "spool_bytes=7000000", "--no-wait")["id"])

    operator.ground.stop(signal.SIGKILL)
    operator.ground.binary = BINARY
    operator.ground.start()
    wait_until(lambda: not (fleet.directory / "ground/command-queue.1").exists())
    wait_until(lambda: operator.get_command(command_ids[2]))
    operator.ground.stop(signal.SIGKILL)
    shutil.rmtree(fleet.directory / "ground/uploads.1", ignore_errors=commit != "1357db8")
    source.binary = BINARY if upgrades_satellite else source.binary
    fleet.start_nodes()
    for command_id in command_ids:
        operator.run_command("result", command_id)
    assert [entry.read_bytes() for entry in (fleet.directory / "uploads").iterdir()] == [path.read_bytes()]
    assert source.get_report()["spool"]["capacity_bytes"] == 7_000_000
    operator.run_command("set", "source", "spool_bytes=")


def test_upgrade_keeps_a_command_that_it_cannot_read(fleet: LocalFleet) -> None:
    configure_commanded_fleet(fleet)
    for node in fleet.nodes.values():
        node.binary = get_released_binary("1357db8")
    operator = start_commanded_fleet(fleet)
    fleet.nodes["source"].stop()
    command_ids = [operator.queue_command("logs", "source") for _ in range(2)]
    operator.ground.stop()
    readable_path, unreadable_path = (fleet.directory / "ground/command-queue.1").iterdir()
    hidden_path = unreadable_path.rename(fleet.directory / "hidden")
    unreadable_path.symlink_to(fleet.directory / "visible")
    operator.ground.binary = None
    operator.ground.start()
    wait_until(lambda: not readable_path.exists())
    operator.ground.stop()
    hidden_path.rename(fleet.directory / "visible")
    fleet.start_nodes()
    for command_id in command_ids:
        operator.run_command("result", command_id)


def test_ground_node_without_its_state_gets_policy_commands_and_telemetry_from_the_migration() -> None:
    with create_site("a541ae8") as site:
        operator = Operator(site.fleet)
        operator.wait_for_nodes("source")
        site.fleet.issue_keys("satellite", "retired")
        options = "--keys", "keys", "--socket", site.ground.socket_path
        site.run_command("policy", "set", TENANT, "--weight", "3", *options)
        site.run_command("keys", "revoke", "retired", *options)
        site.release_files("scene")
        site.source.stop()
        waiting_id, withdrawn_id = (operator.queue_command("logs", "source") for _ in range(2))
        operator.run_command("withdraw", withdrawn_id)
        telemetry_path = site.state_directory / "commands/telemetry.1/ground"
        wait_until(lambda: telemetry_path.exists() and b"source" in telemetry_path.read_bytes())

        def read_policy() -> list[object]:
            state = json.loads(site.run_command("policy", "show", "--json", *options[2:]).stdout)
            return [state["tenants"], state["revoked"]]

        policy = read_policy()
        site.stop_nodes()
        shutil.rmtree(site.directory / "ground")
        site.ground.binary = None
        site.ground.start()
        wait_until(lambda: read_policy() == policy)
        wait_until(lambda: operator.get_node("source"))
        site.fleet.start_nodes()
        operator.run_command("result", waiting_id)
        assert operator.get_command(withdrawn_id)["state"] == "withdrawn"
