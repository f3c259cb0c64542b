"""Watched directories."""

import hashlib
import os
import signal
from pathlib import Path

import pytest

from local_fleet import TENANT, LocalFleet, wait_until
from unix_users import needs_mounts
from watching import add_watching_source, wait_for_entries, wait_for_names


def test_only_finished_files_are_sent(fleet: LocalFleet) -> None:
    source, directory = add_watching_source(fleet)
    with (directory / "open.bin").open("wb", buffering=0) as writer:
        writer.write(b"first half")
        source.start()
        (directory / "scene.TMP").write_bytes(b"scene")
        (directory / "a/b").mkdir(parents=True)
        (directory / "a/b/closed.bin").write_bytes(b"closed")
        assert wait_for_names(source, 1) == ["a/b/closed.bin"]
        writer.write(b", second half")
    (directory / "scene.TMP").rename(directory / "scene.tif")
    assert wait_for_names(source, 3) == ["a/b/closed.bin", "open.bin", "scene.tif"]
    assert hashlib.sha256(b"first half, second half").hexdigest() in source.send_request("GET", "/v1/transfers").text


def test_restart_sends_only_new_and_changed_files(fleet: LocalFleet) -> None:
    source, directory = add_watching_source(fleet)
    for name in "same", "replaced", "new_mode":
        (directory / name).write_bytes(b"version 1")
        os.utime(directory / name, (1000, 1000))
    source.start()
    wait_for_names(source, 3)
    source.stop(signal.SIGKILL)
    (directory / "new_mode").chmod(0o400)
    (directory / "replaced").write_bytes(b"version 2")
    os.utime(directory / "replaced", (1000, 1000))
    (directory / "added").write_bytes(b"")
    source.start()
    wait_for_names(source, 5)
    wait_until(lambda: source.get_report()["intake"]["watch_pending_files"] == 0)
    assert wait_for_names(source, 5) == ["added", "new_mode", "replaced", "replaced", "same"]


def test_bad_entries_are_reported_once(fleet: LocalFleet) -> None:
    source, directory = add_watching_source(fleet, move=True)
    (directory / "sub").mkdir()
    (directory / "sub/link").symlink_to(fleet.directory / "keys")
    os.mkfifo(directory / "sub/fifo")
    (directory / "sub/line\nbreak").write_bytes(b"1")
    (directory / os.fsdecode(b"sub/latin-\xe9")).write_bytes(b"1")
    source.start()
    wait_until(lambda: len(source.read_log_events("watch_entry_rejected")) == 4)
    (directory / "sub").chmod(0o700)  # Causes another scan of the directory.
    (directory / "sub/good").write_bytes(b"1")
    assert wait_for_names(source, 1) == ["sub/good"]
    wait_until(lambda: source.get_report()["intake"]["watch_pending_files"] == 0)
    assert len(source.read_log_events("watch_entry_rejected")) == 4
    assert len(os.listdir(directory / "sub")) == 4
    status = source.run_client("status").stdout
    assert "4 blocked" in status and "rejected sub/line?break: " in status
    (directory / "sub").rename(fleet.directory / "removed")
    wait_until(lambda: source.get_report()["intake"]["watch_blocked_entries"] == 0)


def test_full_spool_delays_files(fleet: LocalFleet) -> None:
    source, directory = add_watching_source(fleet, move=True)
    source.settings["spool_bytes"] = 500_000
    expected = {f"{index}.bin": os.urandom(100_000) for index in range(10)}
    for name, contents in expected.items():
        (directory / name).write_bytes(contents)
    source.start()
    wait_until(lambda: source.read_log_events("watch_delayed"))
    assert len(os.listdir(directory)) >= 5
    fleet.start_nodes()
    wait_until(lambda: source.get_report()["sender"]["acknowledged_files"] == 10 and not os.listdir(directory))
    assert {path.name: path.read_bytes() for path in fleet.store_directory.glob(f"{TENANT}/*/*.bin")} == expected


def test_every_omitted_entry_of_a_product_is_reported(fleet: LocalFleet) -> None:
    source, directory = add_watching_source(fleet, move=True)
    source.start()
    for name in "AUX_DATA", ".git", "red":
        (fleet.directory / "scene" / name).mkdir(parents=True)
    for name in ".zgroup", "red/.zarray", ".calibration", ".git/HEAD":
        (fleet.directory / "scene" / name).write_text("{}")
    (fleet.directory / "scene").rename(directory / "scene")
    assert wait_for_names(source, 2) == ["scene/.zgroup", "scene/red/.zarray"]
    wait_for_entries(source, "ignored", ["scene/.calibration", "scene/.git", "scene/AUX_DATA"])
    wait_until(lambda: len(source.read_log_events("watch_entry_ignored")) == 3)


def test_missing_and_replaced_directories_are_watched(fleet: LocalFleet) -> None:
    source, directory = add_watching_source(fleet, move=True)
    directory.rmdir()
    source.start()
    wait_until(lambda: str(directory) in source.get_faults().get("watch", ""))
    removals = [lambda: None, directory.rmdir, lambda: directory.rename(fleet.directory / "old")]
    for count, remove_directory in enumerate(removals, 1):
        remove_directory()
        directory.mkdir()
        (directory / str(count)).touch()
        wait_until(lambda: not os.listdir(directory))
    assert wait_for_names(source, 3) == ["1", "2", "3"] and source.get_faults() == {}


@pytest.mark.parametrize("version_count", [1, 2])
def test_change_of_mode_sends_nothing(fleet: LocalFleet, version_count: int) -> None:
    source, directory = add_watching_source(fleet)
    fleet.start_nodes()
    for count in range(1, version_count + 1):
        (fleet.directory / "tile").write_text(str(count))
        os.utime(fleet.directory / "tile", (1000, 1000))
        (fleet.directory / "tile").rename(directory / "tile")
        wait_until(lambda: source.get_report()["sender"]["acknowledged_files"] == count)
    (directory / "tile").chmod(0o400)
    (directory / "last").touch()
    assert wait_for_names(source, version_count + 1) == ["last"] + ["tile"] * version_count
    wait_until(lambda: source.get_report()["intake"]["watch_pending_files"] == 0)
    assert source.get_report()["intake"]["watch_accepted_files"] == version_count + 1


def test_names_of_a_node_do_not_make_a_directory_protected(fleet: LocalFleet) -> None:
    source, directory = add_watching_source(fleet)
    names = ["content", "index", "lock", "node.lock"]
    for name in names:
        (directory / name).touch()
    source.start()
    assert wait_for_names(source, len(names)) == names


def test_original_replaces_its_damaged_copy(fleet: LocalFleet) -> None:
    source, directory = add_watching_source(fleet, rescan_s=1)
    contents = os.urandom(500_000)
    (directory / "scene").write_bytes(contents)
    source.start()
    wait_for_names(source, 1)
    source.stop()
    next((fleet.directory / "source/spool/content").glob("?" * 16)).write_bytes(bytes(len(contents)))
    fleet.start_nodes()
    wait_until(lambda: source.get_report()["sender"]["acknowledged_files"] == 1)
    assert [path.read_bytes() for path in fleet.store_directory.glob(f"{TENANT}/*/scene")] == [contents]
    counters = source.get_report()["sender"]
    assert [counters[name] for name in ("failed_files", "cancelled_files", "open_transfers")] == [1, 0, 0]
    assert os.listdir(fleet.directory / "source/spool/content") == []


@needs_mounts
@pytest.mark.parametrize("size", [300_000, 3_000_000])
def test_volume_that_the_producer_has_filled_drains(fleet: LocalFleet, size: int) -> None:
    source, volume = add_watching_source(fleet, move=True)
    source.socket_path = fleet.directory / "api.sock"
    source.settings |= {"state_directory": volume / "state", "api": {"socket": source.socket_path}}
    source.settings["watch"][0]["directory"] = volume / "watched"
    script = 'mount -t tmpfs -o size=8m volume "$0"; exec "$@"'
    source.command_prefix = ["unshare", "--mount", "sh", "-ec", script, str(volume)]
    fleet.start_nodes()
    assert source.process
    staging = Path(f"/proc/{source.process.pid}/root{volume}/staging")
    staging.mkdir()
    with pytest.raises(OSError):
        for index in range(100):
            (staging / str(index)).write_bytes(os.urandom(size))
    file_count = len(os.listdir(staging))
    staging.rename(staging.with_name("watched"))
    wait_until(lambda: source.get_report()["sender"]["acknowledged_files"] == file_count)
