"""A watch under the mounts of the packaged service."""

from pathlib import Path

import pytest

from fleet_operator import configure_commanded_fleet, start_commanded_fleet
from local_fleet import TENANT, LocalFleet, wait_until
from unix_users import get_unit_environment, needs_mounts, restart_after_exit
from watching import add_watching_source, wait_for_watch, write_and_rename


def configure_sandbox(fleet: LocalFleet, writable_path: str) -> Path:
    """Gives the source the mounts of ProtectSystem=strict and ReadWritePaths=-PATH. Returns an absent directory."""
    source = fleet.nodes["source"]
    root = fleet.directory / "root"
    (root / "volume").mkdir(parents=True)
    script = f'mount --bind "$0" "$0"; mount --bind "$0/{writable_path}" "$0/{writable_path}";'
    script += ' mount -o remount,bind,ro "$0" && exec "$@"'
    source.command_prefix = ["unshare", "--mount", "sh", "-c", script, str(root)]
    source.environment = get_unit_environment("CROSSFLOW_RESTARTS_ON_EXIT")
    return root / "volume/outgoing"


@needs_mounts
def test_sandboxed_watch_that_a_change_adds_removes_its_files(fleet: LocalFleet) -> None:
    configure_commanded_fleet(fleet)
    directory = configure_sandbox(fleet, "volume/outgoing")
    operator = start_commanded_fleet(fleet)
    source = fleet.nodes["source"]
    directory.mkdir()
    source.settings["watch"] = [{"directory": directory, "tenant": TENANT, "move": True, "settle_s": 0.1}]
    assert source.reload().status == 409
    command_id = operator.queue_command("set", "source", "log.level=debug")
    restart_after_exit(source)
    wait_until(lambda: operator.get_command(command_id)["state"] in ("succeeded", "failed"))
    assert operator.get_command(command_id)["state"] == "succeeded"
    wait_for_watch(source, directory)
    path = directory / "scene.tif"
    write_and_rename(path, b"scene")
    wait_until(lambda: not path.exists())


@needs_mounts
@pytest.mark.parametrize("writable_path", ["volume", "volume/outgoing"])
def test_sandboxed_watch_removes_files_from_a_late_directory(fleet: LocalFleet, writable_path: str) -> None:
    source, _ = add_watching_source(fleet, move=True, rescan_s=1)
    directory = source.settings["watch"][0]["directory"] = configure_sandbox(fleet, writable_path)
    fleet.start_nodes()
    directory.mkdir()
    path = directory / "scene.tif"
    write_and_rename(path, b"scene")
    if writable_path == "volume/outgoing":
        restart_after_exit(source)
    wait_until(lambda: not path.exists() or "Read-only file system" in str(source.get_report()))
    assert not path.exists()
