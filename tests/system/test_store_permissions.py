"""Directory stores and destinations under the restrictions of a service, a container and a umask."""

import ctypes
import errno
import os
import shutil
import stat
import subprocess
import sys

import pytest
import test_tenant_delivery
from local_fleet import TENANT, wait_until
from test_store_identity import send_file
from unix_users import can_run, get_user_prefix, needs_other_users

site = test_tenant_delivery.site
TENANT_ID, OTHER_ID, STORE_GROUP_ID = 23011, 23012, 23013


def restrict_set_id_modes():
    """Loads the seccomp rules for chmod of systemd's RestrictSUIDSGID=yes."""
    allow, return_errno, masked_equal = 0x7FFF0000, 0x00050000, 7
    seccomp = ctypes.CDLL("libseccomp.so.2")
    seccomp.seccomp_init.restype = ctypes.c_void_p
    context = ctypes.c_void_p(seccomp.seccomp_init(allow))
    for name, mode_index in (b"chmod", 1), (b"fchmod", 1), (b"fchmodat", 2):
        for bit in stat.S_ISUID, stat.S_ISGID:
            comparison = (ctypes.c_uint32 * 6)(mode_index, masked_equal, bit, 0, bit, 0)
            number = seccomp.seccomp_syscall_resolve_name(name)
            seccomp.seccomp_rule_add_array(context, return_errno | errno.EPERM, number, 1, comparison)
    assert seccomp.seccomp_load(context) == 0


@pytest.mark.parametrize("size_bytes", [1000, 9_000_000])
def test_service_releases_into_a_store_with_the_set_group_id_bit(fleet, size_bytes):
    source = fleet.add_chain()
    prefix = [sys.executable, __file__]
    assert subprocess.run([*prefix, "chmod", "g+s", fleet.store_directory], capture_output=True).returncode != 0
    group_id = STORE_GROUP_ID if os.geteuid() == 0 else os.getegid()
    os.chown(fleet.store_directory, -1, group_id)
    fleet.store_directory.chmod(0o2770)
    fleet.nodes["ground"].command_prefix = prefix
    fleet.start_nodes()
    source.send_files("--wait", "--timeout", "40", "--file-id", "id", "--name", "a/b/c", "-", input="x" * size_bytes)
    release = fleet.store_directory / TENANT / "id"
    assert {path.stat().st_gid for path in [release, *release.rglob("*")]} == {group_id}


@pytest.mark.skipif(not shutil.which("mkfs.xfs"), reason="needs xfsprogs")
def test_node_in_a_user_namespace_releases_within_a_quota_project(fleet):
    fleet.add_chain()
    image = fleet.directory / "image"
    subprocess.run(["mkfs.xfs", "-q", "-d", f"file,name={image},size=300m"], check=True)
    prefix = ["unshare", "--mount", "sh", "-ec", 'mount "$0" "$1"; shift; exec "$@"', str(image)]
    prefix += [str(fleet.store_directory), "unshare", "--user", "--map-root-user"]
    if not can_run([*prefix, "true"]):
        pytest.skip("cannot mount XFS")
    ground = fleet.nodes["ground"]
    ground.command_prefix = prefix
    fleet.start_nodes()
    send_file(fleet, "first", "--wait")
    store_path = f"/proc/{ground.process.pid}/root{fleet.store_directory}"
    for name in TENANT, f".crossflow/publishing/{TENANT}":
        subprocess.run(["xfs_io", "-c", "chproj 7", "-c", "chattr +P", f"{store_path}/{name}"], check=True)
    send_file(fleet, "scene", "--wait", "--timeout", "40")
    assert os.listdir(f"{store_path}/{TENANT}/scene") == ["scene"]
    wait_until(lambda: not os.listdir(f"{store_path}/.crossflow/publishing/{TENANT}"))


@needs_other_users
@pytest.mark.parametrize("umask", [0o022, 0])
@pytest.mark.parametrize("name", ["scene", "orbit/scene"])
def test_only_the_owner_of_the_destination_reads_a_delivered_file(site, umask, name):
    for directory in site.directory, site.inbox:
        directory.chmod(0o755)
    os.chown(site.inbox, TENANT_ID, -1)
    site.send_file("id", name)
    site.run_releases("deliver", "--to", "inbox", umask=umask)
    assert {path.stat().st_mode & stat.S_IRWXO for path in site.inbox.rglob("*")} == {0}
    for user_id, expected in (TENANT_ID, b"id"), (OTHER_ID, b""):
        command = [*get_user_prefix(user_id), "cat", site.inbox / name]
        assert subprocess.run(command, capture_output=True).stdout == expected


if __name__ == "__main__":
    restrict_set_id_modes()
    os.execvp(sys.argv[1], sys.argv[1:])
