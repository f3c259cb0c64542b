"""FAT has no change time, no time before 1980, and no lasting inode numbers."""

import os
import shutil
import subprocess
import time

import pytest

from fat_status import FAT_MODE, make_fat_environment
from fleet_operator import configure_commanded_fleet, start_commanded_fleet
from local_fleet import TENANT, wait_until
from watching import (add_watching_source, list_sizes, start_watch, wait_for_entries, wait_for_names, wait_for_watch,
                      write_and_rename)

FAT_EPOCH_S = 315_532_800


@pytest.fixture
def fat_environment(fleet):
    if not shutil.which("cc") or subprocess.check_output(["stat", "--format=%W", fleet.directory]).strip() == b"0":
        pytest.skip("needs a C compiler, and a volume with birth times")
    return make_fat_environment(fleet.directory)


def start_fat_watch(fleet, environment, completion):
    source, directory = add_watching_source(fleet, completion=completion)
    source.environment |= environment
    source.start()
    wait_for_watch(source, directory)
    return source, directory


def write_fat_file(path, size, is_backdated=False):
    with open(os.open(path, os.O_WRONLY | os.O_CREAT), "wb") as file:
        os.fchmod(file.fileno(), FAT_MODE)
        file.write(bytes(size))
    if is_backdated:
        os.utime(path, (time.time() - 3600,) * 2)


def wait_for_birth_tick():
    start_time = time.time()
    wait_until(lambda: time.time() > start_time + 0.03)


@pytest.mark.parametrize("time_s", [0, pytest.param(10**9, marks=pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="no timestamp shows when a backdated file was last written"))])
def test_marker_does_not_cover_a_later_backdated_write(fleet, fat_environment, time_s):
    source, directory = add_watching_source(fleet, completion="marker")
    source.environment |= fat_environment
    write_fat_file(directory / "scene.tmp", 3)
    wait_for_birth_tick()
    write_fat_file(directory / ".done", 0)
    source.start()
    wait_for_watch(source, directory)
    write_fat_file(directory / "scene.tmp", 5)
    os.utime(directory / "scene.tmp", (time_s, time_s))
    (directory / "scene.tmp").rename(directory / "scene")
    assert list_sizes(source, directory) == []


@pytest.mark.parametrize("zone_offset_s", [0, -7200])
def test_file_with_the_earliest_time_of_fat_waits(fleet, zone_offset_s):
    source, directory = start_watch(fleet)
    write_and_rename(directory / "scene", bytes(3), (FAT_EPOCH_S + zone_offset_s) * 10**9)
    assert "rsync gives a partial file" in wait_for_entries(source, "waiting", ["scene"])["scene"]
    assert list_sizes(source, directory) == []


@pytest.mark.parametrize("is_replaced", [False, True])
def test_rename_outlasts_a_new_mount(fleet, fat_environment, is_replaced):
    source, directory = start_fat_watch(fleet, fat_environment, "rename")
    path = directory / "scene"
    write_fat_file(directory / "scene.tmp", 5, is_backdated=True)
    with open(directory / "scene.tmp", "ab"):  # The writer keeps the file from being sent before the restart.
        (directory / "scene.tmp").rename(path)
        wait_for_entries(source, "waiting", ["scene"])
        source.stop()
    if is_replaced:
        time_ns = path.stat().st_mtime_ns
        path.unlink()
        write_fat_file(path, 5)
        os.utime(path, ns=(time_ns, time_ns))
    source.environment["INODE_OFFSET"] = "1000"
    source.start()
    assert list_sizes(source, directory) == [5]


def test_declaration_omits_a_backdated_file_that_follows_its_signature(fleet, fat_environment):
    configure_commanded_fleet(fleet)
    source, directory = fleet.nodes["source"], fleet.directory / "outgoing"
    directory.mkdir()
    source.settings["watch"] = [{"directory": directory, "tenant": TENANT, "completion": "marker"}]
    source.environment |= fat_environment
    write_fat_file(directory / "earlier", 5, is_backdated=True)
    operator = start_commanded_fleet(fleet)
    source.stop()
    command_id = operator.queue_command("send-watched", "source", directory)
    wait_for_birth_tick()
    write_fat_file(directory / "later", 3, is_backdated=True)
    source.start()
    assert "omits 1" in operator.run_command("result", command_id).stdout
    assert wait_for_names(source, 1) == ["earlier"]
