"""Delivery removes a file only after a durable copy, and shows a tenant each file completely and once."""

import os
import signal
import subprocess

import pytest
import test_tenant_delivery
from catalog_access import run_sql
from local_fleet import BINARY, TENANT, TIMEOUT_S, run_crossflow
from minio_server import BUCKET
from test_tenant_delivery import ProxyHandler, read_tree

site, webhook, proxy = test_tenant_delivery.site, test_tenant_delivery.webhook, test_tenant_delivery.proxy
DELIVER_COMMAND = [BINARY, "releases", "deliver", "--store", "store", "--tenant", TENANT, "--to", "inbox"]


def list_stored_ids(site):
    return sorted(os.listdir(site.directory / "store" / TENANT))


def read_delivery(site, file_id, column="state"):
    [value] = run_sql(site.fleet, f"SELECT {column} FROM deliveries WHERE file_id = '{file_id}'") or [None]
    return value


def trace_delivery(site, *strace_options):
    command = ["strace", "-f", "-y", *strace_options, *DELIVER_COMMAND]
    return subprocess.run(command, cwd=site.directory, capture_output=True, text=True, timeout=TIMEOUT_S).stderr


def interrupt_copy(site, file_id):
    """Releases a file, and lets a signal end its delivery after half of the copy."""
    site.send_file(file_id, content="x" * 20_000_000)  # The limit applies to the catalog too.
    result = subprocess.run(["prlimit", "--fsize=10000000", "--core=0", *DELIVER_COMMAND], cwd=site.directory,
                            capture_output=True)
    assert result.returncode == -signal.SIGXFSZ


def test_announced_file_stays_if_the_store_gets_another_path(site, webhook, monkeypatch):
    monkeypatch.setenv("no_proxy", "*")
    site.send_file("scene")
    run_crossflow("releases", "deliver", "--store", site.directory / "store", "--tenant", TENANT, *webhook.options,
                  cwd=site.directory)
    site.run_releases("deliver", "--to", "inbox", "--remove-after", "0s")
    assert list_stored_ids(site) == ["scene"]


def test_copy_of_a_killed_process_is_synced_before_it_is_recorded(site):
    site.send_file("scene", "orbit/scene")
    trace_delivery(site, "-P", site.inbox / "orbit", "-e", "trace=fsync", "-e", "inject=fsync:signal=KILL")
    assert read_tree(site.inbox) == {"orbit/scene": "scene"}
    trace = trace_delivery(site, "-P", site.inbox / "orbit", "-e", "trace=fsync", "-e", "inject=fsync:error=EIO")
    assert "INJECTED" in trace and read_delivery(site, "scene") == "staged"
    assert site.run_releases("deliver", "--to", "inbox") == ["scene"]


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
@pytest.mark.parametrize("sandbox_command", ["true", "mount --bind inbox inbox"])
def test_nothing_is_copied_below_an_unmounted_mount_point(site, sandbox_command):
    def run_delivery(mount_command):
        prefix = "unshare", "--mount", "sh", "-ec", f'{mount_command}; {sandbox_command}; exec "$@"', "sh"
        return subprocess.run([*prefix, *DELIVER_COMMAND, "--remove-after", "0s"], cwd=site.directory).returncode

    (site.directory / "volume").mkdir()
    site.send_file("first")
    assert run_delivery("mount --bind volume inbox") == 0
    site.send_file("second")
    assert run_delivery("true") == 1
    assert list_stored_ids(site) == ["second"] and os.listdir(site.inbox) == []
    assert run_delivery("mount --bind volume inbox") == 0
    assert sorted(os.listdir(site.directory / "volume")) == ["first", "second"]
    site.send_file("third")
    assert site.run_releases("deliver", "--to", "inbox", "--forget-mounts") == ["third"]


def test_incomplete_copy_is_not_visible(site):
    interrupt_copy(site, "scene")
    assert [path.name for path in site.inbox.rglob("*")] == [".partial-staging.d"]
    site.run_releases("deliver", "--to", "inbox")
    assert os.listdir(site.inbox) == ["scene"]


def test_copy_is_written_with_a_call_that_the_hang_monitor_reports(site):
    site.send_file("scene")
    calls = [line for line in trace_delivery(site, "-e", "trace=/write").splitlines() if f"<{site.inbox}/" in line]
    assert calls and all("pwrite64(" in line for line in calls)


def test_copy_whose_directory_name_is_taken_arrives_by_id(site):
    site.send_file("scene", "logs/day")
    trace_delivery(site, "-e", "trace=renameat2", "-e", "inject=renameat2:signal=KILL")
    assert read_delivery(site, "scene", "path") == "logs/day"
    (site.inbox / "logs").rmdir()
    (site.inbox / "logs").write_text("other")
    site.run_releases("deliver", "--to", "inbox")
    assert read_tree(site.inbox) == {"logs": "other", "by-id/scene/logs/day": "scene"}


def test_reply_that_ends_inside_its_header_is_repeated(site, proxy):
    truncated_paths = set()

    class TruncatingHandler(ProxyHandler):
        def do_HEAD(self):
            if self.path in truncated_paths:
                return super().do_HEAD()
            truncated_paths.add(self.path)
            self.wfile.write(b"HTTP/1.1 200 OK\r\nAccept-Ranges: bytes\r\n")
            self.close_connection = True

    proxy.RequestHandlerClass = TruncatingHandler
    site.send_file("scene")
    [record] = site.read_json("releases", "deliver", "--to", f"s3://{BUCKET}")
    assert record["location"] == f"s3://{BUCKET}/scene"


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_copy_that_root_stages_belongs_to_the_owner_of_the_store(site):
    site.send_file("scene")
    os.chown(site.directory / "store/.crossflow", 23003, -1)
    trace_delivery(site, "-e", "trace=renameat2", "-e", "inject=renameat2:signal=KILL")
    assert [path.stat().st_uid for path in site.inbox.rglob("*")] == [23003, 23003]
