"""A ground node that is revoked, or whose store moves to another host."""

import signal
import subprocess
import time

import pytest
from local_fleet import TENANT, LocalFleet, Node, link_nodes, run_crossflow, wait_until
from test_fleet_policy import get_state, publish_change
from test_store_access import OTHER_TENANT, USER_ID, deliver_files, grant_access
from test_store_identity import list_released_ids, send_file
from unix_users import get_user_prefix, needs_mounts


@needs_mounts
def test_group_loses_the_access_that_its_id_had_on_another_host(fleet: LocalFleet, monkeypatch) -> None:
    fleet.add_chain().settings["tenants"].append({"name": OTHER_TENANT})
    fleet.start_nodes()
    fleet.directory.chmod(0o755)
    deliver_files(fleet, "scene")
    with monkeypatch.context() as patch:
        patch.setattr("test_store_access.TENANT", OTHER_TENANT)
        _, group_id = grant_access(fleet, fleet.store_directory)
    (fleet.directory / "etc").rename(fleet.directory / "previous-etc")
    assert grant_access(fleet, fleet.store_directory)[1] == group_id
    for directory in ".", ".crossflow/log":
        for tenant in TENANT, OTHER_TENANT:
            command = [*get_user_prefix(USER_ID, group_id), "ls", fleet.store_directory / directory / tenant]
            assert (subprocess.run(command, capture_output=True).returncode == 0) == (tenant == TENANT), command


def test_ground_node_without_its_store_learns_of_its_revocation(fleet: LocalFleet) -> None:
    fleet.add_chain()
    revoked_node = fleet.add_node("ground-2", "ground", store={"locations": [fleet.directory / "unmounted"]})
    link_nodes(fleet.nodes["station"], revoked_node, 200)
    fleet.start_nodes()
    send_file(fleet, "first", "--wait")
    publish_change(fleet, "policy", "set", TENANT, "--weight", "2")
    wait_until(lambda: get_state(fleet, "ground-2")["settings"])
    publish_change(fleet, "keys", "revoke", "ground-2")
    wait_until(lambda: get_state(fleet, "ground-2")["revoked"])


def add_unconnected_ground(fleet: LocalFleet) -> Node:
    """Adds a ground node whose revocations reach the others neither through a link nor through the store."""
    return fleet.add_node("ground-2", "ground", store={"locations": [fleet.directory / "unmounted"]})


def revoke_ground(fleet: LocalFleet, node: Node) -> None:
    options = "--keys", fleet.directory / "keys", "--socket", node.socket_path
    run_crossflow("keys", "revoke", "ground", *options)


def assert_valid_receipts(fleet: LocalFleet) -> None:
    run_crossflow("releases", "verify", "--store", fleet.store_directory, "--ca", fleet.directory / "keys/ca.crt")


@pytest.mark.parametrize("does_station_refuse", [False, True])
def test_ground_node_that_is_revoked_while_it_has_no_link_signs_nothing(
    fleet: LocalFleet, does_station_refuse: bool
) -> None:
    fleet.add_chain()
    ground, station = fleet.nodes["ground"], fleet.nodes["station"]
    other_ground = add_unconnected_ground(fleet)
    fleet.start_nodes()
    send_file(fleet, "first", "--wait")
    unavailable_path = fleet.store_directory.rename(fleet.directory / "unavailable")
    send_file(fleet, "scene")
    wait_until(lambda: ground.get_report()["receiver"]["store_backlog_bytes"])
    station.stop(signal.SIGKILL)
    wait_until(lambda: not any(port["peer"] for port in ground.get_report()["ports"]))
    revoke_ground(fleet, other_ground)
    if does_station_refuse:
        assert ground.process
        ground.process.send_signal(signal.SIGSTOP)
        station.start()
        revoke_ground(fleet, station)
        ground.process.send_signal(signal.SIGCONT)
        wait_until(lambda: "revoked" in station.run_client("status").stdout)
    unavailable_path.rename(fleet.store_directory)
    wait_until(lambda: "store" not in ground.get_faults())
    deadline = time.monotonic() + 4  # Exceeds the longest interval between two writes of a segment.
    wait_until(lambda: time.monotonic() > deadline or "scene" in list_released_ids(fleet.store_directory))
    assert_valid_receipts(fleet)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no message tells the partition of the revocation")
def test_ground_node_that_is_revoked_in_another_partition_signs_nothing(fleet: LocalFleet) -> None:
    fleet.add_chain()
    other_ground = add_unconnected_ground(fleet)
    fleet.start_nodes()
    send_file(fleet, "first", "--wait")
    revoke_ground(fleet, other_ground)
    send_file(fleet, "scene", "--wait")
    assert_valid_receipts(fleet)
