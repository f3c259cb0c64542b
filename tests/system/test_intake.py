"""Large files: descriptors, adoption without a copy, and sending during the intake."""

import hashlib
import os
import select
import shutil
import signal
import socket
import socketserver
import subprocess
import threading
from pathlib import Path

import pytest
from local_fleet import TENANT, LocalFleet, run_crossflow, wait_until
from unix_users import can_run

SEGMENT_BYTES = 8 << 20


def write_input(path, size=2_000_000):
    path.write_bytes(os.urandom(size))
    return path.read_bytes()


def list_spooled_inodes(fleet):
    return [path.stat().st_ino for path in (fleet.directory / "source/spool/content").iterdir()]


def send_descriptor(connection, descriptors, mode="copy"):
    header = f"POST /v1/transfers?tenant={TENANT}&descriptor={mode} HTTP/1.1\r\n"
    socket.send_fds(connection, [f"{header}Content-Length: 1\r\nExpect: 100-continue\r\n\r\n".encode()], descriptors)
    return connection.recv(4096)


@pytest.mark.parametrize("kills_node", [False, True])
def test_segments_leave_during_an_upload_whose_abort_leaves_the_file_id_usable(fleet, kills_node):
    source = fleet.add_chain(rate_mbps=1000)
    fleet.start_nodes()
    with source.connect() as connection:
        header = f"POST /v1/transfers?tenant={TENANT}&file_id=scene HTTP/1.1\r\nContent-Length: 100000000\r\n\r\n"
        connection.sendall(header.encode() + bytes(3 * SEGMENT_BYTES))
        wait_until(lambda: fleet.nodes["ground"].get_report()["receiver"]["stored_segments"] == 1)
        if kills_node:
            source.stop(signal.SIGKILL)
            source.start()
    contents = write_input(fleet.directory / "scene", 2 * SEGMENT_BYTES + 1)
    [transfer] = source.send_files("--wait", "--move", "--file-id", "scene", fleet.directory / "scene")
    assert fleet.get_release_path(transfer).read_bytes() == contents
    assert transfer["sha256"] == hashlib.sha256(contents).hexdigest()
    assert list_spooled_inodes(fleet) == []


@pytest.mark.parametrize("case", ["move", "watch", "copy", "hard_link", "long_name"])
def test_only_a_moved_file_without_another_name_is_renamed_into_the_spool(fleet, case):
    source = fleet.add_chain()
    directory = fleet.directory / "outgoing"
    directory.mkdir()
    path = directory / ("n" * 250 if case == "long_name" else "scene")  # The private name of the first is too long.
    contents, inode = write_input(path), path.stat().st_ino
    path.chmod(0o666)
    if case == "hard_link":
        os.link(path, fleet.directory / "link")
    if case == "watch":
        source.settings["watch"] = [{"directory": directory, "tenant": TENANT, "move": True, "settle_s": 0.1}]
    source.start()
    if case != "watch":
        source.send_files(*([] if case == "copy" else ["--move"]), path)
    wait_until(lambda: source.get_report()["sender"]["accepted_files"] == 1)
    assert (inode in list_spooled_inodes(fleet)) == (case in ("move", "watch"))
    assert all(entry.stat().st_mode & 0o002 == 0 for entry in (fleet.directory / "source/spool/content").iterdir())
    assert os.listdir(directory) == (["scene"] if case == "copy" else [])
    source.stop(signal.SIGKILL)
    fleet.start_nodes()
    wait_until(lambda: source.get_report()["spool"]["files"] == 0)
    assert [path.read_bytes() for path in fleet.store_directory.glob(f"{TENANT}/*/*")] == [contents]


def test_move_reports_a_renamed_file_although_the_response_is_lost(fleet: LocalFleet) -> None:
    source = fleet.add_node("source", "satellite")
    source.start()

    class ProxyHandler(socketserver.BaseRequestHandler):
        """Forwards bytes and descriptors, and closes the connection instead of forwarding an acceptance."""

        def handle(self) -> None:
            with source.connect() as upstream:
                while True:
                    sender = select.select([self.request, upstream], [], [])[0][0]
                    data, descriptors, _, _ = socket.recv_fds(sender, 1 << 16, 1)
                    if not data or data.startswith(b"HTTP/1.1 201"):
                        return
                    socket.send_fds(upstream if sender is self.request else self.request, [data], descriptors)

    path, proxy_path = fleet.directory / "scene", fleet.directory / "proxy.sock"
    write_input(path)
    inode = path.stat().st_ino
    with socketserver.ThreadingUnixStreamServer(str(proxy_path), ProxyHandler) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        result = run_crossflow("send", "--socket", proxy_path, "--tenant", TENANT, "--move", path)
        proxy.shutdown()
    assert "waiting for its confirmation" in result.stderr and result.stdout.startswith("accepted")
    assert inode in list_spooled_inodes(fleet) and not path.exists()


def test_attached_file_is_neither_accepted_nor_moved_without_the_confirmation(fleet):
    source = fleet.add_node("source", "satellite")
    source.start()
    path = fleet.directory / "scene"
    write_input(path)
    with path.open("rb") as file, source.connect() as connection:
        assert send_descriptor(connection, [file.fileno()], "move").startswith(b"HTTP/1.1 100")
    wait_until(lambda: source.get_report()["spool"]["files"] == 0)
    assert path.exists() and list_spooled_inodes(fleet) == []


def test_node_refuses_a_descriptor_that_is_absent_or_not_a_readable_file(fleet):
    source = fleet.add_node("source", "satellite")
    source.start()
    path = fleet.directory / "scene"
    write_input(path)
    for descriptors in [], os.pipe(), [os.open(path, os.O_WRONLY)], [os.open(path, os.O_PATH)]:
        with source.connect() as connection:
            assert send_descriptor(connection, descriptors, "move").startswith((b"HTTP/1.1 400", b"HTTP/1.1 500"))
        for descriptor in descriptors:
            os.close(descriptor)
    assert path.exists() and source.get_report()["spool"]["files"] == 0


@pytest.mark.skipif(not shutil.which("mkfs.xfs"), reason="needs xfsprogs")
def test_reflink_needs_no_space_and_is_independent_of_its_original(fleet):
    image, volume = fleet.directory / "image", fleet.directory / "volume"
    volume.mkdir()
    subprocess.run(["mkfs.xfs", "-q", "-d", f"file,name={image},size=300m"], check=True)
    prefix = ["unshare", "--mount", "sh", "-ec", 'mount "$0" "$1"; shift; exec "$@"', str(image), str(volume)]
    if not can_run([*prefix, "true"]):
        pytest.skip("cannot mount XFS")
    source = fleet.add_chain(rate_mbps=1000)
    source.command_prefix, source.socket_path = prefix, fleet.directory / "api.sock"
    source.settings |= {"state_directory": volume / "state", "api": {"socket": source.socket_path}}
    source.start()
    path = Path(f"/proc/{source.process.pid}/root{volume}/scene")
    contents = write_input(path, 10_000_000)
    used_bytes = shutil.disk_usage(path).used
    [transfer] = source.send_files(path)
    assert shutil.disk_usage(path).used < used_bytes + 1_000_000
    write_input(path)
    fleet.start_nodes()
    source.run_client("status", "--wait", transfer["file_id"])
    assert fleet.get_release_path(transfer).read_bytes() == contents


def test_a_deadline_may_be_a_time_with_any_zone(fleet):
    source = fleet.add_node("source", "satellite")
    source.start()
    [transfer] = source.send_files("--deadline", "2020-03-01T14:00:00+02:00", "-", input="x")
    assert transfer["deadline"] == "2020-03-01T12:00:00.000000Z"
    for text, cause in ("2020-03-01T12:00:00", "with a zone"), ("2200-01-01T00:00:00Z", "365 days"), ("nan", "seconds"):
        result = source.run_client("send", "-t", TENANT, "--deadline", text, "-", input="x", exit_code=2)
        assert "--deadline" in result.stderr and cause in result.stderr


def test_urgent_watch_gets_the_space_that_a_discard_frees(fleet):
    watches = [{"directory": fleet.directory / name, "priority": name} for name in ("bulk", "urgent")]
    for watch in watches:
        watch["directory"].mkdir()
        watch.update(tenant=TENANT, move=True, settle_s=0.1)
    source = fleet.add_node("source", "satellite", spool_bytes=2_500_000, watch=watches)
    source.start()
    for file_id in "kept", "discarded":
        [transfer] = source.send_files("--deadline", "60", "--file-id", file_id, "-", input="x" * 1_000_000)
        assert transfer["deadline"] > transfer["accepted_time"]
    write_input(fleet.directory / "urgent/alert", 1_000_000)
    wait_until(lambda: source.read_log_events("watch_delayed"))
    for index in range(30):
        write_input(fleet.directory / f"bulk/{index}", 300_000)
    wait_until(lambda: "priority urgent is waiting" in source.run_client("status").stdout)
    assert "cancelling" in source.run_client("cancel", "--discard", "discarded").stdout
    wait_until(lambda: not os.listdir(fleet.directory / "urgent"))
    assert len(os.listdir(fleet.directory / "bulk")) == 30
