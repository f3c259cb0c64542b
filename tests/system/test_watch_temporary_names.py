"""How the default watch distinguishes the rename of a finished file from that of an interrupted rsync."""

import os
import shutil
import subprocess
import time

import pytest
from local_fleet import wait_until
from test_watch_declarations import list_sizes, overflow_event_queue, start_watch
from watching import add_watching_source, pause_process, wait_for_names, wait_for_watch, write_and_rename

invisible_temporary_name = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a rename from outside the tree looks like that of mv"
)
ambiguous_temporary_name = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="an interrupted rsync can leave the same name and times"
)


@pytest.mark.skipif(not shutil.which("rsync"), reason="needs rsync")
@pytest.mark.parametrize("name, temporary_name", [
    ("scene.tif", None), (".zarray", None), ("n" * 255, None), ("scene.tif", "outgoing/incoming"),
    ("scene.tif", "outgoing/.incoming"), ("scene.tif", "outgoing"),
    pytest.param("scene.tif", "incoming", marks=invisible_temporary_name)], ids=lambda value: str(value)[:20])
def test_partial_file_of_rsync_without_times_waits(fleet, name, temporary_name):
    source, directory = start_watch(fleet)
    original_path, temporary_directory = fleet.directory / name, directory
    original_path.write_bytes(bytes(20_000_000))
    command = ["rsync", "--partial", "--bwlimit=500", original_path, directory]
    if temporary_name:
        temporary_directory = fleet.directory / temporary_name
        temporary_directory.mkdir(exist_ok=True)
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


def test_renames_from_an_ignored_directory_finish_its_files(fleet):
    source, directory = start_watch(fleet, move=True)
    (directory / ".staging/inner").mkdir(parents=True)
    wait_for_watch(source, directory)
    for size, name in enumerate(["scene.tif.upload", "inner/band", "remaining"], 1):
        (directory / ".staging" / name).write_bytes(bytes(size))
    (directory / ".staging/scene.tif.upload").rename(directory / "scene.tif")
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
