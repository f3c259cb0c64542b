"""A watch under the mounts of the packaged service."""

import pytest

from local_fleet import LocalFleet, wait_until
from unix_users import needs_mounts
from watching import add_watching_source, write_and_rename


@needs_mounts
@pytest.mark.parametrize("writable_path", [
    "volume",
    pytest.param("volume/outgoing", marks=pytest.mark.xfail(
        strict=True, raises=AssertionError, reason="a path that is missing at the start gets no writable mount")),
])
def test_sandboxed_watch_removes_files_from_a_late_directory(fleet: LocalFleet, writable_path: str) -> None:
    source, _ = add_watching_source(fleet, move=True, rescan_s=1)
    root = fleet.directory / "root"
    (root / "volume").mkdir(parents=True)
    directory = source.settings["watch"][0]["directory"] = root / "volume/outgoing"
    # The mounts of ProtectSystem=strict and ReadWritePaths=-PATH.
    script = f'mount --bind "$0" "$0"; mount --bind "$0/{writable_path}" "$0/{writable_path}";'
    script += ' mount -o remount,bind,ro "$0" && exec "$@"'
    source.command_prefix = ["unshare", "--mount", "sh", "-c", script, str(root)]
    fleet.start_nodes()
    directory.mkdir()
    path = directory / "scene.tif"
    write_and_rename(path, b"scene")
    wait_until(lambda: not path.exists() or "Read-only file system" in str(source.get_report()))
    assert not path.exists()
