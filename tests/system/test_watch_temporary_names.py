"""How the default watch distinguishes the rename of a finished file from that of an interrupted rsync."""

import os
import shutil
import subprocess
import time
from pathlib import Path

import pytest
from local_fleet import wait_until
from test_watch_declarations import list_sizes, overflow_event_queue, start_watch
from unix_users import needs_mounts
from watching import add_watching_source, pause_process, wait_for_names, wait_for_watch, write_and_rename

invisible_temporary_name = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a rename from an unwatched directory looks like that of mv"
)
ambiguous_temporary_name = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="an interrupted rsync can leave the same name and times"
)


@pytest.mark.skipif(not shutil.which("rsync"), reason="needs rsync")
@pytest.mark.parametrize("name, temporary_name", [
    ("scene.tif", None), (".zarray", None), ("n" * 255, None), ("scene.tif", "outgoing/incoming"),
    ("scene.tif", "outgoing/.incoming"), ("scene.tif", "outgoing"), ("scene.tif", "outgoing/.incoming/camera/1"),
    pytest.param("scene.tif", "incoming", marks=invisible_temporary_name)], ids=lambda value: str(value)[:20])
def test_partial_file_of_rsync_without_times_waits(fleet, name, temporary_name):
    source, directory = start_watch(fleet)
    original_path, temporary_directory = fleet.directory / name, directory
    original_path.write_bytes(bytes(20_000_000))
    command = ["rsync", "--partial", "--bwlimit=500", original_path, directory]
    if temporary_name:
        temporary_directory = fleet.directory / temporary_name
        temporary_directory.mkdir(parents=True, exist_ok=True)
        wait_for_watch(source, directory)
        command.append(f"--temp-dir={temporary_directory}")
    with subprocess.Popen(command) as process:
        try:
            wait_until(lambda: any(path.stat().st_size for path in temporary_directory.iterdir()))
        finally:
            process.terminate()
    wait_until((directory / name).exists)
    assert list_sizes(source, directory) == []


@pytest.mark.parametrize("suffix", ["uploading", "upload", pytest.param("Ab3xYz", marks=ambiguous_temporary_name)])
def test_rename_from_a_hidden_name_finishes_the_file(fleet, suffix):
    source, directory = start_watch(fleet)
    temporary_path = directory / f".scene.tif.{suffix}"
    temporary_path.write_bytes(bytes(3))
    temporary_path.rename(directory / "scene.tif")
    assert list_sizes(source, directory) == [3]


@pytest.mark.parametrize("suffix", ["upload", pytest.param("Ab3xYz", marks=ambiguous_temporary_name)])
def test_renames_from_an_ignored_directory_finish_its_files(fleet, suffix):
    source, directory = start_watch(fleet, move=True)
    (directory / ".staging/inner").mkdir(parents=True)
    wait_for_watch(source, directory)
    for size, name in enumerate([f"scene.tif.{suffix}", "inner/band", "remaining"], 1):
        (directory / ".staging" / name).write_bytes(bytes(size))
    (directory / f".staging/scene.tif.{suffix}").rename(directory / "scene.tif")
    (directory / ".staging/inner").rename(directory / "inner")
    assert list_sizes(source, directory) == [1, 2]
    (directory / ".staging").rename(directory / "product")
    assert list_sizes(source, directory) == [1, 2, 3]
    assert os.listdir(directory) == []


def test_change_of_mode_during_rsync_does_not_finish_its_file(fleet):
    source, directory = start_watch(fleet)
    temporary_path = directory / ".scene.tif.Ab3xYz"
    with temporary_path.open("wb", buffering=0) as file:
        for mode in 0o600, 0o640:
            temporary_path.chmod(mode)
            wait_for_watch(source, directory)
            file.write(bytes(3))
            wait_for_watch(source, directory)
    temporary_path.rename(directory / "scene.tif")
    assert list_sizes(source, directory) == []


def test_writes_in_an_ignored_directory_do_not_overflow_the_event_queue(fleet):
    source, directory = start_watch(fleet)
    (directory / ".scratch").mkdir()
    wait_for_watch(source, directory)
    with pause_process(source.process):
        overflow_event_queue(directory / ".scratch")
        write_and_rename(directory / "scene", bytes(3))
    assert list_sizes(source, directory) == [3]


def rename_partial_copy(temporary_directory, directory):
    (temporary_directory / "scene.tif.Ab3xYz").write_bytes(bytes(3))
    (temporary_directory / "scene.tif.Ab3xYz").rename(directory / "scene.tif")


@pytest.mark.parametrize("change", ["mkdir", "rename", "restart", "overflow"])
def test_partial_copy_from_below_an_ignored_directory_waits(fleet, change):
    source, directory = start_watch(fleet)
    (directory / ".incoming").mkdir()
    wait_for_watch(source, directory)
    temporary_directory = directory / ".incoming/camera/1"
    with pause_process(source.process):
        if change == "overflow":
            overflow_queue_of_ignored_directories(directory / ".incoming")
        temporary_directory.mkdir(parents=True)
    wait_for_watch(source, directory)
    if change == "rename":
        (directory / ".incoming/camera").rename(directory / ".incoming/radar")
        temporary_directory = (directory / ".incoming").rename(directory / ".staging") / "radar/1"
    elif change == "restart":
        source.stop()
        source.start()
    wait_for_watch(source, directory)
    rename_partial_copy(temporary_directory, directory)
    (temporary_directory / "finished").write_bytes(bytes(5))
    (temporary_directory / "finished").rename(directory / "finished")
    assert list_sizes(source, directory) == [5]


def overflow_queue_of_ignored_directories(directory):
    for index in range(int(Path("/proc/sys/fs/inotify/max_queued_events").read_text()) + 1):
        (directory / str(index)).touch()


def test_overflow_in_an_ignored_directory_voids_only_renames_of_unknown_source(fleet):
    source, directory = start_watch(fleet)
    (directory / ".incoming/camera").mkdir(parents=True)
    wait_for_watch(source, directory)
    with pause_process(source.process):
        overflow_queue_of_ignored_directories(directory / ".incoming")
        rename_partial_copy(directory / ".incoming/camera", directory)
        write_and_rename(directory / "finished", bytes(5))
    assert list_sizes(source, directory) == [5]
    (fleet.directory / "later").write_bytes(bytes(7))
    (fleet.directory / "later").rename(directory / "later")
    assert list_sizes(source, directory) == [5, 7]


def test_source_of_a_rename_outlasts_many_later_ones(fleet):
    source, directory = start_watch(fleet)
    (directory / ".incoming/camera").mkdir(parents=True)
    wait_for_watch(source, directory)
    with pause_process(source.process):
        rename_partial_copy(directory / ".incoming/camera", directory)
        for _ in range(1000):
            write_and_rename(directory / ".incoming/log", b"")
    assert list_sizes(source, directory) == []


def test_large_ignored_tree_leaves_inotify_watches_for_other_directories(fleet):
    source, directory = add_watching_source(fleet, completion="observed")
    for index in range(2000):
        (directory / f".git/{index}").mkdir(parents=True)
    source.start()
    wait_for_watch(source, directory)
    descriptors = Path(f"/proc/{source.process.pid}/fdinfo")
    inotify_names = [path.name for path in descriptors.with_name("fd").iterdir() if "inotify" in os.path.realpath(path)]
    watch_counts = [(descriptors / name).read_text().count("inotify wd:") for name in inotify_names]
    assert sorted(filter(None, watch_counts)) == [1, 1 + 1024, 1 + 1024]


@invisible_temporary_name
@pytest.mark.parametrize("earlier_directory_count", [0, 1024])
def test_partial_copy_from_an_unwatched_directory_waits(fleet, earlier_directory_count):
    source, directory = start_watch(fleet)
    for index in range(earlier_directory_count):
        (directory / f".git/{index}").mkdir(parents=True)
    wait_for_watch(source, directory)
    temporary_directory = directory / ".incoming/camera"
    with pause_process(source.process):
        temporary_directory.mkdir(parents=True)
        if earlier_directory_count == 0:
            rename_partial_copy(temporary_directory, directory)
    wait_for_watch(source, directory)
    if earlier_directory_count != 0:
        rename_partial_copy(temporary_directory, directory)
    assert list_sizes(source, directory) == []


def start_watch_with_mount(fleet, mount_name):
    """Mounts ramfs, which has no birth times, for the node. Returns the node and its view of the watched directory."""
    source, directory = add_watching_source(fleet, completion="observed")
    script = 'mkdir -p "$0"; mount -t ramfs volume "$0"; exec "$@"'
    source.command_prefix = ["unshare", "--mount", "sh", "-ec", script, str(directory / mount_name)]
    source.start()
    directory = Path(f"/proc/{source.process.pid}/root{directory}")
    wait_for_watch(source, directory)
    return source, directory


@needs_mounts
def test_unmount_of_an_ignored_directory_voids_no_rename(fleet):
    source, directory = start_watch_with_mount(fleet, ".scratch")
    unmount = ["nsenter", "--mount", f"--target={source.process.pid}", "umount", fleet.directory / "outgoing/.scratch"]
    with pause_process(source.process):
        write_and_rename(directory / "scene", bytes(3))
        subprocess.run(unmount, check=True)
    assert list_sizes(source, directory) == [3]


@needs_mounts
@pytest.mark.parametrize("keeps_times", [False, True])
def test_stalled_copy_that_was_read_waits_on_a_volume_without_birth_times(fleet, keeps_times):
    source, directory = start_watch_with_mount(fleet, "")
    (directory / ".incoming").mkdir()
    wait_for_watch(source, directory)
    temporary_path = directory / ".incoming/scene.tif.Ab3xYz"
    temporary_path.write_bytes(bytes(3))
    wait_until(lambda: time.time() > temporary_path.stat().st_mtime + 1.1)
    temporary_path.read_bytes()
    if keeps_times:
        os.utime(temporary_path, (time.time(), 1000))
    temporary_path.rename(directory / "scene.tif")
    assert list_sizes(source, directory) == ([3] if keeps_times else [])


def test_rename_during_a_scan_finishes_the_file(fleet):
    source, directory = add_watching_source(fleet, completion="observed", rescan_s=1)
    (directory / "a/b").mkdir(parents=True)
    for index in range(5000):
        (directory / f"a/b/{index}.tmp").touch()
    source.start()
    wait_until(lambda: source.get_report()["watches"][0]["entries"])
    file_count, overlap_count = 150, 20
    for index in range(file_count + overlap_count):
        if index < file_count:
            (directory / f"{index}.Ab3xYz").write_bytes(bytes(3))
        if index >= overlap_count:
            (directory / f"{index - overlap_count}.Ab3xYz").rename(directory / str(index - overlap_count))
        time.sleep(0.02)  # Spreads the renames over several scans.
    wait_for_names(source, file_count)


@pytest.mark.parametrize("suffix", ["upload", pytest.param("Ab3xYz", marks=ambiguous_temporary_name)])
def test_rename_finishes_a_file_that_was_written_before_the_start(fleet, suffix):
    source, directory = add_watching_source(fleet, completion="observed")
    temporary_path = directory / f"scene.tif.{suffix}"
    temporary_path.write_bytes(bytes(3))
    source.start()
    wait_for_watch(source, directory)
    temporary_path.rename(directory / "scene.tif")
    assert list_sizes(source, directory) == [3]


def test_original_time_of_rsync_may_lie_within_the_copy(fleet):
    source, directory = start_watch(fleet)
    temporary_path = directory / ".scene.tif.Ab3xYz"
    with temporary_path.open("wb", buffering=0) as file:
        temporary_path.chmod(0o600)
        original_time_ns = temporary_path.stat().st_ctime_ns
        wait_until(lambda: file.write(b"x") and temporary_path.stat().st_mtime_ns > original_time_ns)
        wait_for_watch(source, directory)
        size = file.tell()
    os.utime(temporary_path, ns=(original_time_ns, original_time_ns))
    temporary_path.rename(directory / "scene.tif")
    assert list_sizes(source, directory) == [size]
