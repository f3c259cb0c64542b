"""The lifetime of the request that `spool adopt` leaves for a stopped node."""

import subprocess
from pathlib import Path

import pytest

from local_fleet import BINARY, TENANT, run_crossflow, wait_until
from unix_users import needs_other_users, use_service_account


def submit_file(node):
    return node.send_request("POST", f"/v1/transfers?tenant={TENANT}", b"new").status


def simulate_reboot(*paths):
    """Moves the times in `paths` to earlier boots."""
    for index, path in enumerate(paths):
        if path.exists():
            path.write_text(f"{10**17 - index} earlier-boot-{index}\n")


def unmount_volume(fleet, source):
    """Returns the state directory, and the path to which its volume has moved."""
    directory, volume = fleet.directory / "source", fleet.directory / "volume"
    source.start()
    source.stop()
    directory.rename(volume)
    directory.mkdir()
    return directory, volume


@pytest.mark.parametrize("history", [
    "one_boot", "reboots", "write_error", pytest.param("service_account", marks=needs_other_users),
])
def test_adoption_request_expires_once_the_volume_has_returned(fleet, history):
    source = fleet.add_chain()
    directory, volume = unmount_volume(fleet, source)
    mount_point = fleet.directory / "mount-point"
    if history == "service_account":
        use_service_account(fleet, has_capabilities=False)
    run_crossflow("spool", "adopt", "--config", source.configuration_path)
    directory.rename(mount_point)
    volume.rename(directory)
    start_path = fleet.directory / ".source.toml.binding.start"
    old_time, temporary_path = start_path.read_text(), Path(f"{start_path}.tmp")
    if history == "write_error":
        temporary_path.mkdir()
    source.start()
    assert submit_file(source) == 201
    if history == "write_error":
        wait_until(lambda: source.read_log_events("state_binding_failed"), timeout_s=30)
        temporary_path.rmdir()
        wait_until(lambda: start_path.read_text() != old_time)
    source.stop()
    directory.rename(volume)
    mount_point.rename(directory)
    if history == "reboots":
        simulate_reboot(directory / "spool/adoption-request", start_path)
    source.start()
    assert submit_file(source) == 503
    run_crossflow("spool", "adopt", "--config", source.configuration_path)
    source.stop()
    source.start()
    wait_until(lambda: submit_file(source) == 201)


def test_adoption_request_of_this_boot_follows_a_start_of_an_earlier_boot(fleet):
    source = fleet.add_chain()
    unmount_volume(fleet, source)
    simulate_reboot(fleet.directory / ".source.toml.binding.start")
    run_crossflow("spool", "adopt", "--config", source.configuration_path)
    source.start()
    assert submit_file(source) == 201


def test_full_volume_can_be_adopted(fleet):
    source = fleet.add_chain()
    unmount_volume(fleet, source)
    subprocess.run(["strace", "--output=/dev/null", "--inject=pwrite64,pwritev,pwritev2:error=ENOSPC",
                    BINARY, "spool", "adopt", "--config", source.configuration_path], check=True)
    source.start()
    assert submit_file(source) == 201
