"""Cuts the power of a store's ext4 volume at each sync of `store migrate`. The catalog's volume keeps every write."""

import fcntl
import hashlib
import itertools
import os
import shutil
import sqlite3
import struct
import subprocess
import sys
from contextlib import closing

import pytest
from legacy_site import LegacySite, get_released_binary
from local_fleet import BINARY, TENANT, create_fleet
from test_migration_crashes import (
    check_fleet_after_migration,
    read_result,
    remove_catalog,
    run_killed_migration,
    write_work_in_progress,
)
from test_power_loss import EXT4_GOING_FLAGS_NOLOGFLUSH, EXT4_IOC_SHUTDOWN
from unix_users import needs_mounts

pytestmark = [needs_mounts, pytest.mark.skipif(not all(map(shutil.which, ["mkfs.ext4", "strace"])), reason="no tools")]


class StoreVolume:
    """A copy of its image keeps the inodes, so the store does not count as restored."""

    def __init__(self, mount_point):
        self.mount_point, self.image = mount_point, mount_point.with_suffix(".image")
        mount_point.mkdir(exist_ok=True)
        subprocess.run(["mkfs.ext4", "-q", "-b", "4096", self.image, "16M"], check=True, capture_output=True)
        self.mount_image()
        (mount_point / "lost+found").rmdir()

    def mount_image(self):
        # These options disable the writes that would hide a missing sync.
        subprocess.run(["mount", "-o", "commit=600,noauto_da_alloc", self.image, self.mount_point], check=True)

    def remount_image(self, contents=None):
        """Returns the image's contents, which it first replaces with `contents` if given."""
        subprocess.run(["umount", self.mount_point], check=True)
        contents = contents or self.image.read_bytes()
        self.image.unlink()  # The previous loop device may still be attached.
        self.image.write_bytes(contents)
        self.mount_image()
        return contents

    def cut_power(self):
        descriptor = os.open(self.mount_point, os.O_RDONLY | os.O_DIRECTORY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(descriptor)
        self.remount_image()


def check_records(site):
    """A rebuild of the catalog and the conversion of a cursor need these."""
    with closing(sqlite3.connect(site.fleet.get_catalog_path())) as database:
        [(entry_count,)] = database.execute("SELECT SUM(last_entry) FROM sessions")
    entry_paths = list(site.state_directory.glob("journal/*/[0-9]*"))
    assert len(entry_paths) == entry_count, "a record is lost"
    for path in *entry_paths, *(site.state_directory / f"log/{TENANT}/{name}" for name in ("migrated", "migrated.0")):
        contents = path.read_bytes()
        assert contents[:32] == hashlib.sha256(contents[32:]).digest(), "a record is lost"


def cut_power_at_each_call(system_call):
    """Needs its own mount namespace. With "none", no sync takes effect, and the power fails after the migration."""
    with create_fleet() as fleet:
        volume = StoreVolume(fleet.store_directory)
        try:
            site = LegacySite(fleet, "a541ae8")
            write_work_in_progress(site)
            snapshot = volume.remount_image()
            site.migrate_stores()
            expected = read_result(site)
            for number in itertools.count(1):
                remove_catalog(site)
                volume.remount_image(snapshot)
                if system_call == "none":
                    tracer = "strace", "-qq", "-o", os.devnull, "--inject=fsync,fdatasync:retval=0"
                    subprocess.run([*tracer, BINARY, *site.get_migration_arguments()], check=True)
                was_killed = system_call != "none" and run_killed_migration(site, system_call, number)
                volume.cut_power()
                site.migrate_stores()
                check_records(site)
                assert read_result(site) == expected, f"the result differs after {system_call} number {number}"
                if not was_killed:
                    break
            print(f"{number} power losses")
            assert number > 10
            check_fleet_after_migration(site)
        finally:
            for node in fleet.nodes.values():
                if node.process:
                    node.stop()
            subprocess.run(["umount", volume.mount_point])


def run_in_namespace(system_call):
    get_released_binary("a541ae8")
    command = "unshare", "--mount", sys.executable, __file__, system_call
    return subprocess.run(command, stderr=subprocess.PIPE, text=True)


@pytest.mark.parametrize("system_call", ["fsync", "fdatasync"])
def test_migration_survives_a_power_loss_at_each_sync(system_call):
    result = run_in_namespace(system_call)
    assert result.returncode == 0, result.stderr


def test_checker_notices_missing_syncs():
    assert "a record is lost" in run_in_namespace("none").stderr


if __name__ == "__main__":
    cut_power_at_each_call(sys.argv[1])
