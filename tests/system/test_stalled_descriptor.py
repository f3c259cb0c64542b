"""A client's file system that stops answering should not keep the node from stopping."""

import subprocess
import sys
from pathlib import Path

import pytest

from local_fleet import wait_until
from unix_users import needs_mounts


@needs_mounts
@pytest.mark.parametrize("operation", ["read", pytest.param("close", marks=pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="no signal ends the wait for a FUSE server's answer to a close")),
    pytest.param("overlay", marks=pytest.mark.xfail(
        strict=True, raises=AssertionError, reason="an overlayfs hides the type of its layers"))])
def test_node_stops_while_an_attached_file_does_not_answer(fleet, operation):
    source, mount_point = fleet.add_node("source", "satellite"), fleet.directory / "stalled"
    source.start()
    mount_point.mkdir()
    script = Path(__file__).with_name("stalled_fuse_client.py")
    command = ["unshare", "--mount", sys.executable, script, mount_point, source.socket_path, operation]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as client:
        try:
            if not client.stdout.readline():
                pytest.skip("cannot mount a FUSE file system")
            source.process.terminate()
            wait_until(lambda: source.process.poll() is not None, timeout_s=10)
        finally:
            client.kill()
