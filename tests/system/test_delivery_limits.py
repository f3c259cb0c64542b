"""What a delivery does with a watch's marker and a volume without hard links."""

import hashlib
import os
import re
import time

import pytest
import test_tenant_delivery
from catalog_access import adopt_store, remove_catalog, run_sql
from local_fleet import TENANT, wait_until
from test_delivery_safety import list_stored_ids, trace_delivery
from test_tenant_delivery import TenantFixture, read_tree

site = test_tenant_delivery.site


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
    wait_until(lambda: list(site.directory.glob(f"store/{TENANT}/*/scene.done")))
    wait_until(lambda: len(site.run_releases("list", "--since", "1h")) >= 2, interval_s=0.2)
    [path] = site.directory.glob(f"store/{TENANT}/*/scene")
    path.write_text("damage")
    site.run_releases("deliver", "--to", "inbox", exit_code=1)
    assert os.listdir(site.inbox) == []
    site.source.send_files("--wait", "--name", "scene.ok", "-", input="plain")
    site.run_releases("deliver", "--to", "inbox", exit_code=1)
    assert os.listdir(site.inbox) == ["scene.ok"]  # Only a marker waits.
    path.write_text("pixels")
    file_ids = site.run_releases("deliver", "--to", "inbox")
    assert len(file_ids) == 2 and file_ids[0] == path.parent.name and (site.inbox / "scene.done").exists()


def test_marker_follows_its_file_after_a_loss_of_the_catalog(fleet, monkeypatch):
    monkeypatch.setattr(fleet, "start_nodes", lambda: None)
    site = TenantFixture(fleet)
    directory, second_store = fleet.directory / "watched", fleet.directory / "store-2"
    directory.mkdir()
    second_store.mkdir()
    site.source.settings["watch"] = [{"directory": directory, "tenant": TENANT, "completion": "checksum"}]
    site.ground.settings["store"]["locations"].append(second_store)
    type(fleet).start_nodes(fleet)

    def find_release(name):
        return next(site.directory.glob(f"store*/{TENANT}/*/{name}"), None)

    # A rebuild imports one store after the other, so one of these two orders puts a marker first.
    paths, store_pairs = [], set()
    while not store_pairs >= {("store", "store-2"), ("store-2", "store")}:
        assert len(paths) < 100, store_pairs
        if len(paths) > 20:
            time.sleep(1)  # After one slow write, new files avoid a store for StoreSelector::kLatencyLifetime (20 s).
        name = f"scene-{len(paths)}"
        (directory / name).write_text("pixels")
        (directory / f"{name}.sha256").write_text(f"{hashlib.sha256(b'pixels').hexdigest()}  {name}\n")
        wait_until(lambda name=name: find_release(f"{name}.sha256"))
        paths.append(find_release(name))
        store_pairs.add((paths[-1].parents[2].name, find_release(f"{name}.sha256").parents[2].name))
    wait_until(lambda: not run_sql(fleet, "SELECT 1 FROM sessions WHERE settled_entry < last_entry"), interval_s=0.2)
    site.ground.stop()
    remove_catalog(fleet)
    adopt_store(fleet)
    for path in paths:
        path.write_text("damage")
    site.run_releases("deliver", "--to", "inbox", exit_code=1)
    assert os.listdir(site.inbox) == []
    for path in paths:
        path.write_text("pixels")
    assert len(site.run_releases("deliver", "--to", "inbox")) == 2 * len(paths)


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
