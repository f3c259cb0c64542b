"""Root, the service and the tenant use one destination directory as different users."""

import os
import signal
import subprocess

import pytest
import test_tenant_delivery
from local_fleet import TENANT, LocalFleet, wait_until
from test_delivery_progress import start_traced_command
from test_delivery_safety import DELIVER_COMMAND, get_record_path, interrupt_copy
from test_store_access import OTHER_TENANT, USER_ID, deliver_files, grant_access
from test_tenant_delivery import read_tree
from unix_users import SERVICE_ID, get_user_prefix, needs_mounts, needs_other_users

site = test_tenant_delivery.site


def deliver_as_service(site):
    site.directory.chmod(0o755)
    subprocess.run(["chown", "-R", str(SERVICE_ID), site.directory / "store"], check=True)
    os.chown(site.inbox, SERVICE_ID, -1)
    subprocess.run([*get_user_prefix(SERVICE_ID), *DELIVER_COMMAND], cwd=site.directory, check=True)


@needs_other_users
def test_service_can_use_the_directories_that_root_has_created(site):
    site.send_file("first", "scene")
    deliver_as_service(site)
    site.run_releases("deliver", "--to", "inbox", "--again", "first", umask=0o022)
    site.send_file("second", "scene")
    deliver_as_service(site)
    assert (site.inbox / "by-id/second/scene").read_text() == "second"


@needs_other_users
@pytest.mark.parametrize("mode", [0o755, 0o700])
def test_name_below_a_foreign_directory_gets_a_fallback(site, mode):
    for name in "orbit", ".partial-staging.d":
        (site.inbox / name).mkdir(mode)
    site.send_file("scene", "orbit/scene")
    deliver_as_service(site)
    assert read_tree(site.inbox) == {"by-id/scene/orbit/scene": "scene"}


@needs_other_users
@pytest.mark.parametrize("mode", [0o755, 0o700])
def test_staged_copy_of_another_user_blocks_no_delivery(site, mode):
    (site.inbox / ".partial-staging.d").mkdir(mode)
    (site.inbox / ".partial-staging.d/.partial-0").write_text("other")
    site.send_file("scene")
    deliver_as_service(site)
    assert sorted(os.listdir(site.inbox)) == [".partial-staging.d", "scene"]
    assert read_tree(site.inbox) == {".partial-staging.d/.partial-0": "other", "scene": "scene"}


@pytest.mark.parametrize("is_complete", [False, True])
def test_interrupted_copy_in_its_own_directory_is_finished_or_removed(site, is_complete):
    (site.inbox / ".partial-staging.d").symlink_to(".")
    if is_complete:
        site.send_file("scene")
        start_traced_command(site, ["-e", "inject=flock:signal=KILL"], DELIVER_COMMAND).wait()
    else:
        interrupt_copy(site, "scene")
    assert len(list(site.inbox.glob(".partial-*.d"))) == 2
    site.run_releases("deliver", "--to", "inbox")
    assert sorted(os.listdir(site.inbox)) == [".partial-staging.d", "scene"]
    assert not get_record_path(site, "scene.staging").exists()  # The purge would have to discard its copies.


@needs_other_users
def test_tenant_can_scan_but_not_take_a_staged_copy(site):
    def run_as_tenant(command):
        return subprocess.run([*get_user_prefix(USER_ID), "sh", "-c", command], cwd=site.inbox).returncode

    site.directory.chmod(0o755)
    os.chown(site.inbox, USER_ID, -1)
    site.send_file("scene")
    start_traced_command(site, ["-e", "inject=renameat2:signal=KILL"], DELIVER_COMMAND).wait()
    assert run_as_tenant("find . -type f ! -name '.*'") == 0
    assert run_as_tenant("mv .partial-*/.partial-* taken") != 0
    site.run_releases("deliver", "--to", "inbox")
    assert os.listdir(site.inbox) == ["scene"] and run_as_tenant("cat scene") == 0


def test_staged_copy_is_private_until_its_publication(site):
    site.send_file("scene")
    start_traced_command(site, ["-e", "inject=flock:signal=KILL"], DELIVER_COMMAND).wait()
    assert [path.stat().st_mode & 0o777 for path in site.inbox.glob(".partial-*/*")] == [0o600]


def test_parent_of_a_symbolic_link_is_that_of_its_target(site):
    (site.inbox / "nested").mkdir()
    (site.directory / "link").symlink_to("inbox/nested")
    site.send_file("scene")
    site.run_releases("deliver", "--to", "link/..")
    assert read_tree(site.inbox) == {"scene": "scene"}


def test_directory_whose_path_is_not_utf8_is_refused(site):
    site.send_file("scene")
    site.run_releases("deliver", "--to", os.fsdecode(b"inbox/\xff"), exit_code=2)


@needs_mounts
def test_grant_revokes_the_group_id_that_the_tenant_had_on_another_host(fleet: LocalFleet):
    fleet.add_chain().settings["tenants"].append({"name": OTHER_TENANT})
    fleet.start_nodes()
    fleet.directory.chmod(0o755)
    deliver_files(fleet, "old")
    _, stale_id = grant_access(fleet, fleet.store_directory)
    (fleet.directory / "etc/group").write_text(f"root:x:0:\nunrelated:x:{stale_id}:\n")
    _, group_id = grant_access(fleet, fleet.store_directory)
    deliver_files(fleet, "new")
    for path in f"{TENANT}/old/pass/image", f"{TENANT}/new/pass/image", f".crossflow/ledger/{TENANT}/new.json":
        arguments = "cat", fleet.store_directory / path
        commands = [[*get_user_prefix(USER_ID, gid), *arguments] for gid in (stale_id, group_id)]
        assert [subprocess.run(command).returncode for command in commands] == [1, 0], path


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one process overwrites the staging record of the other")
def test_concurrent_process_that_is_killed_leaves_no_staged_copy(site):
    site.send_file("scene")
    record_path = get_record_path(site, "scene.staging").relative_to(site.directory)
    trace_path = site.directory / "trace"
    stop_options = ["-o", trace_path, "-P", record_path, "-e", "inject=openat:signal=STOP:when=1"]
    with start_traced_command(site, stop_options, DELIVER_COMMAND) as process:
        try:
            wait_until(lambda: trace_path.exists() and "stopped by SIGSTOP" in trace_path.read_text())
            kill_options = ["-P", site.inbox / ".partial-staging.d", "-e", "inject=fsync:signal=KILL"]
            start_traced_command(site, kill_options, DELIVER_COMMAND).wait()
            wait_until(lambda: process.send_signal(signal.SIGCONT) or process.poll() is not None)
        finally:
            process.kill()
    site.run_releases("deliver", "--to", "inbox")
    assert not get_record_path(site, "scene.staging").exists()
    assert read_tree(site.inbox) == {"scene": "scene"}
