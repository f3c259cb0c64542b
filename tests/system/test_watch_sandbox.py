"""A watch under the mounts of the packaged service."""

import pytest

from local_fleet import LocalFleet, wait_until
from unix_users import get_unit_environment, needs_mounts, restart_after_exit
from watching import add_watching_source, write_and_rename


@needs_mounts
@pytest.mark.parametrize("writable_path", ["volume", "volume/outgoing"])
def test_sandboxed_watch_removes_files_from_a_late_directory(fleet: LocalFleet, writable_path: str) -> None:
    source, _ = add_watching_source(fleet, move=True, rescan_s=1)
    root = fleet.directory / "root"
    (root / "volume").mkdir(parents=True)
    directory = source.settings["watch"][0]["directory"] = root / "volume/outgoing"
    # The mounts of ProtectSystem=strict and ReadWritePaths=-PATH.
    script = f'mount --bind "$0" "$0"; mount --bind "$0/{writable_path}" "$0/{writable_path}";'
    script += ' mount -o remount,bind,ro "$0" && exec "$@"'
    source.command_prefix = ["unshare", "--mount", "sh", "-c", script, str(root)]
    source.environment = get_unit_environment("CROSSFLOW_RESTARTS_ON_EXIT")
    fleet.start_nodes()
    directory.mkdir()
    path = directory / "scene.tif"
    write_and_rename(path, b"scene")
    if writable_path == "volume/outgoing":
        restart_after_exit(source)
    wait_until(lambda: not path.exists() or "Read-only file system" in str(source.get_report()))
    assert not path.exists()
