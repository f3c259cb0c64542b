"""Delivery omits no file despite a damaged journal, a lost catalog, a restored store or a rejected event."""

import subprocess

import pytest
import test_tenant_delivery
from catalog_access import (
    adopt_store,
    back_up_catalog,
    back_up_store,
    remove_catalog,
    restore_catalog,
    restore_store,
    run_sql,
)
from local_fleet import wait_until
from test_delivery_progress import send_member
from test_delivery_safety import DELIVER_COMMAND, list_stored_ids
from test_tenant_delivery import read_tree

site, webhook = test_tenant_delivery.site, test_tenant_delivery.webhook
DELIVER_AND_REMOVE = "deliver", "--to", "inbox", "--remove-after", "0s"


@pytest.fixture(autouse=True)
def bypass_http_proxy(monkeypatch):
    monkeypatch.setenv("no_proxy", "*")


@pytest.mark.parametrize("fault", ["damaged entry", "lost entry", "restored catalog", "lost catalog"])
def test_no_command_omits_a_file_whose_first_record_is_lost(site, fault):
    site.send_file("first")
    assert site.run_releases("list", "--cursor", "cursor") == ["first"]
    assert site.run_releases(*DELIVER_AND_REMOVE) == ["first"]
    back_up_catalog(site.fleet)
    (site.directory / "batch").mkdir()
    for index in range(100):
        (site.directory / "batch" / str(index)).write_text(str(index))
    transfers = site.source.send_files("--wait", site.directory / "batch")
    expected_ids = {transfer["file_id"] for transfer in transfers}
    site.ground.stop()
    # The first entry opens the session. A store without the last one counts as restored, and refuses removals.
    [last_number] = map(int, run_sql(site.fleet, "SELECT last_entry FROM sessions"))
    [session_directory] = site.directory.glob("store/.crossflow/journal/*")
    entry_paths = [session_directory / str(number) for number in range(2, last_number)]
    assert entry_paths and all(path.exists() for path in entry_paths)
    if fault == "damaged entry":
        for path in entry_paths:
            path.write_text("damaged")
    elif fault == "lost entry":
        for path in entry_paths:
            path.unlink()
    elif fault == "restored catalog":
        restore_catalog(site.fleet)
        site.ground.start()
        site.source.send_files("--wait", "--file-id", "last", "--name", "last", "-", input="last")
        expected_ids.add("last")
    else:
        remove_catalog(site.fleet)
        adopt_store(site.fleet)
    repeated_ids = {"first"} if fault == "lost catalog" else set()
    assert site.read_json("releases", "backlog")[0]["file_count"] == len(expected_ids)
    assert site.read_json("usage")[0]["file_count"] == len(expected_ids) + 1
    assert set(site.run_releases("list", "--since", "1h")) == expected_ids | {"first"}
    assert sorted(site.run_releases("list", "--cursor", "cursor")) == sorted(expected_ids | repeated_ids)
    assert sorted(site.run_releases(*DELIVER_AND_REMOVE)) == sorted(expected_ids)
    assert site.run_releases(*DELIVER_AND_REMOVE) == [] and list_stored_ids(site) == []
    assert len(read_tree(site.inbox)) == len(expected_ids) + 1


def test_restored_store_repeats_no_delivery_and_keeps_the_retries(site):
    site.send_file("removed")
    site.run_releases(*DELIVER_AND_REMOVE)
    site.send_file("taken")
    site.run_releases("deliver", "--to", "inbox")
    (site.inbox / "taken").unlink()
    site.send_file("failed")
    site.run_releases("deliver", "--to", "missing", exit_code=1)
    site.ground.stop()
    back_up_store(site.fleet)
    site.ground.start()
    site.send_file("lost")
    site.run_releases("deliver", "--to", "inbox", "lost")
    site.ground.stop()
    restore_store(site.fleet)
    adopt_store(site.fleet)
    assert site.run_releases(*DELIVER_AND_REMOVE) == ["failed"]
    assert sorted(read_tree(site.inbox)) == ["failed", "lost", "removed"] and list_stored_ids(site) == []
    assert site.read_json("releases", "backlog")[0]["file_count"] == 0


def test_delivery_that_a_restore_has_lost_proves_no_copy_of_the_release_with_its_position(site):
    site.send_file("first")
    site.ground.stop()
    back_up_store(site.fleet)
    back_up_catalog(site.fleet)
    site.ground.start()
    site.send_file("lost", "scene")
    site.run_releases("deliver", "--to", "inbox")
    site.ground.stop()
    restore_catalog(site.fleet)
    restore_store(site.fleet)
    adopt_store(site.fleet)
    site.send_file("other", "scene")
    site.run_releases(*DELIVER_AND_REMOVE)
    assert read_tree(site.inbox) == {"first": "first", "scene": "lost", "by-id/other/scene": "other"}


def test_named_file_is_removed_although_the_retention_has_passed_it(site, webhook):
    arguments = "deliver", "--to", "inbox", "--remove-after", "0s"
    site.send_file("scene")
    site.run_releases("deliver", *webhook.options)
    for options in [], ["--again", "scene"], []:
        site.run_releases(*arguments, *options)
    assert list_stored_ids(site) == [] and read_tree(site.inbox) == {"scene": "scene"}


@pytest.mark.parametrize("options", [[], ["--follow"]])
def test_rejected_file_event_starves_no_product_event(site, webhook, options):
    site.send_file("rejected")
    for file_id in "red", "blue":
        send_member(site, file_id, "order")
    webhook.statuses["rejected"] = 502
    with subprocess.Popen([*DELIVER_COMMAND, *webhook.options, *options], cwd=site.directory) as process:
        try:
            wait_until(lambda: "product.completed" in [event["type"] for event in webhook.events], timeout_s=90)
        finally:
            process.kill()


def test_product_has_a_location_only_if_its_files_are_there(site, webhook):
    (site.inbox / "taken").write_text("other")
    for product_id in "free", "taken":
        for index in range(2):
            send_member(site, f"{product_id}-{index}", product_id)
    site.run_releases("deliver", "--to", "inbox", *webhook.options)
    products = [event["data"] for event in webhook.events if "product" in event["data"]]
    assert {data["product"]: data.get("location") for data in products} == {"free": f"{site.inbox}/free", "taken": None}


def test_equal_files_each_get_a_copy_after_a_restart(site):
    for file_id in "first", "second":
        site.send_file(file_id, "done", content="")
    site.run_releases("deliver", "--to", "inbox", "first")
    site.ground.stop()
    site.ground.start()
    site.send_file("later")
    site.run_releases("deliver", "--to", "inbox")
    assert sorted(read_tree(site.inbox)) == ["by-id/second/done", "done", "later"]
