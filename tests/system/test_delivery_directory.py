"""Root, the service and the tenant use one destination directory as different users."""

import os
import shutil
import signal
import subprocess
from contextlib import contextmanager, suppress
from pathlib import Path
from tempfile import TemporaryDirectory

import pytest
import test_tenant_delivery
from catalog_access import find_sqlite_path
from local_fleet import TENANT, LocalFleet, wait_until
from minio_server import BUCKET
from test_delivery_progress import start_traced_command
from test_delivery_safety import DELIVER_COMMAND, interrupt_copy, read_delivery, trace_delivery
from test_store_access import OTHER_TENANT, USER_ID, deliver_files, grant_access
from test_tenant_delivery import read_tree
from unix_users import SERVICE_ID, get_user_prefix, needs_mounts, needs_other_users

site, proxy = test_tenant_delivery.site, test_tenant_delivery.proxy


def deliver_as_service(site):
    site.directory.chmod(0o755)
    catalog_path = find_sqlite_path(site.fleet)
    catalog_paths = catalog_path.parent.glob(catalog_path.name + "*") if catalog_path else []
    subprocess.run(["chown", "-R", str(SERVICE_ID), site.directory / "store", *catalog_paths], check=True)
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


@pytest.mark.parametrize("name", ["12:00.tif", "12:00/scene.tif"])
def test_name_that_the_volume_refuses_gets_a_fallback(site, name):
    site.send_file("scene", name)
    if "/" in name:
        trace_delivery(site, "-P", site.inbox, "-e", "inject=mkdirat:error=EINVAL:when=2")
    else:
        options = [option for descriptor in range(64) for option in ("-P", f"/proc/self/fd/{descriptor}/{name}")]
        trace_delivery(site, *options, "-e", "inject=renameat2,/^link:error=EINVAL")
    assert [(path[:6], text) for path, text in read_tree(site.inbox).items()] == [("scene.", "scene")]


def test_directory_whose_path_is_not_utf8_is_refused(site):
    site.send_file("scene")
    site.run_releases("deliver", "--to", os.fsdecode(b"inbox/\xff"), exit_code=2)


@needs_mounts
@pytest.mark.parametrize("size_bytes", [6, 9_000_000])
@pytest.mark.parametrize("call", ["mkdir", "fdatasync", "renameat2"])
def test_grant_covers_a_file_that_is_being_published(site, call, size_bytes):
    """Delays of `call` let the test pause the ground node before it has created, synced or renamed the file."""
    site.directory.chmod(0o755)
    site.send_file("earlier")
    store, trace_path = site.directory / "store", site.directory / "trace"
    site.ground.stop()
    site.ground.command_prefix = ["strace", "-Dfqqo", trace_path, "-e", f"trace=/^{call}",
                                  "-e", f"inject=/^{call}:delay_enter=300ms"]
    site.ground.start()
    site.source.send_files("--file-id", "scene", "--name", "pass/image", "-", input="x" * size_bytes)
    wait_until(lambda: any(store.glob(f".crossflow/publishing/{TENANT}/*/pass")), interval_s=0.005)
    site.ground.process.send_signal(signal.SIGSTOP)
    assert not (store / TENANT / "scene").exists()
    _, group_id = grant_access(site, store)
    site.ground.process.send_signal(signal.SIGCONT)
    site.source.run_client("status", "--wait", "scene")
    command = [*get_user_prefix(USER_ID, group_id), "sh", "-c", "cat scene/pass/image && rm -r scene"]
    assert subprocess.run(command, cwd=store / TENANT, stdout=subprocess.DEVNULL).returncode == 0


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
    head_path = fleet.store_directory / ".crossflow/log" / TENANT / "head"
    wait_until(head_path.exists)
    for path in f"{TENANT}/old/pass/image", f"{TENANT}/new/pass/image", head_path:
        arguments = "cat", fleet.store_directory / path
        commands = [[*get_user_prefix(USER_ID, gid), *arguments] for gid in (stale_id, group_id)]
        assert [subprocess.run(command, capture_output=True).returncode for command in commands] == [1, 0], path


@contextmanager
def pause_delivery(site, strace_options, command=DELIVER_COMMAND):
    """Yields a process that `strace_options` have stopped."""
    trace_path = site.directory / "trace"
    with start_traced_command(site, ["-o", trace_path, *strace_options], command) as process:
        try:
            wait_until(lambda: trace_path.exists() and "stopped by SIGSTOP" in trace_path.read_text())
            yield process
        finally:
            process.kill()


def pause_after_reading_the_row(site, command=DELIVER_COMMAND):
    options = ["-P", site.directory / "store" / TENANT, "-e", "inject=openat:signal=STOP:when=1"]
    return pause_delivery(site, options, command)


def finish_process(process):
    wait_until(lambda: process.send_signal(signal.SIGCONT) or process.poll() is not None)


def test_copy_that_is_staged_after_its_delivery_is_removed_by_the_next_run(site):
    site.send_file("scene")
    options = ["-P", site.inbox / ".partial-staging.d", "-e", "inject=/faccessat:signal=STOP:when=1",
               "-e", "inject=fsync:signal=KILL"]
    with pause_delivery(site, options) as process:
        (site.inbox / ".partial-staging.d/other").write_text("other")
        assert site.run_releases("deliver", "--to", "inbox") == ["scene"]
        finish_process(process)
    assert len(read_tree(site.inbox)) == 3
    site.run_releases("deliver", "--to", "inbox")
    assert read_tree(site.inbox) == {"scene": "scene", ".partial-staging.d/other": "other"}


def test_late_copy_with_a_directory_of_its_own_is_removed_by_the_next_run(site):
    site.send_file("scene")
    (site.inbox / ".partial-staging.d").touch()  # Like another user's directory, this is unusable.
    options = ["-P", site.inbox, "-e", "inject=mkdirat:signal=STOP:when=1", "-e", "inject=fsync:signal=KILL"]
    with pause_delivery(site, options) as process:
        site.run_releases("deliver", "--to", "inbox")
        finish_process(process)
    site.run_releases("deliver", "--to", "inbox")
    assert sorted(os.listdir(site.inbox)) == [".partial-staging.d", "scene"]


def test_concurrent_process_that_is_killed_leaves_no_upload(site, proxy):
    def has_upload():
        return "<Upload>" in proxy.minio.send_request(f"{BUCKET}?prefix=scene&uploads=")

    def kill_other_process(request):
        if "partNumber" in request.path and other_process.poll() is None:
            other_process.kill()
            return 503, "SlowDown"

    site.send_file("scene")
    command = [*DELIVER_COMMAND[:-1], f"s3://{BUCKET}"]
    with pause_after_reading_the_row(site, command) as process:
        proxy.select_error = kill_other_process
        other_process = subprocess.Popen(command, cwd=site.directory)
        assert other_process.wait() == -signal.SIGKILL
        assert has_upload()
        finish_process(process)
    assert "<Key>scene</Key>" in proxy.minio.send_request(f"{BUCKET}?list-type=2")
    assert not has_upload()


@pytest.mark.parametrize("replacement", ["directory", "late directory", "other volume"])
def test_destination_is_replaced_while_a_copy_is_staged(site, replacement):
    site.send_file("scene")
    options = ["-P", site.inbox / ".partial-staging.d", "-e", "inject=fsync:signal=STOP:when=1"]
    with pause_delivery(site, options, [*DELIVER_COMMAND, "--follow"]) as process, \
            TemporaryDirectory(dir="/dev/shm") as other_directory:
        batch_directory = site.inbox.rename(site.directory / "batch")
        if replacement == "late directory":
            wait_until(lambda: process.send_signal(signal.SIGCONT) or read_delivery(site, "scene", "queue") == "retry")
        if replacement == "other volume":
            site.inbox.symlink_to(other_directory)
        else:
            site.inbox.mkdir()
        wait_until(lambda: process.send_signal(signal.SIGCONT) or read_delivery(site, "scene") == "finished")
        assert read_tree(site.inbox) == {"scene": "scene"} and list(batch_directory.glob("*/*")) == []
        assert batch_directory not in [path.resolve() for path in Path(f"/proc/{process.pid}/fd").iterdir()]


def test_copy_is_published_on_the_new_mount_of_a_disconnected_volume(site):
    site.send_file("scene")
    old_path = site.directory / "old"
    options = ["-P", site.inbox / ".partial-staging.d", "-e", "inject=fsync:signal=STOP:when=1",
               "-P", old_path, "-e", "inject=fstatfs,openat:error=ENOTCONN"]
    with pause_delivery(site, options) as process:
        site.inbox.rename(old_path)
        site.inbox.mkdir()
        (old_path / ".partial-staging.d").rename(site.inbox / ".partial-staging.d")
        finish_process(process)
    assert read_tree(site.inbox) == {"scene": "scene"}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="another process may have published the absent copy")
def test_previous_destination_is_removed_with_a_staged_copy(site):
    site.send_file("scene")
    with pause_delivery(site, ["-e", "inject=flock:signal=STOP:when=1"]) as process:
        shutil.rmtree(site.inbox.rename(site.directory / "batch"))
        site.inbox.mkdir()
        finish_process(process)
    site.run_releases("deliver", "--to", "inbox")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a new process cannot find the previous directory")
def test_destination_is_replaced_after_an_interrupted_copy(site):
    site.send_file("scene")
    start_traced_command(site, ["-e", "inject=flock:signal=KILL"], DELIVER_COMMAND).wait()
    site.inbox.rename(site.directory / "batch")
    site.inbox.mkdir()
    site.run_releases("deliver", "--to", "inbox")


@needs_other_users
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the service can neither publish nor discard the copy")
def test_copy_that_is_staged_during_a_change_of_owner_needs_no_root(site):
    site.send_file("scene")
    start_traced_command(site, ["-e", "inject=flock:signal=KILL"], DELIVER_COMMAND).wait()
    subprocess.run(["chown", "-R", str(USER_ID), site.inbox], check=True)
    with suppress(subprocess.CalledProcessError):
        deliver_as_service(site)
    assert (site.inbox / "scene").exists()


def test_concurrent_process_that_is_killed_leaves_no_staged_copy(site):
    site.send_file("scene")
    with pause_after_reading_the_row(site) as process:
        kill_options = ["-P", site.inbox / ".partial-staging.d", "-e", "inject=fsync:signal=KILL"]
        start_traced_command(site, kill_options, DELIVER_COMMAND).wait()
        finish_process(process)
    site.run_releases("deliver", "--to", "inbox")
    assert read_tree(site.inbox) == {"scene": "scene"}
