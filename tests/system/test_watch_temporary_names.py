"""How the default watch distinguishes the rename of a finished file from that of an interrupted rsync."""

import shutil
import subprocess

import pytest
from local_fleet import wait_until
from test_watch_declarations import list_sizes, start_watch

unknown_temporary_name = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="with --temp-dir, rsync does not rename from .NAME.XXXXXX"
)
six_character_suffix = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="every suffix of six characters counts as that of rsync"
)


@pytest.mark.skipif(not shutil.which("rsync"), reason="needs rsync")
@pytest.mark.parametrize("has_temporary_directory", [False, pytest.param(True, marks=unknown_temporary_name)])
def test_partial_file_of_rsync_without_times_waits(fleet, has_temporary_directory):
    source, directory = start_watch(fleet)
    original_path, temporary_directory = fleet.directory / "scene.tif", directory
    original_path.write_bytes(bytes(20_000_000))
    command = ["rsync", "--partial", "--bwlimit=500", original_path, directory]
    if has_temporary_directory:
        temporary_directory = fleet.directory / "incoming"
        temporary_directory.mkdir()
        command.append(f"--temp-dir={temporary_directory}")
    with subprocess.Popen(command) as process:
        try:
            wait_until(lambda: any(path.stat().st_size for path in temporary_directory.iterdir()))
        finally:
            process.terminate()
    wait_until((directory / "scene.tif").exists)
    assert list_sizes(source, directory) == []


@pytest.mark.parametrize("suffix", ["uploading", pytest.param("upload", marks=six_character_suffix)])
def test_rename_from_a_hidden_name_finishes_the_file(fleet, suffix):
    source, directory = start_watch(fleet)
    temporary_path = directory / f".scene.tif.{suffix}"
    temporary_path.write_bytes(bytes(3))
    temporary_path.rename(directory / "scene.tif")
    assert list_sizes(source, directory) == [3]
