"""The sidecar that gives a watched file its priority, product and metadata."""

import json
import os

import pytest
from local_fleet import TIMEOUT_S, run_crossflow, wait_until
from test_interrupted_commands import inject_fault
from watching import list_transfers, start_watch, wait_for_entries, wait_for_names, wait_for_watch, write_and_rename
from watching import write_checksums

METADATA = {"orbit": 7, "site": "Tromsø", "cloud_cover": None}
SIDECAR = {"priority": "urgent", "product": "order-1", "product_file_count": 2.0, "metadata": METADATA}
TEXT = json.dumps(SIDECAR, indent=2, ensure_ascii=False)


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
def test_file_waits_for_its_whole_sidecar_and_carries_its_values(fleet, encoding):
    source, directory = start_watch(fleet, sidecar=".json", move=True)
    fleet.start_nodes()
    write_and_rename(directory / "scene.tif", b"x")
    assert "waits for its sidecar" in wait_for_entries(source, "waiting", ["scene.tif"])["scene.tif"]
    (directory / "scene.tif.json").write_text(TEXT[:-1], encoding)
    wait_until(lambda: "end of input" in wait_for_entries(source, "waiting", ["scene.tif"])["scene.tif"])
    (directory / "scene.tif.json").write_text(TEXT, encoding, newline="\r\n")
    wait_until(lambda: not any(directory.iterdir()))
    (transfer,) = list_transfers(source)
    assert transfer["priority"] == "urgent"
    wait_until(lambda: list_transfers(source)[0]["state"] == "acknowledged")
    release = json.loads(run_crossflow("releases", "list", "--store", fleet.store_directory, "--json").stdout)
    product = {"crossflow.product": "order-1", "crossflow.product_file_count": "2"}
    assert release["metadata"] == product | {"orbit": "7", "site": "Tromsø"}


def test_invalid_sidecar_keeps_its_file_and_names_the_cause(fleet):
    source, directory = start_watch(fleet, sidecar=".json", move=True)
    cases = {
        "array": ("[]", "expected an object"),
        "misspelled": ('{"Priority": "bulk"}', '"Priority"'),
        "twice": ('{"priority": "bulk", "priority": "urgent"}', "twice"),
        "priority": ('{"priority": "high"}', "high"),
        "count": ('{"product": "order-1"}', "needs both"),
        "fraction": ('{"product": "order-1", "product_file_count": 1.5}', "1.5"),
        "nested": ('{"metadata": {"a": {}}}', '"a"'),
        "inexact": ('{"metadata": {"a": 123456789012345678901}}', "quotes"),
        "reserved": ('{"metadata": {"crossflow.replaces": "a"}}', "reserved"),
        "large": (" " * 70_000, "at most"),
        "deep": ("[" * 30_000 + "]" * 30_000, "expected an object"),
        "link": (None, "link"),
    }
    (fleet.directory / "other.json").write_text("{}")
    for name, (text, _expected) in cases.items():
        path = directory / f"{name}.json"
        path.write_text(text) if text else path.symlink_to(fleet.directory / "other.json")
        write_and_rename(directory / name, b"x")
    wait_for_watch(source, directory)
    reasons = {entry["name"]: entry["reason"] for entry in source.get_report()["watches"][0]["entries"]}
    for name, (_text, expected) in cases.items():
        assert expected in reasons[name], reasons[name]
    assert list_transfers(source) == [] and len(list(directory.iterdir())) == 2 * len(cases)


@pytest.mark.parametrize("removes_files", [False, True])
@pytest.mark.parametrize("completion", ["checksum", "marker"])
def test_marker_waits_for_a_file_but_not_for_its_sidecar(fleet, completion, removes_files):
    source, directory = start_watch(fleet, completion, sidecar=".json", move=removes_files)
    for name in "a", "b":
        (directory / name).write_text(name)
    (directory / "a.json").write_text("{}")
    write_checksums(directory / ".done", "a", "a.json", "b")
    wait_for_watch(source, directory)
    assert wait_for_names(source, 1) == ["a"]
    (directory / "b.json").write_text("{}")
    assert wait_for_names(source, 3) == [".done", "a", "b"]
    wait_until(lambda: len(list(directory.iterdir())) == (0 if removes_files else 5))


def check_next_file_waits_for_its_sidecar(source, directory):
    write_and_rename(directory / "scene", b"second")
    wait_for_watch(source, directory)
    assert len(list_transfers(source)) == 1
    assert "has described an earlier file" in wait_for_entries(source, "waiting", ["scene"])["scene"]
    (directory / "scene.json").write_text('{"priority": "bulk"}')
    wait_for_names(source, 2)
    priorities = {transfer["size_bytes"]: transfer["priority"] for transfer in list_transfers(source)}
    assert priorities == {5: "urgent", 6: "bulk"}


def test_sidecar_that_a_crash_leaves_describes_no_later_file(fleet):
    source, directory = start_watch(fleet, sidecar=".json", move=True)
    (directory / "scene.json").write_text('{"priority": "urgent"}')
    # The first rename starts the removal of the file, and the second that of its sidecar.
    with inject_fault(source, directory, "renameat2", "signal=KILL:when=2"):
        write_and_rename(directory / "scene", b"first")
        source.process.wait(TIMEOUT_S)
    assert os.listdir(directory) == ["scene.json"]
    source.start()
    check_next_file_waits_for_its_sidecar(source, directory)


def test_sidecar_of_a_kept_file_describes_no_later_version(fleet):
    source, directory = start_watch(fleet, sidecar=".json")
    (directory / "scene.json").write_text('{"priority": "urgent"}')
    write_and_rename(directory / "scene", b"first")
    wait_for_watch(source, directory)
    check_next_file_waits_for_its_sidecar(source, directory)


def test_sidecar_can_be_an_equal_copy_of_a_removed_one_and_outlasts_an_unfinished_file(fleet):
    source, directory = start_watch(fleet, "close", sidecar=".json", move=True)
    for count in 1, 2:
        write_and_rename(directory / "scene.json", b"{}", modification_time_ns=10**18)
        with (directory / "scene").open("wb", buffering=0) as file:
            file.write(b"x")
            wait_until(lambda: "open for writing" in wait_for_entries(source, "waiting", ["scene"])["scene"])
            file.write(b"x" * count)
        wait_until(lambda: not any(directory.iterdir()))
    assert sorted(transfer["size_bytes"] for transfer in list_transfers(source)) == [2, 3]


def test_sidecar_describes_no_later_version_with_the_same_size_and_time(fleet):
    source, directory = start_watch(fleet, sidecar=".json")
    (directory / "scene.json").write_text("{}")
    for contents in b"1", b"2":
        write_and_rename(directory / "scene", contents, modification_time_ns=10**18)
        wait_for_watch(source, directory)
    assert len(list_transfers(source)) == 1
    assert "has described an earlier file" in wait_for_entries(source, "waiting", ["scene"])["scene"]
    (directory / "scene.json").write_text('{"priority": "bulk"}')
    wait_for_names(source, 2)
