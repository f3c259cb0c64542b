"""The packaged services share the host's mounts, so they follow each mount and unmount without a restart."""

import shutil
import subprocess
from contextlib import contextmanager

import pytest
import test_tenant_delivery
from local_fleet import REPOSITORY, TENANT, TIMEOUT_S, wait_until
from test_delivery_safety import DELIVER_COMMAND, list_stored_ids
from test_store_identity import send_file, wait_for_receipt
from unix_users import needs_mounts
from watching import add_watching_source, wait_for_names, write_and_rename

site = test_tenant_delivery.site
# Any other setting needs a check against systemd.exec(5), because many imply a mount namespace.
SETTINGS_WITHOUT_MOUNTS = set("""
    AmbientCapabilities CapabilityBoundingSet DevicePolicy Environment EnvironmentFile ExecReload ExecStart Group
    KillMode LimitCORE LockPersonality MemoryDenyWriteExecute NoNewPrivileges ProtectClock ProtectHostname RemoveIPC
    Restart RestartSec RestrictAddressFamilies RestrictNamespaces RestrictRealtime RestrictSUIDSGID RuntimeDirectory
    RuntimeDirectoryMode RuntimeDirectoryPreserve StateDirectory StateDirectoryMode SystemCallArchitectures
    SystemCallErrorNumber SystemCallFilter Type UMask User WorkingDirectory""".split())


@pytest.mark.parametrize("unit_name", ["crossflow@.service", "crossflow-deliver@.service"])
def test_unit_is_confined_without_a_mount_namespace(unit_name):
    section = (REPOSITORY / "packaging" / unit_name).read_text().partition("[Service]")[2].partition("[Install]")[0]
    names = {line.partition("=")[0] for line in section.splitlines() if line and not line.startswith("#")}
    assert {"User", "CapabilityBoundingSet", "SystemCallFilter"} <= names <= SETTINGS_WITHOUT_MOUNTS


class HostNamespace:
    """A mount namespace with shared mounts, in which the directories below `directory` serve as volumes."""

    def __init__(self, directory, process_id):
        self.directory = directory
        self.prefix = ["nsenter", f"--target={process_id}", "--mount", f"--wdns={directory}"]

    def run_script(self, script):
        return subprocess.run([*self.prefix, "sh", "-ec", script], timeout=TIMEOUT_S).returncode

    def mount_volume(self, name):
        (self.directory / name).mkdir(exist_ok=True)
        assert self.run_script(f"mount --bind {name} srv/volume; mount --make-shared srv/volume") == 0

    def unmount_volume(self):
        wait_until(lambda: self.run_script("umount srv/volume") == 0)


@contextmanager
def start_host(directory, has_second_mount=False):
    for name in "srv", "other":
        (directory / name).mkdir()
    script = "mount -t tmpfs none srv; mount --make-shared srv; mkdir srv/volume; echo; exec cat"
    with subprocess.Popen(["unshare", "--mount", "sh", "-ec", script], cwd=directory, stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as process:
        process.stdout.readline()
        host = HostNamespace(directory, process.pid)
        host.mount_volume("disk")
        if has_second_mount:
            assert host.run_script("mount --bind srv/volume other") == 0
        yield host


@needs_mounts
@pytest.mark.parametrize("has_second_mount", [False, True])
def test_running_delivery_copies_nothing_between_an_unmount_and_a_mount(site, has_second_mount):
    with start_host(site.directory, has_second_mount) as host, (site.directory / "deliver.log").open("w") as log:
        (site.directory / "disk/incoming").mkdir()
        command = [*host.prefix, *DELIVER_COMMAND[:-1], site.directory / "srv/volume/incoming", "--follow"]
        with subprocess.Popen([*command, "--remove-after", "0s"], stderr=log) as process:
            try:
                site.send_file("first")
                wait_until(lambda: list_stored_ids(site) == [])
                host.unmount_volume()
                assert host.run_script("mkdir srv/volume/incoming") == 0
                site.send_file("second")
                copy_path = site.directory / "disk/incoming/second"
                wait_until(lambda: "cannot deliver" in (site.directory / "deliver.log").read_text())
                assert not copy_path.exists() and list_stored_ids(site) == ["second"]
                host.mount_volume("disk")
                wait_until(copy_path.exists)
            finally:
                process.kill()


@needs_mounts
def test_moving_watch_follows_its_directory_to_another_volume(fleet):
    source, _ = add_watching_source(fleet, completion="rename", move=True)
    source.settings["watch"][0]["directory"] = fleet.directory / "srv/volume/outgoing"
    with start_host(fleet.directory) as host:
        source.command_prefix = host.prefix
        source.start()
        for name in "disk", "next":
            (fleet.directory / name / "outgoing").mkdir(parents=True)
            if name == "next":
                host.unmount_volume()
                host.mount_volume(name)
            path = fleet.directory / name / "outgoing" / name
            write_and_rename(path, b"pixels")
            wait_until(lambda: not path.exists())
        assert wait_for_names(source, 2) == ["disk", "next"] and len(source.read_log_events("node_started")) == 1


@needs_mounts
@pytest.mark.parametrize("has_second_mount", [False, True])
def test_ground_node_follows_its_store_to_another_volume(fleet, has_second_mount):
    fleet.add_chain()
    ground = fleet.nodes["ground"]
    with start_host(fleet.directory, has_second_mount) as host:
        (fleet.directory / "disk/store").mkdir()
        ground.settings["store"] = {"locations": [fleet.directory / "srv/volume/store"]}
        ground.command_prefix = host.prefix
        ground.start()
        wait_until(lambda: ground.send_request("GET", "/v1/stores").json["stores"][0]["id"])
        shutil.copytree(fleet.directory / "disk", fleet.directory / "next", ignore=shutil.ignore_patterns("temporary"))
        host.unmount_volume()
        host.mount_volume("next")
        fleet.start_nodes()
        send_file(fleet, "scene")
        wait_for_receipt(fleet, "scene")
        assert (fleet.directory / "next/store" / TENANT / "scene").exists()
