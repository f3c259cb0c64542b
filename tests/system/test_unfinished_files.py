"""`send --move` and watches take only finished files, also with the packaged unit's privileges."""

import hashlib
import mmap
import os
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import BinaryIO

import pytest

from local_fleet import BINARY, TENANT, TIMEOUT_S, LocalFleet, Node, wait_until
from unix_users import PRODUCER_ID, SERVICE_ID, get_user_prefix, needs_mounts, needs_other_users, use_service_account
from watching import add_watching_source, list_transfers, wait_for_entries, wait_for_names


def open_as_producer(path: Path) -> BinaryIO:
    """Returns a new file of another user than the node's. The directory stays the node's."""
    writer = path.open("w+b", buffering=0)
    os.fchown(writer.fileno(), PRODUCER_ID, PRODUCER_ID)
    os.fchmod(writer.fileno(), 0o644)
    return writer


def move_as_service(source: Node, *arguments: str | Path) -> subprocess.CompletedProcess[str]:
    command = [*get_user_prefix(SERVICE_ID), BINARY, "send", "-s", source.socket_path, "-t", TENANT, "--move"]
    return subprocess.run([*command, *arguments], capture_output=True, text=True, timeout=TIMEOUT_S)


@needs_other_users
def test_service_waits_for_the_writers_of_another_user(fleet: LocalFleet) -> None:
    source, directory = add_watching_source(fleet, move=True)
    use_service_account(fleet)
    source.start()
    (directory / "new").mkdir()
    os.chown(directory / "new", SERVICE_ID, SERVICE_ID)
    names = ["linked", "mapped", "new/empty", "two_writers"]
    writers = [open_as_producer(path) for path in (fleet.directory / "outside", *(directory / n for n in names[1:]))]
    os.link(fleet.directory / "outside", directory / "linked")
    (directory / "two_writers").open("ab").close()
    with writers.pop(1) as writer:
        writer.truncate(8)
        mapping = mmap.mmap(writer.fileno(), 8)
    wait_for_entries(source, "waiting", names)
    source.stop(signal.SIGKILL)
    source.start()
    wait_for_entries(source, "waiting", names)
    assert list_transfers(source) == []
    for output in *writers, mapping:
        output.write(b"finished")
        output.close()
    assert wait_for_names(source, 4) == names
    assert {transfer["sha256"] for transfer in list_transfers(source)} == {hashlib.sha256(b"finished").hexdigest()}
    wait_until(lambda: list(directory.rglob("*")) == [directory / "new"])


@needs_other_users
def test_watch_without_a_lease_needs_a_declaration_of_the_producer(fleet: LocalFleet) -> None:
    source, directory = add_watching_source(fleet, move=True)
    use_service_account(fleet, has_capabilities=False)
    source.start()
    open_as_producer(directory / "closed").close()
    assert "CAP_LEASE" in wait_for_entries(source, "rejected", ["closed"])["closed"]
    assert list_transfers(source) == []
    source.stop()
    source.settings["watch"][0]["completion"] = "rename"
    source.start()
    wait_until(lambda: not os.listdir(directory))
    assert wait_for_names(source, 1) == ["closed"]


@needs_other_users
@pytest.mark.parametrize("has_capabilities", [True, False])
def test_move_of_another_users_file_needs_proof(fleet: LocalFleet, has_capabilities: bool) -> None:
    source, path = fleet.add_node("source", "satellite"), fleet.directory / "scene"
    use_service_account(fleet, has_capabilities)
    source.start()
    with open_as_producer(path) as writer:
        writer.write(b"first half")
        result = move_as_service(source, path)
    assert result.returncode == 6 and ("open for writing" if has_capabilities else "cannot tell") in result.stderr
    assert path.exists() and list_transfers(source) == []
    assert move_as_service(source, path, *([] if has_capabilities else ["--assume-finished"])).returncode == 0
    assert not list(fleet.directory.glob("*scene"))


@pytest.mark.parametrize("size", [1000, 100_000])
def test_writer_that_arrives_during_a_retry_keeps_its_file(fleet: LocalFleet, size: int) -> None:
    source, path = fleet.add_chain(), fleet.directory / "scene"
    source.settings["tenants"][0]["spool_quota_bytes"] = 1_000_500
    source.start()
    source.send_files("-", input="x" * 1_000_000)
    path.write_bytes(bytes(size))
    with ThreadPoolExecutor() as executor:
        sending = executor.submit(source.send_files, "--move", "--retry", path, exit_code=6)
        wait_until(lambda: source.get_report()["intake"]["refused_files"])
        with path.open("ab"):
            fleet.start_nodes()
            sending.result()
    assert path.exists() and len(list_transfers(source)) == 1


@pytest.mark.parametrize("move", [False, True])
def test_file_that_is_reopened_after_settle_s_loses_no_byte(fleet: LocalFleet, move: bool) -> None:
    source, directory = add_watching_source(fleet, move=move)
    path = directory / "log"
    path.write_bytes(b"first,")
    (directory / "other").touch()
    fleet.start_nodes()
    wait_for_names(source, 2)
    wait_until(lambda: source.get_report()["intake"]["watch_pending_files"] == 0)
    source.stop(signal.SIGKILL)
    source.start()
    with path.open("ab") as writer:
        writer.write(b"second")
    wait_until(lambda: len(list(fleet.store_directory.glob(f"{TENANT}/*/log"))) == 2)
    parts = sorted(part.read_bytes() for part in fleet.store_directory.glob(f"{TENANT}/*/log"))
    assert parts == [b"first,", b"second" if move else b"first,second"]


@needs_mounts
@needs_other_users
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="without CAP_CHOWN, another user's file needs a copy")
def test_file_of_another_user_drains_although_no_copy_fits(fleet: LocalFleet) -> None:
    source, volume = add_watching_source(fleet, move=True)
    source.socket_path = fleet.directory / "api.sock"
    source.settings |= {"state_directory": volume / "state", "api": {"socket": source.socket_path}}
    source.settings["watch"][0]["directory"] = volume / "watched"
    use_service_account(fleet)
    script = 'mount -t tmpfs -o size=8m volume "$0"; exec "$@"'
    source.command_prefix = ["unshare", "--mount", "sh", "-ec", script, str(volume), *source.command_prefix]
    fleet.start_nodes()
    assert source.process
    staging = Path(f"/proc/{source.process.pid}/root{volume}/staging")
    staging.mkdir()
    os.chown(staging, SERVICE_ID, SERVICE_ID)
    contents = os.urandom(6_000_000)
    with open_as_producer(staging / "scene") as writer:
        writer.write(contents)
    directory = staging.rename(staging.with_name("watched"))
    wait_until(lambda: list_transfers(source) or source.read_log_events("watch_delayed"))
    assert list_transfers(source)
    wait_until(lambda: source.get_report()["sender"]["acknowledged_files"] == 1)
    assert fleet.get_release_path(list_transfers(source)[0]).read_bytes() == contents
    assert os.listdir(directory) == []


@needs_mounts
def test_lease_of_a_stacked_file_system_is_no_proof(fleet: LocalFleet) -> None:
    fleet.add_node("source", "satellite").start()
    script = f"""mkdir lower upper work merged
        mount -t overlay overlay -o lowerdir=lower,upperdir=upper,workdir=work merged || exit 77
        touch merged/scene; "$0" send --move -s source/api.sock -t {TENANT} merged/scene"""
    command = ["unshare", "--mount", "sh", "-ec", script, str(BINARY)]
    result = subprocess.run(command, cwd=fleet.directory, capture_output=True, text=True, timeout=TIMEOUT_S)
    if result.returncode == 77:
        pytest.skip("cannot mount overlayfs")
    assert result.returncode == 6 and "cannot tell" in result.stderr


def test_markers_release_files_and_products(fleet: LocalFleet) -> None:
    source, directory = add_watching_source(fleet, move=True, completion="marker")
    names = ["inner/a/1", "inner/2", "outer/1", "single", "stale"]
    for name in names:
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_text(name)
    stale, marker = directory / "stale", directory / "stale.done"
    marker.touch()
    wait_until(lambda: stale.write_text("rewritten") and stale.stat().st_mtime_ns > marker.stat().st_ctime_ns)
    source.start()
    wait_for_entries(source, "waiting", names)
    wait_until(lambda: not marker.exists())
    assert list_transfers(source) == []
    (directory / "inner/.done").touch()
    (directory / "outer.done").write_text("checksums")
    (directory / "single.done").touch()
    wait_until(lambda: [path for path in directory.rglob("*") if not path.is_dir()] == [stale])
    assert wait_for_names(source, 5) == ["inner/2", "inner/a/1", "outer.done", "outer/1", "single"]


@pytest.mark.parametrize("private_name", [".crossflow-removing.scene", ".crossflow-removing.0123456789abcdef/scene"])
def test_interrupted_removal_is_finished_without_a_second_transfer(fleet: LocalFleet, private_name: str) -> None:
    source, directory = add_watching_source(fleet)
    (directory / "scene").write_text("contents")
    source.start()
    wait_for_names(source, 1)
    source.stop(signal.SIGKILL)
    (directory / private_name).parent.mkdir(exist_ok=True)
    (directory / "scene").rename(directory / private_name)
    source.settings["watch"][0]["move"] = True
    source.start()
    wait_until(lambda: not os.listdir(directory))
    assert wait_for_names(source, 1) == ["scene"]
