"""How the default watch distinguishes the rename of a finished file from that of an interrupted rsync."""

import os
import shutil
import subprocess

import pytest
from local_fleet import wait_until
from test_watch_declarations import list_sizes, start_watch
from watching import add_watching_source, wait_for_watch

invisible_temporary_name = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a rename from outside the tree looks like that of mv"
)


@pytest.mark.skipif(not shutil.which("rsync"), reason="needs rsync")
@pytest.mark.parametrize("name, temporary_name", [
    ("scene.tif", None), (".zarray", None), ("n" * 255, None), ("scene.tif", "outgoing/incoming"),
    ("scene.tif", "outgoing/.incoming"),
    pytest.param("scene.tif", "incoming", marks=invisible_temporary_name)], ids=lambda value: str(value)[:20])
def test_partial_file_of_rsync_without_times_waits(fleet, name, temporary_name):
    source, directory = start_watch(fleet)
    original_path, temporary_directory = fleet.directory / name, directory
    original_path.write_bytes(bytes(20_000_000))
    command = ["rsync", "--partial", "--bwlimit=500", original_path, directory]
    if temporary_name:
        temporary_directory = fleet.directory / temporary_name
        temporary_directory.mkdir()
        wait_for_watch(source, directory)
        command.append(f"--temp-dir={temporary_directory}")
    with subprocess.Popen(command) as process:
        try:
            wait_until(lambda: any(path.stat().st_size for path in temporary_directory.iterdir()))
        finally:
            process.terminate()
    wait_until((directory / name).exists)
    assert list_sizes(source, directory) == []


@pytest.mark.parametrize("suffix", ["uploading", "upload", "Ab3xYz"])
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
    for size, name in enumerate(["scene.tif.Ab3xYz", "inner/band", "remaining"], 1):
        (directory / ".staging" / name).write_bytes(bytes(size))
    (directory / ".staging/scene.tif.Ab3xYz").rename(directory / "scene.tif")
    (directory / ".staging/inner").rename(directory / "inner")
    assert list_sizes(source, directory) == [1, 2]
    (directory / ".staging").rename(directory / "product")
    assert list_sizes(source, directory) == [1, 2, 3]
    assert os.listdir(directory) == []


def test_rename_finishes_a_file_that_grew_while_others_could_read_it(fleet):
    source, directory = add_watching_source(fleet, completion="observed")
    temporary_path = directory / ".scene.tif.upload"
    with temporary_path.open("wb", buffering=0) as file:
        temporary_path.chmod(0o644)
        source.start()
        wait_for_watch(source, directory)
        file.write(bytes(3))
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
