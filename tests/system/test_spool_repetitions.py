"""Repeated submissions of a file that the spool still holds."""

import os
from contextlib import ExitStack

from local_fleet import TENANT

SUBMISSION_TARGET = f"/v1/transfers?tenant={TENANT}&file_id=scene"


def test_repeated_send_replaces_a_damaged_copy_and_keeps_its_pause(fleet):
    source = fleet.add_chain()
    source.settings["spool_bytes"] = 1_500_000  # Too small for both copies.
    source.start()
    original_path = fleet.directory / "scene.tif"
    original_path.write_bytes(os.urandom(1_000_000))
    source.send_files("--file-id", "scene", original_path)
    source.run_client("pause", "scene")
    [content_path] = fleet.directory.glob("source/spool/content/" + "?" * 16)
    content_path.write_bytes(bytes(1_000_000))

    [transfer] = source.send_files("--file-id", "scene", original_path)
    assert transfer["state"] == "paused"
    source.run_client("resume", "scene")
    fleet.start_nodes()
    source.run_client("status", "--wait", "scene")
    assert fleet.get_release_path(transfer).read_bytes() == original_path.read_bytes()


def test_concurrent_repetitions_count_against_the_memory_limit(fleet):
    source = fleet.add_chain()
    source.command_prefix = ["prlimit", f"--data={384 << 20}"]
    source.start()
    size = 4 << 20
    assert source.send_request("POST", SUBMISSION_TARGET, bytes(size)).status == 201
    header = f"POST {SUBMISSION_TARGET} HTTP/1.1\r\nContent-Length: {size}\r\nExpect: 100-continue\r\n\r\n"
    statuses = []
    with ExitStack() as connections:
        while len(statuses) < 70 and b"507" not in statuses:
            connection = connections.enter_context(source.connect())
            connection.sendall(header.encode())
            statuses.append(connection.recv(4096).split()[1])
    assert (statuses[0], statuses[-1]) == (b"100", b"507")
