"""A marker with contents is spooled at once, and leaves after the files that it covers."""

import signal

import pytest
from local_fleet import TENANT, wait_until
from watching import list_transfers, start_watch, wait_for_names, wait_for_watch


def find_transfers(source, name):
    return [transfer for transfer in list_transfers(source) if transfer["name"] == name]


def assert_marker_waits(source, marker_name):
    for _ in range(2):  # A marker that may leave is sent before these longer files.
        source.send_files("--wait", "-", input="x" * 1_000_000)
    for marker in find_transfers(source, marker_name):
        assert (marker["state"], marker["sent_bytes"]) == ("queued", 0)


def wait_for_receipts(source, name):
    wait_until(lambda: {transfer["state"] for transfer in find_transfers(source, name)} == {"acknowledged"})


@pytest.mark.parametrize("marker_name", ["pass/scene.done", "pass.done", "pass/.done", ".done"])
@pytest.mark.parametrize("removes_files", [True, False])
def test_marker_with_contents_is_released_after_its_file(fleet, marker_name, removes_files):
    source, directory = start_watch(fleet, "marker", move=removes_files)
    for index in range(2):  # The producer reuses both names without a contact.
        (directory / "pass").mkdir(exist_ok=True)
        (directory / "pass/scene").write_bytes(bytes([index] * 10))
        (directory / marker_name).write_text(f"checksum {index}" * (1 + 1000 * index))
        wait_for_names(source, 2 * index + 2)
        wait_for_watch(source, directory)
        if index == 0:
            [scene] = find_transfers(source, "pass/scene")
            source.run_client("pause", scene["file_id"])
    source.stop(signal.SIGKILL)
    fleet.start_nodes()
    assert_marker_waits(source, marker_name)
    source.run_client("resume", scene["file_id"])
    wait_for_receipts(source, marker_name)
    assert len(list(fleet.store_directory.glob(f"{TENANT}/*/{marker_name}"))) == 2


def test_marker_waits_for_no_other_file(fleet):
    source, directory = start_watch(fleet, "marker", move=True)
    source.send_files("--name", "pass/unwatched", "-", input="x")
    (directory / "pass-2").write_text("similar name")
    (directory / "pass-2.done").touch()
    wait_for_names(source, 2)
    (directory / "pass.done").write_text("checksum")
    wait_for_names(source, 3)
    (directory / "pass").write_text("later")
    (directory / "pass.done").touch()
    wait_until(lambda: find_transfers(source, "pass"))
    for name in "pass/unwatched", "pass-2", "pass":
        source.run_client("pause", find_transfers(source, name)[0]["file_id"])
    fleet.start_nodes()
    wait_until(lambda: list(fleet.store_directory.glob(f"{TENANT}/*/pass.done")))


def test_marker_waits_for_the_replacement_of_a_damaged_copy(fleet):
    source, directory = start_watch(fleet, "marker", move=True)
    contents = bytes(100_000)
    (directory / "scene").write_bytes(contents)
    (directory / "scene.done").write_text("checksum")
    wait_for_names(source, 2)
    [copy] = [path for path in (fleet.directory / "source/spool/content").iterdir() if path.read_bytes() == contents]
    copy.write_bytes(b"x" * len(contents))
    fleet.start_nodes()
    wait_until(lambda: find_transfers(source, "scene")[0]["state"] == "failed")
    assert_marker_waits(source, "scene.done")
    fleet.nodes["station"].stop()
    file_id = find_transfers(source, "scene")[0]["file_id"]
    (fleet.directory / "scene").write_bytes(contents)
    source.send_files("--file-id", file_id, fleet.directory / "scene")
    source.run_client("pause", file_id)
    source.stop(signal.SIGKILL)
    fleet.start_nodes()
    assert_marker_waits(source, "scene.done")
    source.run_client("resume", file_id)
    wait_for_receipts(source, "scene.done")
