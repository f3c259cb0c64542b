"""A marker in the format of sha256sum proves that its files are finished."""

import hashlib
import os
import random
import signal
import subprocess
import time
from contextlib import contextmanager

import pytest

from fleet_operator import configure_commanded_fleet, start_commanded_fleet
from local_fleet import REPOSITORY, TENANT, TIMEOUT_S, run_crossflow, wait_until
from test_interrupted_commands import inject_fault
from test_watch_marker_order import assert_marker_waits, find_transfers, wait_for_receipts
from watching import (add_watching_source, list_sizes, list_transfers, start_watch, wait_for_entries, wait_for_names,
                      wait_for_watch, write_and_rename, write_checksums)

HASH = hashlib.sha256(b"pixels").hexdigest()


def list_names(source, directory):
    wait_for_watch(source, directory)
    return sorted(transfer["name"] for transfer in list_transfers(source))


def test_markers_of_real_tools_release_their_files(fleet):
    source, directory = start_watch(fleet, "checksum", move=True)
    commands = {
        "SHA256SUMS": "sha256sum * > SHA256SUMS",
        "sha256sums.txt": "find . -type f -exec sha256sum --binary {} + > sha256sums.txt",  # It lists itself.
        "all.sha256": "sha256sum --tag * > all.sha256",
        "all.SHA256": r"""(printf '\357\273\277'; sha256sum * | sed 's/^[0-9a-f]*/\U&/; s/$/\r/') > all.SHA256""",
        "absolute.sha256sum": 'sha256sum "$PWD"/* > absolute.sha256sum',
        "scene 1.sha256": "sha256sum < 'scene 1' > 'scene 1.sha256'",
        ".done": "sha256sum * > .done",
    }
    for index, command in enumerate(commands.values()):
        (directory / str(index)).mkdir()
        (directory / str(index) / "scene 1").write_text("pixels")
        subprocess.run(["sh", "-ec", command], cwd=directory / str(index), check=True)
    expected = [f"{index}/{name}" for index, marker_name in enumerate(commands) for name in ("scene 1", marker_name)]
    assert list_names(source, directory) == sorted(expected)
    assert [path for path in directory.rglob("*") if path.is_file()] == []


@pytest.mark.parametrize("removes_files", [True, False])
def test_marker_waits_for_its_last_file_through_a_crash(fleet, removes_files):
    source, directory = start_watch(fleet, "checksum", move=removes_files)
    (directory / "pass/red").mkdir(parents=True)
    (directory / "pass/SHA256SUMS").write_text(f"{HASH}  red/first\n{HASH}  red/second\n{HASH}  .hidden\n")
    (directory / "pass/red/first").write_text("pixels")
    assert list_names(source, directory) == ["pass/red/first"]
    source.stop(signal.SIGKILL)
    source.start()
    assert "pass/red/second" in wait_for_entries(source, "waiting", ["pass/SHA256SUMS"])["pass/SHA256SUMS"]
    (directory / "pass/red/second").write_text("pix")
    assert list_names(source, directory) == ["pass/red/first"]
    (directory / "pass/red/second").write_text("pixels")
    assert list_names(source, directory) == ["pass/SHA256SUMS", "pass/red/first", "pass/red/second"]
    assert os.listdir(directory) == ([] if removes_files else ["pass"])
    wait_for_entries(source, "waiting", [])


def test_equal_marker_waits_for_its_own_files(fleet):
    source, directory = start_watch(fleet, "checksum", move=True)
    for count in 1, 2:
        (directory / "dark.sha256").write_text(f"{HASH}  dark\n")
        wait_for_entries(source, "waiting", ["dark.sha256"])
        (directory / "dark").write_text("pixels")
        assert list_names(source, directory) == ["dark"] * count + ["dark.sha256"] * count


@pytest.mark.parametrize("removes_files", [True, False])
@pytest.mark.parametrize("command", [["cp", "-r"], ["rsync", "-r"]], ids=["cp", "rsync"])
def test_retry_of_an_interrupted_copy_without_times_sends_each_file_once(fleet, command, removes_files):
    source, directory = start_watch(fleet, "checksum", move=removes_files)
    original = fleet.directory / "pass"
    original.mkdir()
    (original / "SHA256SUMS").write_text(f"{HASH}  first\n{HASH}  second\n")
    (original / "first").write_text("pixels")
    (original / "second").write_text("pix")
    os.utime(original / "first", (1000, 1000))  # Otherwise rsync can skip it.
    subprocess.run([*command, original, directory], check=True)
    copy_time = time.time()
    assert list_names(source, directory) == ["pass/first"]
    source.stop()
    source.start()
    wait_until(lambda: time.time() > copy_time + 1.1)  # An ID can have whole seconds.
    (original / "second").write_text("pixels")
    subprocess.run([*command, original, directory], check=True)
    assert list_names(source, directory) == ["pass/SHA256SUMS", "pass/first", "pass/second"]
    assert os.listdir(directory) == ([] if removes_files else ["pass"])


@contextmanager
def kill_at_record_write(fleet, source, write_number):
    """Kills `source` before its `write_number`th write of a record of a listed file, and restarts it."""
    [records_path] = fleet.directory.rglob("*.listed")
    with inject_fault(source, records_path, "pwrite64,pwritev", f"signal=KILL:when={write_number}"):
        yield
        source.process.wait(TIMEOUT_S)
    source.start()


def start_watch_with_marker(fleet, *names):
    source, directory = start_watch(fleet, "checksum", move=True)
    (directory / "SHA256SUMS").write_text("".join(f"{HASH}  {name}\n" for name in names))
    wait_for_entries(source, "waiting", ["SHA256SUMS"])
    return source, directory


@pytest.mark.parametrize("write_number", [1, 2, 3, 4, 5])
def test_marker_follows_its_file_after_a_crash_at_any_record(fleet, write_number):
    source, directory = start_watch_with_marker(fleet, "first")
    with kill_at_record_write(fleet, source, write_number):
        (directory / "first").write_text("pixels")
    assert list_names(source, directory) == ["SHA256SUMS", "first"]
    assert os.listdir(directory) == []


def test_repeated_copy_keeps_its_id_after_a_crash_before_its_record(fleet):
    source, directory = start_watch_with_marker(fleet, "first", "second")
    with kill_at_record_write(fleet, source, 2):
        write_and_rename(directory / "first", b"pixels", 1000 * 10**9)
    for name in "first", "second":
        (directory / name).write_text("pixels")
        wait_for_watch(source, directory)
    assert list_names(source, directory) == ["SHA256SUMS", "first", "second"]


def test_equal_marker_waits_after_a_crash_before_the_removal_of_the_records(fleet):
    source, directory = start_watch_with_marker(fleet, "first", "second")
    (directory / "first").write_text("pixels")
    wait_for_watch(source, directory)
    with kill_at_record_write(fleet, source, 4):
        (directory / "second").write_text("pixels")
    if os.listdir(directory):
        pytest.fail("the crash has preceded the removal of the marker")
    (directory / "SHA256SUMS").write_text(f"{HASH}  first\n{HASH}  second\n")
    assert list_names(source, directory) == ["SHA256SUMS", "first", "second"]


def test_marker_can_have_carriage_returns_and_its_reason_shows_a_trailing_space(fleet):
    source, directory = start_watch(fleet, "checksum")
    for name in "first", "second", "third":
        (directory / name).write_text("pixels")
    (directory / "SHA256SUMS").write_text(f"{HASH}  first\r{HASH}  second\r{HASH}  third \r")
    assert list_names(source, directory) == ["first", "second"]
    assert wait_for_entries(source, "waiting", ["SHA256SUMS", "third"])["SHA256SUMS"] == 'it waits for "third "'


def test_marker_with_an_oversized_name_is_rejected(fleet):
    source, directory = start_watch(fleet, "checksum")
    (directory / "SHA256SUMS").write_text(f"{HASH}  {'a/' * 5000}scene\n")
    assert "a name of 10005 bytes" in wait_for_entries(source, "rejected", ["SHA256SUMS"])["SHA256SUMS"]


def test_marker_waits_for_a_partial_file_that_was_deleted(fleet):
    source, directory = start_watch(fleet, "checksum", move=True)
    (directory / "scene.sha256").write_text(f"{HASH}  scene\n")
    (directory / "scene").write_text("pix")
    wait_for_entries(source, "waiting", ["scene", "scene.sha256"])
    (directory / "scene").unlink()
    source.stop()
    source.start()
    assert list_names(source, directory) == []


def test_no_prefix_of_a_marker_releases_a_wrong_file_or_is_sent(fleet):
    source, directory = start_watch(fleet, "checksum", move=True)
    line = f"{HASH}  scene.tif"
    for length in range(len(line)):
        (directory / str(length)).mkdir()
        (directory / f"{length}/SHA256SUMS").write_text(line[:length])
        (directory / f"{length}/scene").write_text("other")
    assert list_names(source, directory) == []
    assert len([path for path in directory.rglob("*") if path.is_file()]) == 2 * len(line)


def test_marker_with_a_writer_is_not_sent(fleet):
    source, directory = start_watch(fleet, "checksum", move=True)
    for name in "first", "second":
        (directory / name).write_text("pixels")
    with (directory / "SHA256SUMS").open("w", buffering=1) as marker:
        marker.write(f"{HASH}  first\n")
        wait_until(lambda: "open for writing" in str(source.get_report()["watches"]))
        marker.write(f"{HASH}  second\n")
    assert list_sizes(source, directory) == [6, 6, 2 * len(HASH) + 17]


@pytest.mark.parametrize("listed_name", ["../../outside", "a/../../../outside", "ABSOLUTE"])
def test_marker_with_a_name_outside_the_tree_is_rejected(fleet, listed_name):
    source, directory = start_watch(fleet, "checksum", move=True)
    (directory / "pass").mkdir()
    for path in fleet.directory / "outside", directory / "pass/inside":
        path.write_text("pixels")
    listed_name = listed_name.replace("ABSOLUTE", str(fleet.directory / "outside"))
    (directory / "pass/SHA256SUMS").write_text(f"{HASH}  inside\n{HASH}  {listed_name}\n")
    assert listed_name in wait_for_entries(source, "rejected", ["pass/SHA256SUMS"])["pass/SHA256SUMS"]
    assert list_names(source, directory) == [] and (fleet.directory / "outside").exists()


def test_marker_follows_no_link(fleet):
    source, directory = start_watch(fleet, "checksum", move=True)
    (fleet.directory / "outside").write_text("pixels")
    (directory / "parent").symlink_to(fleet.directory)
    (directory / "SHA256SUMS").write_text(f"{HASH}  parent/outside\n")
    assert list_names(source, directory) == [] and (fleet.directory / "outside").exists()


def test_marker_can_list_another_marker(fleet):
    source, directory = start_watch(fleet, "checksum", move=True)
    (directory / "scene").write_text("pixels")
    (directory / ".done").touch()
    write_checksums(directory / "scene.sha256", "scene")
    write_checksums(directory / "SHA256SUMS", "scene", "scene.sha256", ".done")
    assert list_names(source, directory) == [".done", "SHA256SUMS", "scene", "scene.sha256"]
    assert os.listdir(directory) == []


def test_old_marker_does_not_cover_new_contents(fleet):
    source, directory = start_watch(fleet, "checksum")
    (directory / "scene").write_text("pixels")
    write_checksums(directory / "scene.sha256", "scene")
    assert list_names(source, directory) == ["scene", "scene.sha256"]
    status = (directory / "scene").stat()
    write_and_rename(directory / "scene", b"PIXELS", status.st_mtime_ns)
    (directory / "scene.sha256").chmod(0o444)
    assert list_names(source, directory) == ["scene", "scene.sha256"]
    wait_for_entries(source, "waiting", ["scene"])
    write_checksums(directory / "scene.sha256", "scene")
    assert list_names(source, directory) == ["scene"] * 2 + ["scene.sha256"] * 2


def test_marker_is_released_after_a_file_of_another_directory(fleet):
    source, directory = start_watch(fleet, "checksum", move=True)
    (directory / "camera").mkdir()
    (directory / "camera/scene").write_text("pixels")
    write_checksums(directory / "pass.sha256", "camera/scene")
    wait_for_names(source, 2)
    file_id = find_transfers(source, "camera/scene")[0]["file_id"]
    source.run_client("pause", file_id)
    fleet.start_nodes()
    assert_marker_waits(source, "pass.sha256")
    source.run_client("resume", file_id)
    wait_for_receipts(source, "pass.sha256")
    assert os.listdir(directory) == ["camera"]


@pytest.mark.parametrize("settings", [{}, {"completion": "observed"}])
def test_watch_without_a_mode_takes_only_checksum_markers_and_has_a_fault(fleet, settings):
    source, directory = add_watching_source(fleet, move=True, **settings)
    del source.settings["watch"][0]["settle_s"]
    source.start()
    for name in "renamed", "marked", "listed":
        write_and_rename(directory / name, b"pixels")
    (directory / "marked.done").touch()
    write_checksums(directory / "listed.sha256", "listed")
    assert list_names(source, directory) == ["listed", "listed.sha256"]
    assert sorted(os.listdir(directory)) == ["marked", "marked.done", "renamed"]
    assert source.get_report()["intake"]["watch_blocked_entries"] == 3
    assert "key completion" in source.get_faults()["watch"]
    assert "key completion" in run_crossflow("node", "--check", "--config", source.configuration_path).stdout


def test_ground_sets_the_mode_of_each_watch(fleet):
    configure_commanded_fleet(fleet)
    source = fleet.nodes["source"]
    source.settings["watch"] = [{"directory": name, "tenant": TENANT} for name in ("unset", "named", "own")]
    source.settings["watch"][2]["completion"] = "checksum"
    for watch in source.settings["watch"]:
        (fleet.directory / watch["directory"]).mkdir()
        (fleet.directory / watch["directory"] / watch["directory"]).write_text("pixels")
    operator = start_commanded_fleet(fleet)
    for value, reason in ("renamed", "expected"), ('["absent=rename"]', "no watch"):
        assert reason in operator.run_command("set", "source", f"watch_completion={value}", exit_code=2).stderr
    operator.run_command("set", "source", f'watch_completion=["rename", "{fleet.directory}/named/=marker"]')
    assert list_names(source, fleet.directory / "unset") == ["unset"] and source.get_faults() == {}
    (fleet.directory / "named/.done").touch()
    assert wait_for_names(source, 2) == ["named", "unset"]


@pytest.mark.parametrize("commit", ["1402ec3", "1357db8", "eda05ab", "a541ae8"])
@pytest.mark.parametrize("has_history", [True, False])
def test_upgrade_of_a_watch_without_a_mode_sends_each_file_once(fleet, commit, has_history):
    configure_commanded_fleet(fleet)
    source, directory = fleet.nodes["source"], fleet.directory / "outgoing"
    del source.settings["transmit_start"], source.settings["operations"]
    source.settings["watch"] = [{"directory": directory, "tenant": TENANT}]
    source.binary = REPOSITORY / "build/released" / commit / "crossflow"
    if not source.binary.exists():
        pytest.skip("the release is not built; run scripts/build-released.sh")
    directory.mkdir()
    source.start()
    (directory / "first").touch()
    wait_until(lambda: write_and_rename(directory / "first", b"1") or list_transfers(source), interval_s=3)
    write_and_rename(directory / "second", b"2")
    wait_until(lambda: "second" in wait_for_names(source, 2))
    source.stop()
    source.binary = None
    operator = start_commanded_fleet(fleet)
    wait_until(lambda: {transfer["state"] for transfer in list_transfers(source)} == {"acknowledged"})
    write_and_rename(directory / "third", b"3")
    wait_until(lambda: "third" in str(source.get_report()["watches"]))
    release_paths = set(fleet.store_directory.glob(f"{TENANT}/*/*"))
    if not has_history:
        source.stop()
        (fleet.directory / "source/spool/index").unlink()
        source.start()
    operator.run_command("set", "source", "watch_completion=rename")
    wait_for_watch(source, directory)
    wait_until(lambda: {transfer["state"] for transfer in list_transfers(source)} == {"acknowledged"})
    assert [path.name for path in set(fleet.store_directory.glob(f"{TENANT}/*/*")) - release_paths] == ["third"]
    assert source.get_faults() == {}


@pytest.mark.parametrize("removes_files", [True, False])
def test_crashes_strand_and_repeat_no_listed_file(fleet, removes_files):
    source, directory = add_watching_source(fleet, completion="checksum", move=removes_files)
    fleet.start_nodes()
    generator, expected = random.Random(1), {}
    for pass_index in range(12):
        files = {f"{pass_index}/{index}": generator.randbytes(generator.choice([10, 300_000])) for index in range(40)}
        lines = (f"{hashlib.sha256(contents).hexdigest()}  ../{name}\n" for name, contents in files.items())
        files[f"{pass_index}/SHA256SUMS"] = "".join(lines).encode()
        (directory / str(pass_index)).mkdir()
        for name in generator.sample(list(files), len(files)):
            (directory / name).write_bytes(files[name])
        expected |= files
        wait_until(lambda: any(transfer["name"] in files for transfer in list_transfers(source)), interval_s=0.002)
        source.stop(signal.SIGKILL)
        source.start()
    wait_for_watch(source, directory)
    wait_until(lambda: [transfer["state"] for transfer in list_transfers(source)] == ["acknowledged"] * len(expected))
    transfers = list_transfers(source)
    assert {transfer["name"]: fleet.get_release_path(transfer).read_bytes() for transfer in transfers} == expected
    assert any(path.is_file() for path in directory.rglob("*")) != removes_files
