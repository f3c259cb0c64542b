"""A ground node that is revoked, or whose store moves to another host."""

import subprocess

import pytest
from local_fleet import TENANT, TIMEOUT_S, LocalFleet, link_nodes, wait_until
from test_fleet_policy import get_state, publish_change
from test_store_access import OTHER_TENANT, USER_ID, deliver_files, grant_access
from test_store_identity import send_file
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
    for directory in ".", ".crossflow/ledger", ".crossflow/log", ".crossflow/log-chains":
        for tenant in TENANT, OTHER_TENANT:
            command = [*get_user_prefix(USER_ID, group_id), "ls", fleet.store_directory / directory / tenant]
            assert (subprocess.run(command, capture_output=True).returncode == 0) == (tenant == TENANT), command


@pytest.mark.parametrize(
    "is_connected",
    [True, pytest.param(False, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="has no session"))],
)
def test_ground_node_without_its_store_learns_of_its_revocation(fleet: LocalFleet, is_connected: bool) -> None:
    fleet.add_chain()
    revoked_node = fleet.add_node("ground-2", "ground", store={"locations": [fleet.directory / "unmounted"]})
    link_nodes(fleet.nodes["station"], revoked_node, 200)
    fleet.start_nodes()
    send_file(fleet, "first", "--wait")
    publish_change(fleet, "policy", "set", TENANT, "--weight", "2")
    wait_until(lambda: get_state(fleet, "ground-2")["settings"])
    if not is_connected:
        revoked_node.stop()
    publish_change(fleet, "keys", "revoke", "ground-2")
    wait_until(lambda: get_state(fleet, "source")["revoked"])
    if not is_connected:
        revoked_node.start()
    wait_until(lambda: get_state(fleet, "ground-2")["revoked"], TIMEOUT_S if is_connected else 10)
