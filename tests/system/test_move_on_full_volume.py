"""Moves from the spool's own volume while it has less free space than admission normally requires."""

import os
import subprocess
from pathlib import Path

import pytest

from local_fleet import BINARY, TENANT, TIMEOUT_S, LocalFleet, Node, wait_until
from unix_users import PRODUCER_ID, SERVICE_ID, needs_mounts, needs_other_users, use_service_account
from watching import list_transfers

pytestmark = needs_mounts


def start_on_small_volume(fleet: LocalFleet, source: Node, mount_command: str = "true") -> Path:
    """Gives the node a mount namespace with its state on a volume of 8 MiB. Returns that volume's path from outside."""
    volume = fleet.directory / "volume"
    volume.mkdir()
    source.socket_path = fleet.directory / "api.sock"
    source.settings |= {"state_directory": volume / "state", "api": {"socket": source.socket_path}}
    script = f'mount -t tmpfs -o size=8m volume "$0"; {mount_command}; exec "$@"'
    source.command_prefix = ["unshare", "--mount", "sh", "-ec", script, str(volume), *source.command_prefix]
    source.start()
    assert source.process
    return Path(f"/proc/{source.process.pid}/root{volume}")


def move_from_other_namespace(fleet: LocalFleet, source: Node, name: str) -> int:
    """Returns the exit code."""
    assert source.process
    command = ["nsenter", "--mount", f"--target={source.process.pid}", "unshare", "--mount", str(BINARY), "send"]
    command += ["--socket", str(source.socket_path), "--tenant", TENANT, "--move", f"{fleet.directory}/volume/{name}"]
    return subprocess.run(command, timeout=TIMEOUT_S).returncode


@pytest.mark.parametrize("size", [1000, 500_000, 6_000_000])
def test_move_needs_no_free_space(fleet: LocalFleet, size: int) -> None:
    source = fleet.add_chain()
    path, contents = start_on_small_volume(fleet, source) / "scene", os.urandom(size)
    path.write_bytes(contents)
    assert move_from_other_namespace(fleet, source, "scene") == 0 and not path.exists()
    fleet.start_nodes()
    wait_until(lambda: list_transfers(source)[0]["state"] == "acknowledged")
    assert fleet.get_release_path(list_transfers(source)[0]).read_bytes() == contents


@pytest.mark.parametrize("size", [500_000, pytest.param(6_000_000, marks=pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="no rename crosses a mount point, so the move needs space for a copy"))])
def test_move_into_a_state_directory_that_is_a_bind_mount(fleet: LocalFleet, size: int) -> None:
    source = fleet.add_node("source", "satellite")
    volume = start_on_small_volume(fleet, source, 'mkdir "$0/state"; mount --bind "$0/state" "$0/state"')
    (volume / "scene").write_bytes(os.urandom(size))
    assert move_from_other_namespace(fleet, source, "scene") == 0


@needs_other_users
@pytest.mark.parametrize("is_root", [True, False])
def test_spool_has_no_file_of_another_user(fleet: LocalFleet, is_root: bool) -> None:
    source = fleet.add_node("source", "satellite")
    if not is_root:
        use_service_account(fleet)
    volume = start_on_small_volume(fleet, source)
    path = volume / "outgoing/scene"
    path.parent.mkdir()
    os.chown(path.parent, SERVICE_ID, SERVICE_ID)
    path.write_bytes(os.urandom(6_000_000))
    os.chown(path, PRODUCER_ID, PRODUCER_ID)
    source.send_files("--move", path, exit_code=0 if is_root else 3)
    assert path.exists() != is_root
    assert all(entry.stat().st_uid != PRODUCER_ID for entry in (volume / "state/spool/content").iterdir())
