"""Tenant delivery continues from the records of a released version."""

import os
import shutil
import subprocess

import pytest
from legacy_site import COMMITS, create_site, get_released_binary, read_tree
from local_fleet import TENANT, wait_until
from test_tenant_delivery import webhook  # noqa: F401


@pytest.fixture
def site(request):
    with create_site(getattr(request, "param", COMMITS[-1])) as created:
        yield created


def switch_release(site, commit):
    """Returns once that version has logged the releases of format 1."""
    site.stop_nodes()
    for node in site.fleet.nodes.values():
        node.binary = get_released_binary(commit)
    site.fleet.start_nodes()
    for store in site.stores:
        wait_until(lambda: any(name.startswith(".imported") for name in list_names(f"{store}/.crossflow/log-chains")))


def list_names(directory):
    return os.listdir(directory) if os.path.exists(directory) else []


@pytest.mark.parametrize("has_omission", [False, True], ids=["directly", "after_an_omission"])
def test_every_release_of_several_format_1_stores_is_delivered_and_billed(has_omission):
    with create_site("1402ec3", store_count=2) as site:
        file_count = 20
        for index in range(file_count):
            (site.directory / "inputs" / str(index)).write_text(str(index))
        paths = (site.directory / "inputs").iterdir()
        site.run_command("send", "--wait", "--socket", site.source.socket_path, "--tenant", TENANT, *paths)
        if has_omission:
            switch_release(site, "eda05ab")
            site.deliver_files()
        site.upgrade_nodes()
        site.deliver_files()
        assert (len(os.listdir(site.inbox)), site.read_json("usage")[0]["file_count"]) == (file_count, file_count)


@pytest.mark.parametrize("store_count", [1, 2])
def test_upgrade_delivers_no_excluded_release_of_format_1(store_count):
    with create_site("1402ec3", store_count=store_count) as site:
        site.release_files("excluded")
        switch_release(site, "eda05ab")
        site.deliver_files("--since", "0s")
        site.upgrade_nodes()
        assert site.deliver_files() == []


def test_format_1_release_that_is_published_after_its_log_entry_is_delivered():
    with create_site("1402ec3") as site:
        (site.fleet.store_directory / TENANT).touch()  # Prevents the publication.
        site.send_file("scene")
        wait_until((site.state_directory / "ledger" / TENANT / "scene.json").exists)
        site.stop_nodes()
        (site.fleet.store_directory / TENANT).unlink()
        shutil.rmtree(site.state_directory / "staging")
        site.upgrade_nodes()
        assert site.deliver_files() == []
        site.wait_for_fault(f"{TENANT}/scene", "publication")
        site.run_command("store", "resolve", "--as", "lost", f"{TENANT}/scene", "--socket", site.ground.socket_path)
        wait_until(lambda: site.get_state("scene") == "acknowledged")
        assert site.deliver_files() == os.listdir(site.inbox) == ["scene"]


@pytest.mark.skipif(not shutil.which("strace"), reason="install strace")
@pytest.mark.parametrize("site", COMMITS[1:], indirect=True)
def test_interrupted_deliveries_finish(site, webhook):  # noqa: F811
    site.release_files("finished")
    site.deliver_files(*webhook.options)
    site.release_files("published")
    webhook.statuses = {"published": 500}
    site.deliver_files(*webhook.options, exit_code=1)
    (site.inbox / "published").unlink()  # The tenant has taken it.
    site.release_files("staged")
    command = "releases", "deliver", "--tenant", TENANT, "--to", site.inbox, *site.get_store_options(), "staged"
    tracer = "strace", "-qqf", "-o", os.devnull, "--inject=renameat2:signal=KILL"
    subprocess.run([*tracer, site.released_binary, *command])
    assert (site.state_directory / f"deliveries/{TENANT}/staged.copy").exists() and not (site.inbox / "staged").exists()
    site.release_files("logged")
    site.upgrade_nodes()
    site.release_files("new")

    webhook.statuses = {}
    assert site.deliver_files(*webhook.options, "--remove-after", "0s") == ["logged", "new", "published", "staged"]
    assert read_tree(site.inbox) == {name: name.encode() for name in ["finished", "staged", "logged", "new"]}
    assert len({event["id"] for event in webhook.events}) == 5
    assert os.listdir(site.fleet.store_directory / TENANT) == []


def test_repetition_keeps_its_event_id_and_an_announcement_permits_no_removal(site, webhook):  # noqa: F811
    site.release_files("announced")
    site.read_json("releases", "deliver", "--tenant", TENANT, *webhook.options)
    site.release_files("repeated")
    site.deliver_files(*webhook.options)
    (site.inbox / "repeated").unlink()
    webhook.statuses = {"repeated": 400}
    site.deliver_files(*webhook.options, "--again", "repeated", exit_code=1)
    site.upgrade_nodes()
    webhook.statuses = {}
    assert site.deliver_files(*webhook.options, "--remove-after", "0s") == ["repeated"]
    first_id, *repeated_ids = (event["id"] for event in webhook.events if event["data"]["file_id"] == "repeated")
    assert len(set(repeated_ids)) == 1 and first_id not in repeated_ids
    assert os.listdir(site.fleet.store_directory / TENANT) == ["announced"]


@pytest.mark.parametrize("commit", COMMITS[1:])
def test_each_product_is_completed_once(commit):
    with create_site(commit) as site:

        def send_member(product, file_id):
            options = "--metadata", f"crossflow.product={product}", "--metadata", "crossflow.product_file_count=2"
            site.send_file(file_id, "--wait", *options)

        for product, file_id in ("early", "a"), ("early", "b"), ("late", "c"):
            send_member(product, file_id)
        site.deliver_files()
        site.upgrade_nodes()
        send_member("late", "d")
        assert site.deliver_files() == ["d", "late completed"]


def test_files_that_were_removed_after_their_delivery_are_not_delivered_again():
    with create_site("a541ae8") as site:
        site.release_files("removed")
        site.deliver_files("--remove-after", "0s")
        site.stop_nodes()
        shutil.rmtree(site.state_directory / "deliveries")  # This is the state after the retention period.
        site.upgrade_nodes()
        assert site.deliver_files() == []
