"""`send` succeeds only for one complete version of each input, and `--move` removes nothing else."""

import contextlib
import hashlib
import mmap
import os
import select
import shutil
import socket
import subprocess
import sys
import tempfile
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest

from fat_status import FAT_MODE, make_fat_environment
from local_fleet import BINARY, REPOSITORY, TENANT, TIMEOUT_S, LocalFleet, Node, wait_until
from test_intake import list_spooled_inodes, send_descriptor, write_input
from unix_users import PRODUCER_ID, needs_other_users
from watching import list_transfers, pause_process

FILE_BYTES = 8 << 20


@pytest.fixture
def source(fleet: LocalFleet) -> Node:
    """A running satellite without a path."""
    node = fleet.add_chain()
    node.settings["spool_bytes"] = 12 << 20
    node.start()
    return node


def make_send_command(socket_path: Path, *arguments: str | Path) -> list[str | Path]:
    return [BINARY, "send", "--socket", socket_path, "--tenant", TENANT, *arguments]


def send_with_overwrite(source: Node, prefix: list[str], path: str | Path, overwrite: Callable[[], object],
                        **options: Any) -> int:
    """Sends through a proxy that calls `overwrite` after 1 MiB of the upload. Returns the exit code."""
    proxy_path = source.log_path.with_name("proxy.sock")
    with socket.create_server(str(proxy_path), family=socket.AF_UNIX) as listener:
        sender = subprocess.Popen([*prefix, *make_send_command(proxy_path, path)], **options)
        peers: dict[socket.socket, socket.socket] = {}
        forwarded_bytes = 0
        while sender.poll() is None:
            for ready in select.select([listener, *peers], [], [], 0.05)[0]:
                if ready is listener:
                    client, upstream = listener.accept()[0], source.connect()
                    peers |= {client: upstream, upstream: client}
                elif data := ready.recv(1 << 16):
                    if forwarded_bytes < 1 << 20 <= forwarded_bytes + len(data):
                        overwrite()
                    forwarded_bytes += len(data)
                    peers[ready].sendall(data)
        for connection in peers:
            connection.close()
    return sender.returncode


def test_unwritable_standard_error_does_not_prevent_the_submission(fleet: LocalFleet, source: Node) -> None:
    path = fleet.directory / "scene"
    with path.open("w"), open("/dev/full", "w") as full_device:  # The writer causes a warning.
        subprocess.run(make_send_command(source.socket_path, path), stderr=full_device, timeout=TIMEOUT_S, check=True)
    assert [transfer["name"] for transfer in list_transfers(source)] == ["scene"]


def test_second_move_of_a_descriptor_leaves_the_first_copy_in_the_spool(fleet: LocalFleet, source: Node) -> None:
    path = fleet.directory / "scene"
    contents = write_input(path)
    with path.open("rb") as file, source.connect() as connection:
        source.send_files("--move", path)
        assert os.fstat(file.fileno()).st_ino in list_spooled_inodes(fleet)
        assert send_descriptor(connection, [file.fileno()], "move").startswith(b"HTTP/1.1 100")
        connection.sendall(b"\n")
        assert connection.recv(4096).startswith(b"HTTP/1.1 201")
    spooled = [entry.read_bytes() for entry in (fleet.directory / "source/spool/content").iterdir()]
    assert spooled.count(contents) == 2


def test_move_leaves_a_file_that_was_renamed_during_a_retry(fleet: LocalFleet, source: Node) -> None:
    path = fleet.directory / "scene"
    write_input(path, FILE_BYTES)
    source.send_files("--file-id", "filler", path)
    with ThreadPoolExecutor() as executor:
        sending = executor.submit(source.send_files, "--move", "--retry", path)
        wait_until(lambda: source.get_report()["intake"]["refused_files"])
        archived_path = path.rename(fleet.directory / "archived")
        source.run_client("cancel", "--discard", "filler")
        sending.result()
    assert archived_path.exists()


def test_move_keeps_a_replacement_of_a_file_with_a_long_name(fleet: LocalFleet, source: Node) -> None:
    path, replacement, trace = (fleet.directory / name for name in ("n" * 250, "replacement", "trace"))
    path.write_text("first")
    replacement.write_text("second")
    trace.touch()
    prefix = ["strace", "-f", "-o", str(trace), "-e", "trace=unlinkat", "-e", "inject=unlinkat:delay_enter=1s"]
    environment = os.environ | {"ASAN_OPTIONS": "detect_leaks=0"}  # LeakSanitizer fails under ptrace.
    sender = subprocess.Popen([*prefix, *make_send_command(source.socket_path, "--move", path)], env=environment)
    wait_until(lambda: "unlinkat(" in trace.read_text())
    replacement.rename(path)
    assert sender.wait(TIMEOUT_S) == 0
    assert path.exists() and not list(fleet.directory.glob(".crossflow-removing.*"))


def test_file_in_the_subdirectory_of_an_interrupted_removal_keeps_its_name(fleet: LocalFleet, source: Node) -> None:
    path = fleet.directory / "outgoing/.crossflow-removing.0123456789abcdef/scene"
    path.parent.mkdir(parents=True)
    path.write_text("contents")
    assert [transfer["name"] for transfer in source.send_files("--move", path.parents[1])] == ["outgoing/scene"]


@pytest.mark.parametrize("case", ["standard_input", "restored_time", pytest.param("mapping", marks=needs_other_users)])
def test_file_that_changes_during_the_upload_is_refused(fleet: LocalFleet, source: Node, case: str) -> None:
    path = fleet.directory / "scene"
    write_input(path, FILE_BYTES)

    def overwrite_file() -> None:
        status = path.stat()
        with path.open("r+b") as writer:
            writer.write(bytes(FILE_BYTES))
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))

    if case == "mapping":
        os.chown(path, PRODUCER_ID, PRODUCER_ID)
        with path.open("r+b") as file, mmap.mmap(file.fileno(), FILE_BYTES) as mapping:
            mapping[:] = b"A" * FILE_BYTES  # Only the first write to a page sets the modification time.
            prefix = ["setpriv", "--bounding-set", "-lease"]
            exit_code = send_with_overwrite(source, prefix, path, lambda: mapping.write(bytes(FILE_BYTES)))
    else:
        with path.open("rb") as reader:
            argument = "-" if case == "standard_input" else path
            exit_code = send_with_overwrite(source, [], argument, overwrite_file, stdin=reader)
    assert exit_code == 6 and list_transfers(source) == []


@needs_other_users
def test_move_without_a_lease_notices_a_mapping_on_tmpfs(source: Node) -> None:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        path = Path(directory, "scene")
        write_input(path, 900_000)
        os.chown(path, PRODUCER_ID, PRODUCER_ID)
        source.send_files("-", input="x" * 10_500_000)
        prefix = ["setpriv", "--bounding-set", "-lease"]
        with subprocess.Popen([*prefix, *make_send_command(source.socket_path, "--move", "--retry", path)]) as sender:
            try:
                wait_until(lambda: source.get_report()["intake"]["refused_files"])
                with pause_process(sender), path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
                    mapping[0] ^= 1  # After a read, a write to the page changes no timestamp.
                source.run_client("cancel", "--discard", list_transfers(source)[0]["file_id"])
                assert sender.wait(TIMEOUT_S) == 6 and path.exists()
            finally:
                sender.kill()


@needs_other_users
@pytest.mark.skipif(not shutil.which("cc"), reason="needs a C compiler")
def test_move_without_a_lease_notices_a_write_within_one_tick_of_fat(fleet: LocalFleet, source: Node) -> None:
    path = fleet.directory / "scene"
    write_input(path, 900_000)
    path.chmod(FAT_MODE)
    os.chown(path, PRODUCER_ID, PRODUCER_ID)
    status, environment = path.stat(), make_fat_environment(fleet.directory)
    source.stop()
    source.environment |= environment
    source.start()
    source.send_files("-", input="x" * 10_500_000)
    command = ["setpriv", "--bounding-set", "-lease", *make_send_command(source.socket_path, "--move", "--retry", path)]
    with subprocess.Popen(command, env=os.environ | environment) as sender:
        try:
            wait_until(lambda: source.get_report()["intake"]["refused_files"] or sender.poll() is not None)
            assert sender.poll() is None
            with pause_process(sender):
                with path.open("r+b") as file:
                    file.write(b"changed")
                os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))  # As if the tick had not ended.
            source.run_client("cancel", "--discard", list_transfers(source)[0]["file_id"])
            assert sender.wait(TIMEOUT_S) == 6 and path.exists()
        finally:
            sender.kill()


def test_replacement_of_a_product_member_gets_its_own_id(fleet: LocalFleet, source: Node) -> None:
    path = fleet.directory / "scene"
    path.write_text("pixels")
    [original] = source.send_files("--product", "pass", path)
    for _ in range(2):
        source.send_files("--product", "pass", "--replaces", original["file_id"], path)
    assert len(list_transfers(source)) == 2


def test_standard_input_is_sent_from_its_offset(fleet: LocalFleet, source: Node) -> None:
    contents = write_input(fleet.directory / "scene")
    with (fleet.directory / "scene").open("rb", buffering=0) as file:
        file.seek(1000)
        [transfer] = source.send_files("-", stdin=file)
        assert file.read() == b""
    assert transfer["sha256"] == hashlib.sha256(contents[1000:]).hexdigest()


def test_example_sends_the_contents_of_a_file_without_a_size(fleet: LocalFleet, source: Node) -> None:
    fleet.start_nodes()
    command = [sys.executable, str(REPOSITORY / "examples/send_file.py"), str(source.socket_path), TENANT]
    subprocess.run([*command, "/proc/version"], timeout=TIMEOUT_S, check=True)
    assert fleet.get_release_path(list_transfers(source)[0]).read_text() == Path("/proc/version").read_text()


def test_repeated_wait_for_a_moved_product_includes_its_earlier_members(fleet: LocalFleet, source: Node) -> None:
    (fleet.directory / "orbit").mkdir()
    write_input(fleet.directory / "orbit/red", 100)
    arguments = ["--move", "--product", "orbit", str(fleet.directory / "orbit")]
    source.send_files(*arguments)
    source.send_files("--wait", "--timeout", "0.5", *arguments, exit_code=4)
    fleet.start_nodes()
    assert [transfer["state"] for transfer in source.send_files("--wait", *arguments)] == ["acknowledged"]


def test_commands_that_wait_for_space_leave_connections_for_their_user(fleet: LocalFleet) -> None:
    source = fleet.add_node("source", "satellite", tenants=[{"name": TENANT, "spool_quota_bytes": 1_000_500}])
    source.start()
    source.send_files("--file-id", "filler", "-", input="x" * 1_000_000)
    (fleet.directory / "tiles").mkdir()
    for index in range(64):
        write_input(fleet.directory / f"tiles/{index}", 20_000)
    with contextlib.ExitStack() as stack:
        for _ in range(4):
            command = make_send_command(source.socket_path, "--retry", fleet.directory / "tiles")
            sender = stack.enter_context(subprocess.Popen(command, stderr=subprocess.PIPE))
            stack.callback(sender.kill)
            assert sender.stderr and b"retrying" in sender.stderr.readline()
            wait_until(lambda: len(os.listdir(f"/proc/{sender.pid}/task")) > 64)
        assert source.process
        wait_until(lambda: len(os.listdir(f"/proc/{source.process.pid}/fd")) < 128, timeout_s=30)
        source.run_client("cancel", "--discard", "filler")


def test_arguments_are_literal(fleet: LocalFleet, source: Node) -> None:
    names = ["[a,b]", "[]", "++"]
    for name in names:
        (fleet.directory / name).write_text(name)
    assert {transfer["name"] for transfer in source.send_files(*names, cwd=fleet.directory)} == set(names)
    [transfer] = source.send_files("--name=[a]", "--exec", "--", "printf", "%s,", "[:space:]", "", "--key=", "++")
    assert (transfer["name"], transfer["sha256"]) == ("[a]", hashlib.sha256(b"[:space:],,--key=,++,").hexdigest())


@pytest.mark.parametrize("option", [["--domain", ""], ["--min-rate-mbps", ""], ["--domain="]])
def test_empty_option_value_is_refused(fleet: LocalFleet, option: list[str]) -> None:
    command = [str(BINARY), "policy", "set", "--socket", "absent.sock", "--keys", "keys", "--weight", "2"]
    result = subprocess.run([*command, *option, TENANT], cwd=fleet.directory, capture_output=True, text=True)
    assert result.returncode == 2 and "the value is empty" in result.stderr
