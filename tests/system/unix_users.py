"""Runs nodes and their clients as different Unix users. The IDs need no entry in the user database."""

import os
import re
import subprocess

import pytest

from local_fleet import BINARY, REPOSITORY, LocalFleet

SERVICE_ID = 23001
PRODUCER_ID = 23002


def get_user_prefix(user_id: int, *group_ids: int) -> list[str]:
    groups = "--groups=" + ",".join(map(str, group_ids)) if group_ids else "--clear-groups"
    return ["setpriv", f"--reuid={user_id}", f"--regid={user_id}", groups]


def can_run(command: list[str]) -> bool:
    return os.geteuid() == 0 and subprocess.run(command, capture_output=True).returncode == 0


needs_other_users = pytest.mark.skipif(
    not can_run([*get_user_prefix(SERVICE_ID), str(BINARY), "--version"]), reason="cannot run as another user"
)
needs_mounts = pytest.mark.skipif(not can_run(["unshare", "--mount", "--net", "true"]), reason="cannot use namespaces")


def use_service_account(fleet: LocalFleet, has_capabilities: bool = True, user_id: int = SERVICE_ID) -> None:
    """Gives the fleet's files to an unprivileged user, who runs the nodes with the packaged unit's capabilities."""
    [names] = re.findall(r"^AmbientCapabilities=(.*)", (REPOSITORY / "packaging/crossflow@.service").read_text(), re.M)
    capabilities = ",".join(names.lower().replace("cap_", "+").split()) if has_capabilities else "-all"
    for node in fleet.nodes.values():
        node.write_configuration()
        node.command_prefix = get_user_prefix(user_id)
        node.command_prefix += [f"--inh-caps={capabilities}", f"--ambient-caps={capabilities}"]
    subprocess.run(["chown", "-R", f"{user_id}:{user_id}", fleet.directory], check=True)
    fleet.directory.chmod(0o755)
