"""Queries while the store's volume is frozen for a snapshot."""

import fcntl
import os
import shutil
import subprocess

import pytest
from local_fleet import TENANT, LocalFleet, wait_until
from test_store_identity import send_file
from test_unresolved_releases import remove_saved_reports
from unix_users import can_run

FIFREEZE = 0xC0045877
FITHAW = 0xC0045878


@pytest.mark.skipif(not shutil.which("mkfs.ext4"), reason="needs e2fsprogs")
@pytest.mark.parametrize("is_copy, is_truncated", [(False, False), (True, False), (True, True)])
def test_ground_status_writes_nothing_to_a_frozen_store(fleet: LocalFleet, is_copy: bool, is_truncated: bool) -> None:
    fleet.add_chain()
    image = fleet.directory / "image"
    subprocess.run(["mkfs.ext4", "-q", image, "100M"], check=True, capture_output=True)
    prefix = ["unshare", "--mount", "sh", "-ec", 'mount -o loop "$0" "$1"; shift; exec "$@"']
    prefix += [str(image), str(fleet.store_directory)]
    if not can_run([*prefix, "true"]):
        pytest.skip("cannot mount ext4")
    ground = fleet.nodes["ground"]
    ground.command_prefix = prefix
    fleet.start_nodes()
    send_file(fleet, "scene", "--wait")
    for node in fleet.nodes.values():
        node.stop()
    remove_saved_reports(fleet)
    script = 'cd "$0"; '
    script += "cp .crossflow/format copy; mv copy .crossflow/format" if is_copy else f"rm -r {TENANT}/scene"
    script += f"; truncate --size 1 {TENANT}/scene/*" if is_truncated else ""
    subprocess.run([*prefix, "sh", "-ec", script, fleet.store_directory], check=True)
    ground.start()
    wait_until(lambda: ground.send_request("GET", "/v1/stores").json["stores"][0].get("id"))
    assert ground.process
    store_path = f"/proc/{ground.process.pid}/root{fleet.store_directory}"
    descriptor = os.open(store_path, os.O_DIRECTORY)
    assert os.fstat(descriptor).st_dev != fleet.directory.stat().st_dev
    fcntl.ioctl(descriptor, FIFREEZE)
    try:
        result = ground.run_client("status", f"{TENANT}/scene", exit_code=5 if is_truncated else 0)
        assert ("acknowledged" in result.stdout) != is_truncated
    finally:
        fcntl.ioctl(descriptor, FITHAW)
        os.close(descriptor)
