"""What a listing and a delivery do with an unreadable marker, a watch's marker and a volume without hard links."""

import json
import os
import re
import subprocess

import pytest
import test_tenant_delivery
from local_fleet import BINARY, TENANT, wait_until
from minio_server import BUCKET
from test_delivery_safety import list_stored_ids, trace_delivery
from test_tenant_delivery import TenantFixture, read_tree

site, proxy = test_tenant_delivery.site, test_tenant_delivery.proxy


@pytest.mark.parametrize("options", [[], ["--follow"]])
def test_cursor_passes_no_file_while_its_unresolved_marker_is_unavailable(fleet, request, monkeypatch, options):
    monkeypatch.setenv("no_proxy", "*")
    monkeypatch.setattr(fleet, "start_nodes", lambda: None)
    site, proxy = map(request.getfixturevalue, ["site", "proxy"])
    store = f"s3://{BUCKET}/store"
    site.ground.settings["store"] = {"locations": [store]}
    type(fleet).start_nodes(fleet)
    site.send_file("scene")
    site.ground.stop()
    proxy.select_error = lambda request: request.path.endswith(".unresolved") and (500, "InternalError")
    command = [BINARY, "releases", "list", "--store", store, "--json", "--cursor", site.directory / "cursor", *options]
    output_path, error_path = site.directory / "output", site.directory / "errors"
    with output_path.open("w") as output, error_path.open("w") as errors:
        with subprocess.Popen(command, stdout=output, stderr=errors) as process:
            try:
                wait_until(lambda: output_path.read_text() or "InternalError" in error_path.read_text())
                assert output_path.read_text() == ""
                proxy.select_error = lambda request: None
                if not options:
                    assert process.wait() == 4
                    subprocess.run(command, stdout=output, check=True)
                wait_until(lambda: output_path.read_text().endswith("\n"))
            finally:
                process.kill()
    assert json.loads(output_path.read_text())["file_id"] == "scene"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a release does not say that it is a marker")
def test_marker_of_a_watch_is_delivered_after_its_file(fleet, monkeypatch):
    monkeypatch.setattr(fleet, "start_nodes", lambda: None)
    site = TenantFixture(fleet)
    directory = fleet.directory / "watched"
    directory.mkdir()
    site.source.settings["watch"] = [{"directory": directory, "tenant": TENANT, "completion": "marker"}]
    type(fleet).start_nodes(fleet)
    (directory / "scene").write_text("pixels")
    wait_until(lambda: (directory / "scene.done").write_text("complete")
               and (directory / "scene.done").stat().st_ctime_ns > (directory / "scene").stat().st_ctime_ns)
    wait_until(lambda: len(site.run_releases("list", "--since", "1h")) >= 2, interval_s=0.2)
    [path] = site.directory.glob(f"store/{TENANT}/*/scene")
    path.write_text("damage")
    site.run_releases("deliver", "--to", "inbox", exit_code=1)
    assert os.listdir(site.inbox) == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a rename that can replace a file remains")
def test_volume_without_hard_links_and_exclusive_renames_gets_its_files(site):
    site.send_file("scene")
    trace_delivery(site, "--inject=flock:signal=KILL")  # The publication then makes the first link.
    # These are the errors of exFAT through FUSE.
    trace = trace_delivery(site, "--inject=renameat2:error=EINVAL", "--inject=link:error=EPERM:when=1")
    if not re.search(r"link\(.*\.linked.*INJECTED", trace):
        pytest.fail(trace)
    if list_stored_ids(site) != ["scene"]:
        pytest.fail("the store has lost the file")
    assert read_tree(site.inbox).get("scene") == "scene"
