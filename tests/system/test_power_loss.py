"""Confirmed files survive a power loss of a real ext4 volume: a shutdown that writes neither data nor the journal."""

import fcntl
import os
import re
import shutil
import signal
import struct
import subprocess
from pathlib import Path

import pytest

from local_fleet import LocalFleet, Node, wait_until
from unix_users import can_run

EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2

pytestmark = pytest.mark.skipif(not shutil.which("mkfs.ext4"), reason="needs e2fsprogs")


class Volume:
    """An ext4 image that is mounted only in the namespace of one node, and only while that node runs."""

    def __init__(self, node: Node, mount_point: Path, dirty_kib: int = 0) -> None:
        self.node, self.mount_point, self.image = node, mount_point, mount_point.with_suffix(".image")
        mount_point.mkdir(exist_ok=True)
        subprocess.run(["mkfs.ext4", "-q", "-b", "4096", self.image, "256M"], check=True, capture_output=True)
        # The machine's unwritten data decides whether a store syncs its volume or each file.
        memory_path = mount_point.with_suffix(".meminfo")
        memory_path.write_text(re.sub(r"(?m)^(Dirty|Writeback):.*", rf"\1: {dirty_kib} kB",
                                      Path("/proc/meminfo").read_text()))
        # A periodic commit of the journal would hide a missing sync.
        script = 'mount -o commit=600 "$0" "$1"; rm -rf "$1/lost+found"; mount --bind "$2" /proc/meminfo; '
        script += 'shift 2; exec "$@"'
        node.command_prefix = ["unshare", "--mount", "sh", "-ec", script]
        node.command_prefix += map(str, [self.image, mount_point, memory_path])
        if not can_run([*node.command_prefix, "true"]):
            pytest.skip("cannot mount ext4")
        self.wait_until_detached()

    def wait_until_detached(self) -> None:
        wait_until(lambda: not subprocess.check_output(["losetup", "--associated", self.image]))

    def resolve_path(self, path: Path) -> Path:
        assert self.node.process
        return Path(f"/proc/{self.node.process.pid}/root{path}")

    def cut_power(self) -> None:
        descriptor = os.open(self.resolve_path(self.mount_point), os.O_RDONLY | os.O_DIRECTORY)
        try:
            assert os.fstat(descriptor).st_dev != self.mount_point.stat().st_dev, "the image is not mounted"
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        finally:
            os.close(descriptor)
        self.node.stop(signal.SIGKILL)
        self.wait_until_detached()


def write_files(directory: Path, file_count: int, size_bytes: int) -> list[Path]:
    paths = [directory / f"scene-{index}" for index in range(file_count)]
    for path in paths:
        path.write_bytes(os.urandom(size_bytes))
    return paths


@pytest.mark.parametrize("file_count, size_bytes", [(1, 1000), (200, 1000), (1, 3_000_000)])
def test_spool_keeps_accepted_files(fleet: LocalFleet, file_count: int, size_bytes: int) -> None:
    source = fleet.add_chain()
    volume = Volume(source, fleet.directory / "volume")
    source.socket_path = fleet.directory / "api.sock"
    source.settings |= {"state_directory": volume.mount_point / "state", "api": {"socket": source.socket_path}}
    source.start()
    transfers = source.send_files(*write_files(fleet.directory, file_count, size_bytes))
    volume.cut_power()

    fleet.start_nodes()
    assert len(transfers) == file_count
    source.run_client("status", "--wait", *(transfer["file_id"] for transfer in transfers))
    for transfer in transfers:
        assert fleet.get_release_path(transfer).read_bytes() == (fleet.directory / transfer["name"]).read_bytes()


# A backlog of small files arrives in batches, which share one sync of the volume.
@pytest.mark.parametrize("file_count, size_bytes, dirty_kib",
                         [(1, 1000, 0), (500, 1000, 0), (500, 1000, 10**6), (1, 3_000_000, 0)])
def test_store_keeps_acknowledged_files(fleet: LocalFleet, file_count: int, size_bytes: int, dirty_kib: int) -> None:
    source, ground = fleet.add_chain(), fleet.nodes["ground"]
    volume = Volume(ground, fleet.store_directory, dirty_kib)
    source.start()
    transfers = source.send_files(*write_files(fleet.directory, file_count, size_bytes))
    fleet.start_nodes()
    wait_until(lambda: source.get_report()["sender"]["open_transfers"] == 0, interval_s=0.002)
    volume.cut_power()

    assert len(transfers) == file_count
    source.run_client("status", "--wait", *(transfer["file_id"] for transfer in transfers))
    ground.start()
    for transfer in transfers:
        path = volume.resolve_path(fleet.get_release_path(transfer))
        assert path.read_bytes() == (fleet.directory / transfer["name"]).read_bytes()
