"""Confirmed commands, withdrawals and policy changes survive a lost node, an upgrade and a restore."""

import shutil
from typing import Any

import pytest

from fleet_operator import configure_commanded_fleet, start_commanded_fleet
from local_fleet import PREVIOUS_BINARY, TENANT, LocalFleet, Node, run_crossflow, wait_until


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


@pytest.mark.skipif(not PREVIOUS_BINARY.exists(), reason="run scripts/build-released.sh")
def test_upgrade_keeps_a_command_that_it_cannot_read(fleet: LocalFleet) -> None:
    configure_commanded_fleet(fleet)
    for node in fleet.nodes.values():
        node.binary = PREVIOUS_BINARY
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
