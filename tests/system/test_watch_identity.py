"""Each version of a watched file has its own file ID, and keeps it."""

import mmap
import shutil
from pathlib import Path

import pytest

from local_fleet import REPOSITORY, create_fleet, run_crossflow, wait_until
from watching import add_watching_source, list_transfers, wait_for_entries, wait_for_watch, write_and_rename

MODIFICATION_TIME_NS = 1_000_500_000_000


def list_file_ids(source, directory):
    wait_for_watch(source, directory)
    return {transfer["file_id"] for transfer in list_transfers(source)}


def erase_history(fleet, source):
    wait_until(lambda: {transfer["state"] for transfer in list_transfers(source)} == {"acknowledged"})
    source.stop()
    (fleet.directory / "source/spool/index").unlink()


def test_equal_files_of_two_watches_are_both_sent(fleet):
    source, directory = add_watching_source(fleet, move=True)
    source.settings["watch"].append(source.settings["watch"][0] | {"directory": "right"})
    (fleet.directory / "right").mkdir()
    for parent in directory, fleet.directory / "right":
        write_and_rename(parent / "dark", bytes(10), MODIFICATION_TIME_NS)
    source.start()
    wait_until(lambda: not list(fleet.directory.glob("*/dark")))
    assert len(list_file_ids(source, directory)) == 2


def test_new_contents_get_a_new_id_without_the_history(fleet):
    source, directory = add_watching_source(fleet, move=True)
    write_and_rename(directory / "frame", b"frame 1", MODIFICATION_TIME_NS)
    fleet.start_nodes()
    first_ids = list_file_ids(source, directory)
    erase_history(fleet, source)
    write_and_rename(directory / "frame", b"frame 2", MODIFICATION_TIME_NS)
    source.start()
    assert len(first_ids | list_file_ids(source, directory)) == 2


@pytest.mark.parametrize("loss", ["replacement", "restore"])
def test_originals_are_sent_again_after_the_loss_of_the_spool(fleet, loss):
    source, directory = add_watching_source(fleet, completion="rename")
    spool_directory, backup_directory = fleet.directory / "source/spool", fleet.directory / "backup"
    fleet.start_nodes()
    wait_for_watch(source, directory)
    source.stop()
    shutil.copytree(spool_directory, backup_directory)
    source.start()
    wait_for_watch(source, directory)
    write_and_rename(directory / "delivered", b"first")
    wait_until(lambda: [transfer["state"] for transfer in list_transfers(source)] == ["acknowledged"])
    delivered_ids = list_file_ids(source, directory)
    fleet.nodes["station"].stop()
    source.stop()
    source.start()  # Its scan notices the receipt.
    wait_for_watch(source, directory)
    write_and_rename(directory / "waiting", b"second")
    waiting_ids = list_file_ids(source, directory) - delivered_ids
    source.stop()
    shutil.rmtree(spool_directory)
    if loss == "restore":
        backup_directory.rename(spool_directory)
    source.start()
    if loss == "replacement":
        wait_for_watch(source, directory)
        run_crossflow("spool", "adopt", "--config", source.configuration_path)
        wait_until(lambda: source.send_request("GET", "/v1/transfers").status == 200)
    wait_until(lambda: list_transfers(source), timeout_s=30)
    assert list_file_ids(source, directory) == waiting_ids and len(waiting_ids) == 1


@pytest.mark.parametrize("has_records", [True, False])
def test_restore_with_whole_seconds_repeats_nothing(fleet, has_records):
    source, directory = add_watching_source(fleet)
    write_and_rename(directory / "scene", b"pixels", MODIFICATION_TIME_NS)
    source.start()
    file_ids = list_file_ids(source, directory)
    source.stop()
    write_and_rename(directory / "scene", b"pixels", MODIFICATION_TIME_NS // 10**9 * 10**9)
    if not has_records:
        shutil.rmtree(fleet.directory / "source/watch")
    source.start()
    assert list_file_ids(source, directory) == file_ids and len(file_ids) == 1


@pytest.mark.parametrize("completion", ["close", "rename"])
def test_rewrite_that_changes_no_timestamp_is_noticed(completion):
    with create_fleet(Path("/dev/shm")) as fleet:
        source, directory = add_watching_source(fleet, completion=completion)
        source.start()
        wait_for_watch(source, directory)
        write_and_rename(directory / "histogram", b"1000")
        assert len(list_file_ids(source, directory)) == 1
        with (directory / "histogram").open("r+b") as output, mmap.mmap(output.fileno(), 0) as mapping:
            mapping[0] += 1
        assert len(list_file_ids(source, directory)) == 2


def test_sent_file_does_not_wait_after_a_change_of_attributes(fleet):
    source, directory = add_watching_source(fleet, completion="rename")
    source.start()
    wait_for_watch(source, directory)
    write_and_rename(directory / "scene", b"pixels")
    file_ids = list_file_ids(source, directory)
    (directory / "scene").chmod(0o444)
    assert list_file_ids(source, directory) == file_ids
    assert source.get_report()["watches"][0]["entries"] == []


@pytest.mark.parametrize("commit", ["1357db8", "eda05ab"])
@pytest.mark.parametrize("has_history", [True, False])
def test_file_keeps_the_id_that_a_released_version_gave_it(fleet, commit, has_history):
    source, directory = add_watching_source(fleet)
    source.binary = REPOSITORY / "build/released" / commit / "crossflow"
    if not source.binary.exists():
        pytest.skip("the release is not built; run scripts/build-released.sh")
    write_and_rename(directory / "scene", b"pixels")
    fleet.start_nodes()
    file_ids = list_file_ids(source, directory)
    if has_history:
        source.stop()
        shutil.rmtree(fleet.directory / "source/watch")
    else:
        erase_history(fleet, source)
    source.binary = None
    source.start()
    wait_for_watch(source, directory)
    (directory / "scene").chmod(0o444)
    assert list_file_ids(source, directory) == file_ids
    wait_for_entries(source, "rejected", [])
