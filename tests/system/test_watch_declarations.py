"""A rename or a marker declares one version of a watched file finished."""

import os
import signal
import subprocess
import time
from pathlib import Path

import pytest

from clock_offset import make_clock_environment
from local_fleet import BINARY, wait_until
from watching import (
    add_watching_source,
    list_sizes,
    list_transfers,
    pause_process,
    start_watch,
    wait_for_entries,
    wait_for_names,
    wait_for_watch,
    write_and_rename,
)


def overflow_event_queue(directory):
    for index in range(int(Path("/proc/sys/fs/inotify/max_queued_events").read_text())):
        (directory / f"{index % 2}.tmp").touch()


@pytest.mark.parametrize("change", ["backdated_replacement", "write", "marker_mode"])
def test_old_marker_does_not_cover_a_later_write(fleet, change):
    source, directory = start_watch(fleet, "marker")
    path, marker = directory / "scene", directory / "scene.done"
    path.write_bytes(bytes(10))
    marker.touch()
    assert list_sizes(source, directory) == [10]
    if change == "backdated_replacement":
        write_and_rename(path, bytes(3), 1000 * 10**9)
    elif change == "write":
        path.write_bytes(bytes(3))
    else:
        path.write_bytes(bytes(3))
        marker.chmod(0o664)
    assert list_sizes(source, directory) == [10]
    wait_for_entries(source, "waiting", ["scene"])
    marker.touch()
    assert list_sizes(source, directory) == [3, 10]


def test_marker_counts_through_a_change_of_mode(fleet):
    source, directory = start_watch(fleet, "marker")
    marker, path = directory / "scene.done", directory / "scene"
    source.stop()
    path.write_text("pixels")
    marker.touch()
    wait_until(lambda: path.chmod(0o444) or path.stat().st_ctime_ns > marker.stat().st_ctime_ns)
    source.start()
    assert list_sizes(source, directory) == [6]


def test_marker_that_was_written_before_its_file_is_reported(fleet):
    source, directory = start_watch(fleet, "marker")
    (directory / "prepared.tmp").touch()
    write_after(directory / "scene", directory / "prepared.tmp")
    (directory / "prepared.tmp").rename(directory / "scene.done")
    assert list_sizes(source, directory) == []
    assert source.get_report()["intake"]["watch_blocked_entries"] == 1
    (directory / "scene.done").touch()
    assert list_sizes(source, directory) == [4]


def test_marker_that_was_ahead_of_the_clock_covers_nothing_later(fleet):
    source, directory = add_watching_source(fleet, completion="marker")
    (directory / "scene").write_text("half")
    (directory / ".done").touch()
    source.environment = make_clock_environment(time.strftime("%Y-%m-%d %H:%M:%S")) | {"NO_FAKE_STAT": "1"}
    marker_time = time.time() + 2
    wait_until(lambda: (directory / ".done").touch() or time.time() > marker_time)
    for _ in "the clock is behind the marker", "the clock has passed it":
        source.start()
        assert list_sizes(source, directory) == []
        source.stop()
        source.environment = {}
    (directory / ".done").touch()
    source.start()
    assert list_sizes(source, directory) == [4]


def write_after(path, marker):
    wait_until(lambda: path.write_text("half") and path.stat().st_ctime_ns > marker.stat().st_ctime_ns)


def test_moved_marker_does_not_cover_a_later_write(fleet):
    source, directory = start_watch(fleet, "marker")
    (fleet.directory / "scene.done").touch()
    write_after(fleet.directory / "scene", fleet.directory / "scene.done")
    for name in "scene", "scene.done":
        (fleet.directory / name).rename(directory / name)
    assert list_sizes(source, directory) == []


def test_ambiguous_marker_stays_with_its_files(fleet):
    source, directory = add_watching_source(fleet, completion="marker", move=True)
    (directory / "scene.done").write_text("checksum")
    time.sleep(0.02)  # The file is born in a later clock tick.
    write_after(directory / "scene", directory / "scene.done")
    os.utime(directory / "scene", (1000, 1000))
    source.start()
    assert list_sizes(source, directory) == []
    assert source.get_report()["intake"]["watch_blocked_entries"] == 1


def test_hidden_name_of_an_unfinished_marker_is_ignored(fleet):
    source, directory = start_watch(fleet, "marker", move=True)
    (directory / "pass").write_bytes(bytes(10))
    for line in "first\n", "second\n":
        with (directory / ".pass.done").open("a") as marker:
            marker.write(line)
        assert list_sizes(source, directory) == []
    (directory / ".pass.done").rename(directory / "pass.done")
    assert list_sizes(source, directory) == [10, 13]


def test_file_is_sent_although_the_event_of_its_rename_was_dropped(fleet):
    source, directory = start_watch(fleet)
    with pause_process(source.process):
        overflow_event_queue(directory)
        write_and_rename(directory / "scene", bytes(10))
    assert list_sizes(source, directory) == [10]


def test_rename_does_not_shorten_the_settle_time(fleet):
    source, directory = add_watching_source(fleet)
    source.settings["watch"][0]["settle_s"] = 4
    (directory / "hidden.tmp").touch()
    source.start()
    wait_for_entries(source, "ignored", ["hidden.tmp"])
    start_time = time.monotonic()
    write_and_rename(directory / "scene", bytes(10))
    wait_for_names(source, 1)
    assert time.monotonic() - start_time >= 4


def test_marker_that_grows_with_each_file_does_not_stall_the_watch(fleet):
    source, directory = start_watch(fleet, "marker")
    (directory / "pass").mkdir()
    wait_for_watch(source, directory)
    with pause_process(source.process):
        for index in range(3000):
            (directory / "pass" / str(index)).write_text("pixels")
            with (directory / "pass.done").open("a") as marker:
                print(index, file=marker)
    wait_until(lambda: source.get_report()["intake"]["watch_accepted_files"] == 3001)
    user_ticks, system_ticks = Path(f"/proc/{source.process.pid}/stat").read_text().split()[13:15]
    assert int(user_ticks) + int(system_ticks) < 15 * os.sysconf("SC_CLK_TCK")


def test_delayed_files_are_listed_and_keep_their_renames_through_a_restart(fleet):
    source, directory = add_watching_source(fleet, completion="rename", move=True)
    source.settings["spool_bytes"] = 1_000_000
    source.start()
    source.send_files("-", input="x" * 850_000)
    wait_for_watch(source, directory)
    names = ["first", "rewritten", "third"]
    for name in names:
        write_and_rename(directory / name, bytes(200_000))
    wait_for_entries(source, "waiting", names)
    source.stop(signal.SIGKILL)
    (directory / "rewritten").write_bytes(bytes(3))
    fleet.start_nodes()
    assert list_sizes(source, directory) == [3, 200_000, 200_000, 850_000]


def test_moving_watch_removes_the_directories_of_a_marked_product(fleet):
    source, directory = start_watch(fleet, "marker", move=True)
    for name in "camera/inner/red/band", "camera/outer/band":
        (directory / name).parent.mkdir(parents=True)
        (directory / name).write_text("pixels")
    (directory / "camera/inner/.done").touch()
    (directory / "camera/outer.done").touch()
    assert list_sizes(source, directory) == [6, 6]
    assert list(directory.rglob("*")) == [directory / "camera"]


def test_moving_watch_removes_an_emptied_directory_without_a_marker(fleet):
    source, directory = start_watch(fleet, move=True)
    (fleet.directory / "scene").mkdir()
    (fleet.directory / "scene/band").write_text("pixels")
    (fleet.directory / "scene").rename(directory / "scene")
    wait_for_watch(source, directory)
    assert os.listdir(directory) == []


def test_moving_watch_keeps_a_renamed_directory_that_its_producer_still_uses(fleet):
    source, directory = start_watch(fleet, move=True)
    (fleet.directory / "scene").mkdir()
    (fleet.directory / "scene/first").write_text("pixels")
    with (fleet.directory / "scene/first").open("a"):  # The writer keeps the file in its directory.
        (fleet.directory / "scene").rename(directory / "scene")
        wait_for_entries(source, "waiting", ["scene/first"])
        write_and_rename(directory / "scene/second", bytes(3))
    assert list_sizes(source, directory) == [3, 6]
    assert list(directory.rglob("*")) == [directory / "scene"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its producer may still need the directory")
def test_moving_watch_removes_a_directory_that_was_filled_in_place(fleet):
    source, directory = start_watch(fleet, "rename", move=True)
    (directory / "scene").mkdir()
    write_and_rename(directory / "scene/band", bytes(3))
    wait_for_names(source, 1)
    wait_for_watch(source, directory)
    assert os.listdir(directory) == []


def test_directory_with_the_name_of_a_marker_is_ignored(fleet):
    source, directory = start_watch(fleet, "marker")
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


@pytest.mark.parametrize("completion", ["rename", "marker"])
def test_statement_that_is_made_while_the_node_is_down_counts(fleet, completion):
    source, directory = start_watch(fleet, completion, move=True)
    source.stop(signal.SIGKILL)
    (directory / "pass").mkdir()
    (directory / "pass/.scene.Ab3xYz").write_bytes(bytes(3))
    (directory / "pass/.scene.Ab3xYz").rename(directory / "pass/scene")
    if completion == "marker":
        (directory / "pass/.done").touch()
    source.start()
    assert list_sizes(source, directory) == [3]


def test_every_removal_is_logged_with_its_reason(fleet):
    source, directory = start_watch(fleet, "marker", move=True)
    (directory / "pass").mkdir()
    for index in range(100):  # More lines than the log's rate limit allows for other events.
        (directory / f"pass/{index}").write_text("pixels")
    (directory / "pass.done").touch()
    wait_until(lambda: len(source.read_log_events("watch_file_removed")) == 101)
    events = {event["path"]: event for event in source.read_log_events("watch_file_removed")}
    for transfer in list_transfers(source):
        event = events.pop(str(directory / transfer["name"]))
        assert (event["file_id"], event["reason"]) == (transfer["file_id"], "it has the marker pass.done")
    assert list(events) == [str(directory / "pass.done")]
    [event] = source.read_log_events("watch_directory_removed")
    assert event["path"] == str(directory / "pass") and "pass is finished" in event["reason"]


def test_marker_that_its_producer_has_left_covers_no_backdated_write(fleet):
    source, directory = start_watch(fleet, "marker")
    (directory / "scene").write_bytes(bytes(10))
    (directory / "scene.done").touch()
    assert list_sizes(source, directory) == [10]
    with (directory / "scene").open("wb", buffering=0) as writer:
        writer.write(bytes(3))
        os.utime(directory / "scene", (1000, 1000))
    assert list_sizes(source, directory) == [10]
    source.stop()
    source.start()
    assert "earlier version" in wait_for_entries(source, "waiting", ["scene"])["scene"]
    (directory / "scene.done").touch()
    assert list_sizes(source, directory) == [3, 10]
