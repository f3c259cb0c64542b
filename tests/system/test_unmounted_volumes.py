"""A service stops using a volume that the host unmounts, although a path of ReadWritePaths= keeps it mounted there."""

import os
import shutil
import subprocess
from contextlib import contextmanager, suppress

import pytest
import test_tenant_delivery
from local_fleet import TENANT, TIMEOUT_S, wait_until
from test_delivery_safety import DELIVER_COMMAND, list_stored_ids
from test_store_identity import send_file, wait_for_receipt
from unix_users import get_unit_environment, needs_mounts, restart_after_exit

site = test_tenant_delivery.site
pytestmark = needs_mounts
keeps_master = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the service's mount keeps its master")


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

    def get_service_prefix(self, writable_path):
        """Creates the mounts in the order of systemd: slaves of the host, the bind mount, and new peer groups."""
        script = f'mount --rbind {writable_path} {writable_path}; mount --make-rshared /; exec "$@"'
        return [*self.prefix, "unshare", "--mount", "--propagation", "slave", "sh", "-ec", script, "sh"]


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


@contextmanager
def follow_to_volume(site, host, environment):
    """Yields the service once it has delivered a file."""
    (site.directory / "disk/incoming").mkdir()
    command = [*host.get_service_prefix("srv/volume/incoming"), *DELIVER_COMMAND[:-1],
               site.directory / "srv/volume/incoming", "--follow", "--remove-after", "0s"]
    with (site.directory / "deliver.log").open("w") as log:
        process = subprocess.Popen(command, stderr=log, env=os.environ | environment)
    try:
        site.send_file("first")
        wait_until(lambda: list_stored_ids(site) == [])
        yield process
    finally:
        process.kill()
        process.wait()


@pytest.mark.parametrize("has_second_mount", [False, pytest.param(True, marks=keeps_master)])
def test_running_delivery_copies_nothing_after_an_unmount(site, has_second_mount):
    with start_host(site.directory, has_second_mount) as host, follow_to_volume(site, host, {}):
        host.unmount_volume()
        site.send_file("second")
        copy_path = site.directory / "disk/incoming/second"
        wait_until(lambda: copy_path.exists() or "cannot deliver" in (site.directory / "deliver.log").read_text())
        assert not copy_path.exists() and list_stored_ids(site) == ["second"]


def test_delivery_service_exits_after_an_unmount(site):
    environment = get_unit_environment("CROSSFLOW_RESTARTS_ON_EXIT", "crossflow-deliver@.service")
    with start_host(site.directory) as host, follow_to_volume(site, host, environment) as process:
        host.unmount_volume()
        wait_until(lambda: process.poll() is not None)


def test_follower_without_the_packaged_unit_exits_with_an_error_after_a_remount(site):
    with start_host(site.directory) as host:
        with follow_to_volume(site, host, {}) as process:
            host.unmount_volume()
            host.mount_volume("disk")
            site.send_file("second")
            wait_until(lambda: process.poll() is not None)
            assert process.returncode == 1
        assert "error: the host has unmounted" in (site.directory / "deliver.log").read_text()
        command = [*host.get_service_prefix("srv/volume/incoming"), *DELIVER_COMMAND[:-1],
                   site.directory / "srv/volume/incoming"]
        subprocess.run(command, check=True, timeout=TIMEOUT_S)
        assert (site.directory / "disk/incoming/second").exists()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the node restarts for each detached mount")
def test_node_keeps_running_after_the_unmount_of_an_unused_volume(fleet):
    fleet.add_chain()
    node = fleet.nodes["source"]
    with start_host(fleet.directory) as host:
        (fleet.directory / "disk/unused").mkdir()
        node.command_prefix = host.get_service_prefix("srv/volume/unused")
        node.environment = get_unit_environment("CROSSFLOW_RESTARTS_ON_EXIT")
        node.start()
        host.unmount_volume()
        with suppress(subprocess.TimeoutExpired):
            node.process.wait(timeout=10)
        assert node.process.poll() is None


@pytest.mark.parametrize("has_second_mount", [False, pytest.param(True, marks=keeps_master)])
def test_ground_node_follows_its_store_to_another_volume(fleet, has_second_mount):
    fleet.add_chain()
    ground = fleet.nodes["ground"]
    with start_host(fleet.directory, has_second_mount) as host:
        (fleet.directory / "disk/store").mkdir()
        ground.settings["store"] = {"locations": [fleet.directory / "srv/volume/store"]}
        ground.command_prefix = host.get_service_prefix("srv/volume/store")
        ground.environment = get_unit_environment("CROSSFLOW_RESTARTS_ON_EXIT")
        ground.start()
        wait_until((fleet.directory / "disk/store/.crossflow/identity/current").exists)
        shutil.copytree(fleet.directory / "disk", fleet.directory / "next", ignore=shutil.ignore_patterns("temporary"))
        host.unmount_volume()
        host.mount_volume("next")
        wait_until(lambda: ground.process.poll() is not None, timeout_s=5 if has_second_mount else TIMEOUT_S)
        restart_after_exit(ground)
        fleet.start_nodes()
        send_file(fleet, "scene")
        wait_for_receipt(fleet, "scene")
        assert (fleet.directory / "next/store" / TENANT / "scene").exists()
