"""No watch releases or removes the partial file of a real, interrupted rsync."""

import os
import shutil
import subprocess

import pytest

from local_fleet import TENANT, wait_until
from watching import list_sizes, list_transfers, start_watch, wait_for_entries, wait_for_watch, write_checksums

pytestmark = pytest.mark.skipif(not shutil.which("rsync"), reason="needs rsync")

SIZE = 10_000_000


def create_product(fleet, marker_name=None):
    """rsync copies in the order of the names, so the marker precedes the file."""
    product = fleet.directory / "product"
    product.mkdir()
    (product / "scene.tif").write_bytes(os.urandom(SIZE))
    if marker_name:
        write_checksums(product / marker_name, "scene.tif")
    return product


def interrupt_rsync(fleet, product, directory, *options):
    def has_started():
        paths = [*directory.glob("*scene.tif*"), *fleet.directory.glob("incoming/*")]
        return any(path.stat().st_size for path in paths)

    with subprocess.Popen(["rsync", "--recursive", "--bwlimit=500", *options, f"{product}/", directory]) as process:
        try:
            wait_until(has_started)
        finally:
            process.terminate()
    wait_until((directory / "scene.tif").exists)
    assert 0 < (directory / "scene.tif").stat().st_size < SIZE


def assert_only_the_finished_copy_is_released(fleet, source, product, directory, *options):
    partial_contents = (directory / "scene.tif").read_bytes()
    for _ in "a running node", "a restarted node":
        assert list_sizes(source, directory) == []
        assert (directory / "scene.tif").read_bytes() == partial_contents
        assert source.get_report()["intake"]["watch_blocked_entries"] > 0
        source.stop()
        fleet.start_nodes()
    subprocess.run(["rsync", "--recursive", *options, f"{product}/", directory], check=True)
    if (directory / ".done").exists():
        (directory / ".done").touch()
    wait_until(lambda: not os.listdir(directory))
    wait_until(lambda: {transfer["state"] for transfer in list_transfers(source)} == {"acknowledged"})
    [release_path] = fleet.store_directory.glob(f"{TENANT}/*/scene.tif")
    assert release_path.read_bytes() == (product / "scene.tif").read_bytes()


@pytest.mark.parametrize("completion", ["rename", "close", "marker"])
def test_partial_file_of_rsync_with_times_waits(fleet, completion):
    source, directory = start_watch(fleet, completion, move=True)
    product = create_product(fleet)
    interrupt_rsync(fleet, product, directory, "--partial", "--times")
    if completion == "marker":
        (directory / ".done").touch()  # The producer has ignored the exit code of rsync.
        wait_for_watch(source, directory)
    assert "rsync gives a partial file" in wait_for_entries(source, "waiting", ["scene.tif"])["scene.tif"]
    assert_only_the_finished_copy_is_released(fleet, source, product, directory, "--partial", "--times")


@pytest.mark.parametrize("options", ["--partial --times", "--partial", "--inplace", "--partial --temp-dir=INCOMING"])
def test_checksum_marker_holds_the_partial_file_of_any_rsync(fleet, options):
    source, directory = start_watch(fleet, "checksum", move=True)
    (fleet.directory / "incoming").mkdir()
    options = options.replace("INCOMING", str(fleet.directory / "incoming"))
    product = create_product(fleet, "SHA256SUMS")
    interrupt_rsync(fleet, product, directory, *options.split())
    assert "differ" in wait_for_entries(source, "waiting", ["SHA256SUMS", "scene.tif"])["scene.tif"]
    assert_only_the_finished_copy_is_released(fleet, source, product, directory, *options.split())
    assert len(list_transfers(source)) == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the disk shows the same as after a finished copy")
def test_partial_file_of_rsync_without_times_waits(fleet):
    source, directory = start_watch(fleet, "rename")
    interrupt_rsync(fleet, create_product(fleet), directory, "--partial")
    assert list_sizes(source, directory) == []
