"""A marker or the rename of a directory finishes no file that follows it, however closely."""

import hashlib
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

import pytest

from local_fleet import BINARY, wait_until
from test_watch_declarations import list_sizes, overflow_event_queue, start_watch
from test_watch_temporary_names import start_watch_with_mount
from unix_users import needs_mounts
from watching import (
    add_watching_source,
    list_transfers,
    pause_process,
    wait_for_entries,
    wait_for_watch,
    write_and_rename,
)

unobserved_order = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="without events, equal timestamps do not show the order"
)


def write_within_one_tick(*paths):
    """Writes the files in this order, until they have one change time. A marker stays empty."""
    def write_files():
        for path in paths:
            path.unlink(missing_ok=True)  # Since Linux 6.13, a file gets a finer timestamp after a stat().
        for path in paths:
            descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
            os.write(descriptor, b"" if path.name.endswith(".done") else bytes(3))
            os.close(descriptor)
        return len({path.stat().st_ctime_ns for path in paths}) == 1

    wait_until(write_files)


@needs_mounts
@pytest.mark.parametrize("names, sizes", [
    ([".done", "scene"], []), (["scene", ".done"], [3]), ([".done", "scene", ".done"], [3])])
def test_events_order_a_marker_and_a_file_of_one_clock_tick(fleet, names, sizes):
    source, directory = start_watch_with_mount(fleet, "")  # The timestamps of ramfs advance in ticks.
    with pause_process(source.process):
        write_within_one_tick(*(directory / name for name in names))
    assert list_sizes(source, directory) == sizes
    overflow_count = len(source.read_log_events("watch_events_dropped"))
    with pause_process(source.process):
        overflow_event_queue(directory)  # It causes a scan.
    wait_until(lambda: len(source.read_log_events("watch_events_dropped")) > overflow_count)
    assert list_sizes(source, directory) == sizes
    (directory / ".done").write_bytes(b"")
    assert list_sizes(source, directory) == [3]


def test_order_of_a_marker_and_a_file_outlasts_a_stop(fleet):
    source, directory = start_watch(fleet)
    with pause_process(source.process):
        write_within_one_tick(directory / ".done", directory / "scene")
    source.stop()
    source.start()
    assert list_sizes(source, directory) == []


def test_order_that_an_earlier_version_has_saved_applies(fleet):
    source, directory = start_watch(fleet)
    source.stop()
    write_within_one_tick(directory / ".done", directory / "scene")
    status = (directory / "scene").stat()
    seconds, nanoseconds = divmod(status.st_ctime_ns, 10**9)
    key = f"{status.st_ino} {status.st_size} {status.st_mtime_ns} {seconds}.{nanoseconds} /.done precedes /scene"
    [index_path] = fleet.directory.rglob("*.declared")
    index_path.write_bytes(hashlib.sha256(key.encode()).digest())
    source.start()
    assert list_sizes(source, directory) == []


@needs_mounts
@pytest.mark.parametrize("is_same_tick", [False, pytest.param(True, marks=unobserved_order)])
def test_chmod_of_a_marker_covers_no_later_file(fleet, is_same_tick):
    def write_and_change_mode():
        write_within_one_tick(marker, path)
        wait_until(lambda: marker.chmod(0o664) or is_same_tick or marker.stat().st_ctime_ns > path.stat().st_ctime_ns)
        return is_same_tick == (marker.stat().st_ctime_ns == path.stat().st_ctime_ns)

    source, directory = start_watch_with_mount(fleet, "")
    marker, path = directory / ".done", directory / "scene"
    with pause_process(source.process):
        wait_until(write_and_change_mode)
    assert list_sizes(source, directory) == []
    wait_until(lambda: os.utime(marker) or marker.stat().st_mtime_ns > path.stat().st_ctime_ns)
    assert list_sizes(source, directory) == [3]


@pytest.mark.parametrize("is_saved", [False, True])
def test_order_of_a_marker_and_a_file_outlasts_the_rename_of_their_directory(fleet, is_saved):
    source, directory = start_watch(fleet, "marker")
    path = directory / "pass"
    path.mkdir()
    wait_for_watch(source, directory)
    with pause_process(source.process):
        write_within_one_tick(path / "earlier", path / ".done", path / "later")
        if not is_saved:
            path.rename(directory / "renamed")
    if is_saved:
        wait_for_watch(source, directory)
        path.rename(directory / "renamed")
    wait_for_watch(source, directory)
    assert {"renamed/earlier"} == {transfer["name"] for transfer in list_transfers(source)} - {"pass/earlier"}
    wait_for_entries(source, "waiting", ["renamed/later"])


@needs_mounts
def test_marker_of_a_renamed_directory_covers_a_file_of_its_tick_after_a_chmod(fleet):
    source, directory = add_watching_source(fleet, completion="marker")
    source.command_prefix = ["unshare", "--mount", "sh", "-ec", 'mount -t ramfs volume "$0"; exec "$@"', str(directory)]
    source.start()
    directory = Path(f"/proc/{source.process.pid}/root{directory}")
    wait_for_watch(source, directory)
    staging_path = directory / "pass.tmp"
    staging_path.mkdir()
    marker, path = staging_path / ".done", staging_path / "scene"
    write_within_one_tick(marker, path, marker)  # ramfs lists the newest entry first.
    wait_until(lambda: path.chmod(0o664) or path.stat().st_ctime_ns > marker.stat().st_ctime_ns)
    staging_path.rename(directory / "pass")
    assert list_sizes(source, directory) == [3]


@needs_mounts
@pytest.mark.parametrize("has_later_marker", [False, True])
def test_marker_of_a_renamed_directory_covers_no_later_file(fleet, has_later_marker):
    source, directory = start_watch_with_mount(fleet, "")
    paths = [directory / str(index) for index in range(10)]  # Most of them change within one clock tick.
    for path in paths:
        path.with_suffix(".tmp").mkdir()
    wait_for_watch(source, directory)
    with pause_process(source.process):
        for path in paths:
            (path.with_suffix(".tmp") / ".done").write_bytes(b"")
            path.with_suffix(".tmp").rename(path)
            (path / "log").write_bytes(bytes(3))
            if has_later_marker:
                (path / ".done").unlink()
                (path / ".done").write_bytes(b"")
    assert list_sizes(source, directory) == [3] * len(paths) * has_later_marker


def test_marker_whose_event_was_dropped_covers_a_file_of_its_clock_tick(fleet):
    source, directory = start_watch(fleet, "marker")
    path, marker = directory / "scene", directory / "scene.done"
    with pause_process(source.process):
        path.touch()
        overflow_event_queue(directory)
        write_within_one_tick(path, marker)
    assert list_sizes(source, directory) == [3]


@needs_mounts
@pytest.mark.skipif(not shutil.which("mkfs.ext4"), reason="needs e2fsprogs")
def test_marker_covers_no_later_file_of_the_same_whole_second(fleet):
    source, directory = add_watching_source(fleet, completion="marker")
    image = fleet.directory / "volume.img"
    # An inode of 128 bytes has no nanoseconds.
    subprocess.run(["mkfs.ext4", "-q", "-I", "128", image, "8M"], check=True, capture_output=True)
    script = 'mount -o loop "$0" "$1"; rmdir "$1/lost+found"; shift; exec "$@"'
    source.command_prefix = ["unshare", "--mount", "sh", "-ec", script, str(image), str(directory)]
    source.start()
    directory = Path(f"/proc/{source.process.pid}/root{directory}")
    wait_for_watch(source, directory)
    time.sleep(1.02 - time.time() % 1)
    (directory / ".done").touch()
    time.sleep(0.6)  # Longer than settle_s. A longer delay only makes the order obvious.
    (directory / "scene").write_bytes(bytes(3))
    assert list_sizes(source, directory) == []


@needs_mounts
@unobserved_order
def test_marker_does_not_cover_a_later_file_of_an_unwatched_directory(fleet):
    source, directory = start_watch_with_mount(fleet, "")
    with pause_process(source.process):
        (directory / "pass").mkdir()
        write_within_one_tick(directory / "pass/.done", directory / "pass/scene")
    assert list_sizes(source, directory) == []


@needs_mounts
@pytest.mark.parametrize("previous_name, is_watched, is_same_tick", [
    ("pass.tmp", True, True), ("prepared", True, True), ("pass.tmp", False, False),
    pytest.param("pass.tmp", False, True, marks=unobserved_order)])
def test_rename_of_a_directory_finishes_no_later_file(fleet, previous_name, is_watched, is_same_tick):
    source, directory = start_watch_with_mount(fleet, "")
    previous_path, path = directory / previous_name, directory / "pass"
    later_path = path / "camera/log"
    if is_watched:
        (previous_path / "camera").mkdir(parents=True)
        wait_for_watch(source, directory)
    with pause_process(source.process):
        (previous_path / "camera").mkdir(parents=True, exist_ok=True)
        (previous_path / "camera/scene").write_bytes(bytes(5))
        previous_path.rename(path)
        later_path.write_bytes(bytes(3))
        if is_same_tick:
            # Another change in the parent directory leaves as little evidence as one clock tick.
            (directory / "other.tmp").touch()
        else:
            wait_until(lambda: later_path.write_bytes(bytes(3)) and
                       later_path.stat().st_ctime_ns > directory.stat().st_ctime_ns)
    wait_until(lambda: list_transfers(source))  # The probe of list_sizes() changes the parent directory.
    assert list_sizes(source, directory) == [5]


@pytest.mark.parametrize("change, sizes", [("touch", [5]), ("touch -m", []), ("truncate --size=7", [])])
def test_only_a_write_voids_the_rename_of_a_directory(fleet, change, sizes):
    source, directory = start_watch(fleet)
    path = directory / "pass/scene"
    with pause_process(source.process):
        (directory / "pass.tmp").mkdir()
        (directory / "pass.tmp/scene").write_bytes(bytes(5))
        (directory / "pass.tmp").rename(path.parent)
        if subprocess.check_output(["stat", "--format=%W", path]).strip() == b"0":
            pytest.skip("needs a volume with birth times")
        wait_until(lambda: subprocess.run([*change.split(), path], check=True) and
                   path.stat().st_ctime_ns > directory.stat().st_ctime_ns)
    wait_until(lambda: list_transfers(source) or "scene" in str(source.get_report()["watches"][0]["entries"]))
    assert list_sizes(source, directory) == sizes


@pytest.mark.parametrize("later_name, is_watched", [
    ("index", True), ("band/index", True), pytest.param("index", False, marks=pytest.mark.xfail(
        strict=True, raises=AssertionError, reason="without events, it equals a file that was begun in place"))])
def test_rename_after_that_of_its_directory_finishes_a_file(fleet, later_name, is_watched):
    source, directory = start_watch(fleet)
    previous_path, path = directory / "pass.tmp", directory / "pass"
    if is_watched:
        previous_path.mkdir()
        wait_for_watch(source, directory)
    with pause_process(source.process):
        previous_path.mkdir(exist_ok=True)
        previous_path.rename(path)
        wait_until(lambda: time.time_ns() > directory.stat().st_ctime_ns + 20_000_000)  # Beyond its clock tick.
        component, *descendants = later_name.split("/")
        later_path = path.joinpath(f"{component}.tmp", *descendants)
        later_path.parent.mkdir(exist_ok=True)
        later_path.write_bytes(bytes(3))
        (path / f"{component}.tmp").rename(path / component)
        (path / "log").write_bytes(bytes(5))
    wait_until(lambda: "pass/log" in str(source.get_report()["watches"][0]["entries"]))
    assert list_sizes(source, directory) == [3]


def change_after_directory_rename(source, directory, script, is_watched=True, overflows=False):
    """Renames a directory with the file `band/scene`, and runs `script` beside that file. Returns the sent sizes."""
    previous_path, path = directory / "pass.tmp", directory / "pass"
    if is_watched:
        (previous_path / "band").mkdir(parents=True)
        wait_for_watch(source, directory)
    with pause_process(source.process):
        (previous_path / "band").mkdir(parents=True, exist_ok=True)
        (previous_path / "band/scene").write_bytes(bytes(5))
        if overflows:
            overflow_queue_of_writes(previous_path)
        previous_path.rename(path)
        wait_until(lambda: time.time_ns() > directory.stat().st_ctime_ns + 20_000_000)  # Beyond its clock tick.
        subprocess.run([sys.executable, "-c", f"import os\n{script}"], cwd=path / "band", check=True)
    wait_until(lambda: list_transfers(source) or "scene" in str(source.get_report()["watches"][0]["entries"]))
    return list_sizes(source, directory)


def overflow_queue_of_writes(directory):
    with open(directory / "0.tmp", "wb", 0) as first, open(directory / "1.tmp", "wb", 0) as second:
        for _ in range(int(Path("/proc/sys/fs/inotify/max_queued_events").read_text())):
            first.write(b"0")
            second.write(b"1")


APPEND = "file = os.open('scene', os.O_RDWR | os.O_APPEND); os.write(file, b'row')"
TOUCH = "os.utime('scene')"
APPEND_SCRIPTS = {
    "touch": f"{APPEND}; {TOUCH}",
    # The timestamps are those of a `touch` if the read falls into the clock tick of the write.
    "read": f"{APPEND}\nwhile os.pread(file, 1, 0) and (s := os.fstat(file)).st_atime_ns != s.st_mtime_ns: {APPEND}",
    "rename": f"os.rename('scene', 'scene.tmp'); os.rename('scene.tmp', 'scene'); {APPEND}",
}


@pytest.mark.parametrize("change, is_watched, overflows", [
    ("touch", True, False), ("read", True, False), ("rename", True, False),
    pytest.param("touch", False, False, marks=unobserved_order),
    pytest.param("touch", True, True, marks=unobserved_order)])
def test_append_after_the_rename_of_a_directory_voids_it(fleet, change, is_watched, overflows):
    source, directory = start_watch(fleet)
    assert change_after_directory_rename(source, directory, APPEND_SCRIPTS[change], is_watched, overflows) == []


@pytest.mark.parametrize("overflows", [False, True])
def test_writes_before_the_rename_of_a_directory_do_not_void_it(fleet, overflows):
    source, directory = start_watch(fleet)
    assert change_after_directory_rename(source, directory, TOUCH, overflows=overflows) == [5]


@needs_mounts
@pytest.mark.parametrize("is_watched", [True, pytest.param(False, marks=unobserved_order)])
def test_touch_without_birth_times_does_not_void_the_rename_of_a_directory(fleet, is_watched):
    source, directory = start_watch_with_mount(fleet, "")
    assert change_after_directory_rename(source, directory, TOUCH, is_watched) == [5]


@needs_mounts
@pytest.mark.parametrize("overflows", [False, True])
def test_append_and_touch_without_birth_times_void_the_rename_of_a_directory(fleet, overflows):
    source, directory = start_watch_with_mount(fleet, "")
    assert change_after_directory_rename(source, directory, APPEND_SCRIPTS["touch"], overflows=overflows) == []


def test_directory_with_the_name_of_a_marker_is_ignored(fleet):
    source, directory = start_watch(fleet)
    (directory / ".done").mkdir()
    wait_for_watch(source, directory)
    write_and_rename(directory / ".done/scene", bytes(3))
    assert list_sizes(source, directory) == []


def test_ignore_pattern_with_a_slash_stops_only_its_watch(fleet):
    source, directory = add_watching_source(fleet, completion="rename", move=True, ignore=["scratch/"])
    (directory / "scratch").mkdir()
    (directory / "scratch/calibration").write_bytes(bytes(3))
    source.start()
    result = subprocess.run([BINARY, "node", "--check", "--config", source.configuration_path], capture_output=True)
    assert result.returncode == 2 and b"watch.ignore" in result.stderr
    wait_until(lambda: "has a slash" in str(source.get_report()["faults"]))
    assert os.listdir(directory / "scratch") == ["calibration"]
