"""NFS and libfuse keep a deleted file under a hidden name while it is open."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest

from local_fleet import BINARY, TENANT, wait_until
from unix_users import needs_mounts
from watching import add_watching_source, list_transfers, wait_for_entries

DELETED_NAMES = [".nfs00000000000a1b2c00000001", ".fuse_hidden0000000200000001"]
PRIVATE_NAME = ".crossflow-removing.0123456789abcdef"


@needs_mounts
@pytest.mark.skipif(not shutil.which("bindfs") or not os.path.exists("/dev/fuse"), reason="needs bindfs")
@pytest.mark.parametrize("has_reader", [False, True])
def test_move_on_fuse_leaves_no_directory(fleet, has_reader):
    source = fleet.add_node("source", "satellite")
    source.start()
    backing_directory, mount_point = fleet.directory / "backing", fleet.directory / "volume"
    backing_directory.mkdir()
    mount_point.mkdir()
    (backing_directory / ("n" * 255)).write_text("pixels")  # This name cannot take a prefix.
    with subprocess.Popen(["unshare", "--mount", "bindfs", "-f", backing_directory, mount_point]) as server:
        try:
            directory = Path(f"/proc/{server.pid}/root{mount_point}")
            wait_until(lambda: server.poll() is not None or os.listdir(directory))
            if server.poll() is not None:
                pytest.skip("cannot mount a FUSE file system")
            with open(directory / ("n" * 255) if has_reader else os.devnull):
                source.send_files("--move", "--assume-finished", directory)
        finally:
            server.terminate()
    assert os.listdir(backing_directory) == []


@pytest.mark.parametrize("name", DELETED_NAMES)
def test_move_sends_no_deleted_file_and_removes_its_directory(fleet, name):
    source = fleet.add_node("source", "satellite")
    source.start()
    directory = fleet.directory / "pass"
    (directory / PRIVATE_NAME).mkdir(parents=True)
    (directory / PRIVATE_NAME / name).write_text("pixels")
    assert source.send_files("--move", directory) == []
    (directory / PRIVATE_NAME / name).unlink()
    source.send_files("--move", directory)
    assert os.listdir(directory) == []


@pytest.mark.parametrize("name", DELETED_NAMES)
def test_watch_sends_no_deleted_file_and_removes_its_directory(fleet, name):
    source, directory = add_watching_source(fleet, completion="rename", move=True, ignore=["*.tmp"], rescan_s=1)
    (directory / PRIVATE_NAME).mkdir()
    (directory / PRIVATE_NAME / name).write_text("pixels")
    source.start()
    wait_for_entries(source, "ignored", [f"{PRIVATE_NAME}/{name}"])
    (directory / PRIVATE_NAME / name).unlink()
    wait_until(lambda: os.listdir(directory) == [])
    assert list_transfers(source) == []


@pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")
def test_move_fails_if_its_private_directory_disappears(fleet):
    source, path = fleet.add_node("source", "satellite"), fleet.directory / ("n" * 255)
    source.start()
    path.write_text("pixels")
    command = ["strace", "-f", "-o", "/dev/null", "-e", "inject=renameat:error=ENOENT", BINARY, "send", "--move"]
    result = subprocess.run([*command, "--socket", source.socket_path, "--tenant", TENANT, path], capture_output=True)
    assert path.exists() and result.returncode != 0 and b"not removed" in result.stderr


def test_move_and_watch_finish_an_interrupted_deletion(fleet):
    source, directory = add_watching_source(fleet, move=True)
    paths = [parent / ".crossflow-deleted.0123456789abcdef" for parent in (directory, fleet.directory / "products")]
    for path in paths:
        path.parent.mkdir(exist_ok=True)
        path.write_text("pixels")
    source.start()
    source.send_files("--move", paths[1].parent)
    wait_until(lambda: not any(path.exists() for path in paths))
    assert list_transfers(source) == []
