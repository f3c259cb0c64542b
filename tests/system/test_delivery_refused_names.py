"""A file gets a fallback name wherever its destination would refuse or hide its own, and replaces no other."""

import fcntl
import os
import re
import subprocess
from pathlib import Path

import pytest
import test_tenant_delivery
from local_fleet import BINARY, TENANT, wait_until
from minio_server import BUCKET
from test_delivery_safety import trace_delivery
from test_tenant_delivery import read_tree

site, proxy = test_tenant_delivery.site, test_tenant_delivery.proxy


@pytest.mark.parametrize("injections", [
    pytest.param(["renameat2:error=EINVAL:when=1..2", "link:error=EPERM:when=1"], id="FAT"),
    pytest.param(["renameat2:error=EXDEV:when=1..2"], id="directory quota"),
    pytest.param(["access:error=EPERM"], id="immutable directory")])
def test_name_that_its_directory_refuses_gets_a_fallback(site, injections):
    site.send_file("scene", "pass/image")
    (site.inbox / "pass").mkdir()
    if len(injections) > 1:
        trace_delivery(site, "--inject=flock:signal=KILL")  # The publication then makes the first link.
    options = ["-P", site.inbox / "pass"] if injections[0].startswith("access") else []
    assert "INJECTED" in trace_delivery(site, *options, *(f"--inject={injection}" for injection in injections))
    [(path, content)] = read_tree(site.inbox).items()
    assert content == "scene" and path.startswith(("by-id/scene/", "scene."))


def test_parent_of_the_destination_is_revalidated(site):
    """Otherwise an NFS client can keep using a directory that the tenant has renamed on the server."""
    site.send_file("scene")
    trace = trace_delivery(site, "-e", "trace=statx")
    assert all(f'"{path}", AT_STATX_FORCE_SYNC' in trace for path in [*site.inbox.parents, site.inbox / ".."])


def test_delete_marker_hides_no_object(site, proxy, monkeypatch):
    monkeypatch.setenv("no_proxy", "*")
    monkeypatch.setenv("AWS_ENDPOINT_URL_S3", f"http://{proxy.minio.address}")
    configuration = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
    proxy.minio.send_request(f"{BUCKET}?versioning=", "--request", "PUT", "--data-binary", configuration)
    for file_id, name in ("first", "orbit"), ("second", "orbit"), ("third", "orbit/scene"):
        proxy.minio.send_request(f"{BUCKET}/orbit", "--request", "DELETE")
        site.send_file(file_id, name)
        site.run_releases("deliver", "--to", f"s3://{BUCKET}")
        keys = re.findall("<Key>(.*?)</Key>", proxy.minio.send_request(f"{BUCKET}?list-type=2"))
        assert keys == ["orbit" if name == "orbit" else "by-id/third/orbit/scene"]


def test_fetch_replaces_no_file_whose_id_differs_only_in_case(site):
    for file_id in "band-a", "band-A":
        site.send_file(file_id, "scene")
    directory = site.inbox / TENANT / "band-a"
    directory.mkdir(parents=True)
    for alias in "band-A", "BAND-a", "BAND-A":  # As on a case-insensitive volume.
        directory.with_name(alias).symlink_to(directory)
    arguments = "releases", "fetch", "--ca", "keys/ca.crt", "--output", "inbox"
    for _ in range(2):
        site.run_command(*arguments, "band-a")
    assert "differs only in case" in site.run_command(*arguments, "band-A", exit_code=6).stdout
    assert (directory / "scene").read_text() == "band-a"


def test_fetch_repairs_a_copy_beside_an_id_of_another_case_on_a_case_sensitive_volume(site):
    for file_id in "b1", "B1":
        site.send_file(file_id, "scene")
    arguments = "releases", "fetch", "--ca", "keys/ca.crt", "--output", "inbox"
    site.run_command(*arguments)
    paths = [site.inbox / TENANT / file_id / "scene" for file_id in ("b1", "B1")]
    for path in paths:
        path.write_text("damaged")
    site.run_command(*arguments)
    assert [path.read_text() for path in paths] == ["b1", "B1"]


def test_fetch_waits_for_another_that_writes_an_id_of_another_case(site):
    site.send_file("a", "scene")
    directory = site.inbox / TENANT / "a"
    directory.mkdir(parents=True)
    directory.with_name("A").symlink_to(directory)
    descriptor = os.open(directory, os.O_RDONLY)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    command = [BINARY, "releases", "fetch", "--store", "store", "--ca", "keys/ca.crt", "--output", "inbox"]
    with subprocess.Popen(command, cwd=site.directory) as process:
        try:
            wait_until(lambda: process.poll() is not None
                       or re.search(rf"-> FLOCK.* {process.pid} ", Path("/proc/locks").read_text()))
            (directory / "scene").write_text("other")
        finally:
            os.close(descriptor)
    assert process.returncode == 6 and (directory / "scene").read_text() == "other"
