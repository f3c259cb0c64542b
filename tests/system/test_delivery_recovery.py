"""Delivery omits no file despite a damaged log, a wrong record, a failed store, a restore or a rejected event."""

import json
import os
import re
import shutil
import signal
import subprocess
import threading
import time
from datetime import datetime, timezone

import pytest
import test_tenant_delivery
from local_fleet import TENANT, create_fleet, run_crossflow, wait_until
from minio_server import BUCKET
from test_delivery_progress import send_member
from test_delivery_safety import DELIVER_COMMAND, get_record_path, list_stored_ids, trace_delivery
from test_tenant_delivery import ProxyHandler, TenantFixture, read_tree
from unix_users import SERVICE_ID, get_user_prefix, needs_other_users

site, webhook, proxy = test_tenant_delivery.site, test_tenant_delivery.webhook, test_tenant_delivery.proxy
GATEWAY_PAGE = "<html>Down for maintenance</html>\n"


@pytest.fixture(autouse=True)
def bypass_http_proxy(monkeypatch):
    monkeypatch.setenv("no_proxy", "*")


def damage_log_entry(site, file_id, old_text, new_text):
    [path] = [path for path in site.directory.glob("store/.crossflow/log/*/*") if f'"{file_id}"' in path.read_text()]
    assert old_text in path.read_text()
    path.write_text(path.read_text().replace(old_text, new_text))


def adopt_store(site):
    site.ground.start()
    command = [DELIVER_COMMAND[0], "store", "adopt", "--socket", site.ground.socket_path]
    wait_until(lambda: "Adopted" in subprocess.run(command, capture_output=True, text=True).stdout, interval_s=0.2)


@pytest.mark.parametrize("damage", [('"name":', '"name";'), (f'"tenant":"{TENANT}"', '"tenant":"other"')])
def test_file_of_a_damaged_log_entry_is_delivered_and_removed(site, damage):
    file_ids = ["first", "second", "third"]
    for file_id in file_ids:
        site.send_file(file_id)
    damage_log_entry(site, "second", *damage)
    assert site.read_json("releases", "backlog")[0]["file_count"] == 3
    assert sorted(site.run_releases("deliver", "--to", "inbox", "--remove-after", "0s", exit_code=1)) == file_ids
    assert site.run_releases("deliver", "--to", "inbox", "--remove-after", "0s") == []
    assert list_stored_ids(site) == []


@pytest.mark.parametrize("field", ["name", "file_id"])
def test_ledger_corrects_a_field_that_is_damaged_in_the_log(site, field):
    site.send_file("scene")
    damage_log_entry(site, "scene", f'"{field}":"scene"', f'"{field}":"scenu"')
    assert site.run_releases("deliver", "--to", "inbox") == ["scene"]
    assert read_tree(site.inbox) == {"scene": "scene"}


def test_file_whose_logged_id_is_that_of_another_is_delivered_and_removed(site):
    file_ids = ["scene-1", "scene-3"]
    for file_id in file_ids:
        site.send_file(file_id)
    damage_log_entry(site, "scene-1", '"file_id":"scene-1"', '"file_id":"scene-3"')
    assert sorted(site.run_releases("deliver", "--to", "inbox", "--remove-after", "0s")) == file_ids
    assert list_stored_ids(site) == []


def test_file_of_a_lost_last_entry_is_delivered_after_a_restart(site):
    for file_id in "first", "second":
        site.send_file(file_id)
    site.ground.stop()
    last_path = max(site.directory.glob("store/.crossflow/log/*/*"))
    last_path.unlink()
    site.ground.start()
    site.send_file("third")
    wait_until(last_path.exists)  # The closing entry takes its number.
    assert site.read_json("releases", "backlog")[0]["file_count"] == 3
    arguments = "deliver", "--to", "inbox", "--remove-after", "0s"
    assert sorted(site.run_releases(*arguments, exit_code=1)) == ["first", "second", "third"]
    assert site.run_releases(*arguments) == [] and list_stored_ids(site) == []


def remove_last_log_entry(site):
    for file_id in "first", "second":
        site.send_file(file_id)
    site.ground.stop()
    max(site.directory.glob("store/.crossflow/log/*/*")).unlink()


def test_file_of_a_lost_last_entry_is_delivered_without_its_ground_node(site):
    remove_last_log_entry(site)
    assert site.read_json("releases", "backlog")[0]["file_count"] == 2
    assert site.run_releases("deliver", "--to", "inbox") == ["first", "second"]
    assert site.read_json("releases", "backlog")[0]["file_count"] == 0
    (site.inbox / "second").unlink()
    assert site.run_releases("deliver", "--to", "inbox") == []


@pytest.mark.parametrize("has_run_without_retention", [False, True])
def test_file_of_a_lost_last_entry_is_removed_without_its_ground_node(site, has_run_without_retention):
    remove_last_log_entry(site)
    if has_run_without_retention:
        site.run_releases("deliver", "--to", "inbox")
    for _ in range(2):
        site.run_releases("deliver", "--to", "inbox", "--remove-after", "0s")
    assert list_stored_ids(site) == []


def test_file_is_delivered_although_its_chain_is_closed_before_the_cursor(site):
    for file_id in "first", "second", "third":
        site.run_releases("deliver", "--to", "inbox")
        site.send_file(file_id)
    site.ground.stop()
    paths = sorted(site.directory.glob("store/.crossflow/log/*/*"))
    for path in paths[1:]:
        path.unlink()
    # An earlier version closes the chain like this.
    paths[0].write_text(paths[0].read_text().split()[0] + " 0\n")
    (site.directory / "store/.crossflow/log-chains" / TENANT / f"{paths[0].name.rpartition('-')[0]}-1").write_text("\n")
    assert site.run_releases("deliver", "--to", "inbox") == ["third"]


@pytest.mark.parametrize("listed_count, lost_count", [(0, 1), (0, 3), (2, 2)])
def test_listing_reports_lost_last_entries_once_their_chain_is_closed(site, listed_count, lost_count):
    for index in range(3):
        if index == listed_count:
            site.run_releases("list", "--cursor", "cursor")
        site.send_file(str(index))
    site.ground.stop()
    for path in sorted(site.directory.glob("store/.crossflow/log/*/*"))[-lost_count:]:
        path.unlink()
    chains_path = site.directory / "store/.crossflow/log-chains" / TENANT
    [chain_name] = [path.name for path in chains_path.glob("[0-9]*")]
    site.ground.start()
    wait_until(lambda: list(chains_path.glob(f"{chain_name}-*")))
    assert "LOST" in site.run_command("releases", "list", "--cursor", "cursor", exit_code=1).stderr


@pytest.mark.parametrize("arguments", [("releases", "list", "--cursor", "cursor"), ("usage",),
                                       ("releases", "list", "--since", "1h")])
def test_listing_reports_a_lost_last_entry_without_its_ground_node(site, arguments):
    remove_last_log_entry(site)
    for _ in range(2):
        assert f"lacks at least {TENANT}/second;" in site.run_command(*arguments, exit_code=1).stderr


def test_adopted_store_that_lacked_its_last_log_entry_reports_no_loss(site):
    remove_last_log_entry(site)
    shutil.rmtree(site.directory / "store/.crossflow/identity")
    adopt_store(site)
    site.send_file("third")
    wait_until(lambda: list(site.directory.glob("store/.crossflow/log-chains/*/[0-9]*-[12]")))
    command = [*DELIVER_COMMAND[:2], "list", *DELIVER_COMMAND[3:-2], "--since", "1h"]
    wait_until(lambda: subprocess.run(command, cwd=site.directory, capture_output=True).returncode != 4)
    assert set(site.run_releases("list", "--cursor", "cursor")) == {"first", "second", "third"}


def release_batch(site, file_count):
    """Releases files concurrently, and stops the ground node. Returns the paths of the log's entries."""
    site.send_file("first")
    (site.directory / "batch").mkdir()
    for index in range(file_count):
        (site.directory / "batch" / str(index)).write_text(str(index))
    site.source.send_files("--wait", site.directory / "batch")
    site.ground.stop()
    return sorted(site.directory.glob("store/.crossflow/log/*/*"))


def close_log_chain(site):
    site.ground.start()
    wait_until(lambda: len(list(site.directory.glob("store/.crossflow/log-chains/*/[0-9]*"))) > 1)


def test_all_files_of_a_long_lost_end_are_delivered_without_their_ground_node(site):
    for path in release_batch(site, 100)[1:]:
        path.unlink()
    assert site.read_json("releases", "backlog")[0]["file_count"] == 101
    assert len(site.run_releases("deliver", "--to", "inbox")) == 101


def test_cursor_inside_a_lost_end_of_concurrent_releases_reports_it(site):
    paths = release_batch(site, 200)
    paths[-1].unlink()
    subprocess.run([*DELIVER_COMMAND[:2], "list", *DELIVER_COMMAND[3:-2], "--cursor", "cursor"], cwd=site.directory)
    paths[-2].unlink()
    close_log_chain(site)
    assert "LOST" in site.run_command("releases", "list", "--cursor", "cursor", exit_code=1).stderr


def test_lost_last_entry_is_found_behind_the_history_of_a_large_job(site):
    paths = release_batch(site, 64)
    # As if all were concurrent, and the first in the history had been the last in the log.
    for path in site.directory.glob("store/.crossflow/ledger/*/*.json"):
        path.write_text(re.sub(r'("log":"[^"]*-)\d+"', r'\g<1>0"', path.read_text()))
    for source_path, target_path in zip(paths[1:], paths):
        source_path.replace(target_path)
    assert f"{TENANT}/first;" in site.run_command("releases", "list", "--since", "1h", exit_code=1).stderr


def test_restart_closes_no_chain_inside_a_gap(site):
    for index in range(42):
        if index == 8:
            start_time = datetime.now(timezone.utc).isoformat()
        site.send_file(str(index))
    site.ground.stop()
    for path in sorted(site.directory.glob("store/.crossflow/log/*/*"))[2:4]:
        path.unlink()
    close_log_chain(site)
    command = [*DELIVER_COMMAND[:2], "list", *DELIVER_COMMAND[3:-2], "--json", "--since", start_time]
    lines = subprocess.run(command, cwd=site.directory, capture_output=True).stdout.splitlines()
    assert [json.loads(line)["file_id"] for line in lines] == list(map(str, range(8, 42)))


def test_lost_last_entry_fails_no_query_of_another_period(site):
    remove_last_log_entry(site)
    site.run_command("usage", "--until", "1h")
    assert site.run_releases("list", "--since", "0s") == []


def test_listing_reports_a_gap_once_and_then_a_lost_last_entry(site):
    for file_id in "lost", "intact":
        site.send_file(file_id)
    min(site.directory.glob("store/.crossflow/log/*/*")).unlink()
    assert site.run_releases("list", "--cursor", "cursor", exit_code=1) == ["intact"]
    assert site.run_releases("list", "--cursor", "cursor") == []
    remove_last_log_entry(site)
    assert site.run_releases("list", "--cursor", "cursor", exit_code=1) == ["first"]


@needs_other_users
def test_listing_of_a_tenant_reports_a_lost_last_entry_without_its_ground_node(site):
    remove_last_log_entry(site)
    subprocess.run(["chmod", "-R", "a+rX", site.directory / "store"], check=True)
    (site.directory / "store/.crossflow/history").chmod(0o700)
    command = [*get_user_prefix(SERVICE_ID), *DELIVER_COMMAND[:2], "list", *DELIVER_COMMAND[3:-2], "--since", "1h"]
    site.directory.chmod(0o755)
    result = subprocess.run(command, cwd=site.directory, capture_output=True, text=True)
    if "first" not in result.stdout:
        pytest.fail(result.stderr)
    assert result.returncode == 1 and "the end of the release log lacks" in result.stderr


def test_checked_history_is_not_read_again_for_a_quiet_tenant(site):
    site.send_file("scene")
    site.run_releases("deliver", "--to", "inbox")
    for arguments in DELIVER_COMMAND, [*DELIVER_COMMAND[:2], "backlog", *DELIVER_COMMAND[3:-2]]:
        result = subprocess.run(["strace", "-f", "-y", "-e", "trace=/read", *arguments], cwd=site.directory,
                                capture_output=True, text=True, check=True)
        assert "/.crossflow/identity/" in result.stderr and "/.crossflow/history/" not in result.stderr


@pytest.mark.parametrize("arguments", [("deliver", "--to", "inbox"), ("list", "--cursor", "cursor"), ("list",)])
@pytest.mark.parametrize("damaged_part", ["release", "header", "closing entry"])
def test_start_time_hides_no_file_whose_logged_time_is_damaged(site, arguments, damaged_part):
    for file_id in "first", "second":
        site.send_file(file_id)
    if damaged_part == "closing entry":
        site.ground.stop()
        site.ground.start()
        wait_until(lambda: list(site.directory.glob("store/.crossflow/log-chains/*/[0-9]*-3")))
    paths = sorted(site.directory.glob("store/.crossflow/log/*/*"))
    path = paths[-1 if damaged_part == "closing entry" else 0]
    text = path.read_text()
    prefix = '"release_time":"' if damaged_part == "release" else ""
    path.write_text(text.replace(prefix + text[:4], prefix + "2000", 1))
    assert sorted(site.run_releases(*arguments, "--since", "1h")) == ["first", "second"]


def test_file_whose_logged_time_is_damaged_is_removed(site):
    site.send_file("scene")
    year = site.read_json("releases", "list")[0]["release_time"][:4]
    damage_log_entry(site, "scene", f'"release_time":"{year}', '"release_time":"2000')
    for _ in range(2):
        site.run_releases("deliver", "--to", "inbox", "--remove-after", "0s")
    assert list_stored_ids(site) == [] and read_tree(site.inbox) == {"scene": "scene"}


def test_cursor_passes_no_page_of_a_gateway(fleet, request, monkeypatch):
    monkeypatch.setattr(fleet, "start_nodes", lambda: None)
    site, proxy = map(request.getfixturevalue, ["site", "proxy"])
    store = f"s3://{BUCKET}/store"
    site.ground.settings["store"] = {"locations": [store]}
    type(fleet).start_nodes(fleet)
    page_counts = [0]

    class PagingHandler(ProxyHandler):
        def do_GET(self):
            if "/.crossflow/log/" not in self.path or not page_counts[0]:
                return super().do_GET()
            page_counts[0] -= 1
            self.send_response_only(200)
            for name, value in [("Content-Length", len(GATEWAY_PAGE)), ("ETag", f'"{32 * "0"}"'),
                                ("x-amz-request-id", "1")]:
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(GATEWAY_PAGE.encode())

    site.send_file("scene")
    proxy.RequestHandlerClass, page_counts[0] = PagingHandler, 1
    command = [DELIVER_COMMAND[0], "releases", "list", "--store", store, "--cursor", "cursor"]
    outputs = [subprocess.run(command, cwd=site.directory, stdout=subprocess.PIPE, text=True).stdout for _ in range(2)]
    assert page_counts == [0] and "scene" in "".join(outputs)


@pytest.mark.parametrize("kind", ["published", "finished"])
def test_arbitrary_text_is_no_record_of_a_delivery(site, kind):
    site.send_file("scene")
    record_path = get_record_path(site, f"scene.{kind}")
    record_path.parent.mkdir(parents=True)
    record_path.write_text(GATEWAY_PAGE)
    subprocess.run([*DELIVER_COMMAND, "--remove-after", "0s"], cwd=site.directory)
    record_path.unlink(missing_ok=True)
    site.run_releases("deliver", "--to", "inbox")
    assert read_tree(site.inbox) == {"scene": "scene"}


def start_two_stores(fleet, monkeypatch):
    monkeypatch.setattr(fleet, "start_nodes", lambda: None)
    site = TenantFixture(fleet)
    stores = [fleet.directory / name for name in ("store", "store-2")]
    stores[1].mkdir()
    site.ground.settings["store"] = {"locations": stores}
    type(fleet).start_nodes(fleet)
    return site, stores


@pytest.mark.parametrize("has_wrong_store", [False, True])
def test_replacement_in_a_failed_store_is_no_further_member(fleet, monkeypatch, has_wrong_store):
    site, stores = start_two_stores(fleet, monkeypatch)
    arguments = [*DELIVER_COMMAND[1:3], "--store", stores[0], "--store", stores[1], *DELIVER_COMMAND[5:-1], site.inbox]
    metadata = "--metadata", "crossflow.product=order", "--metadata", "crossflow.product_file_count=3"
    for file_id, *options in ["0"], ["1", "--replaces", "0"], ["2"]:
        run_crossflow(*arguments)
        site.source.send_files("--wait", "--file-id", file_id, "--name", file_id, *metadata, *options, "-", input="x")
    site.ground.stop()
    assert os.listdir(stores[1] / TENANT) == ["1"]
    stores[1].rename(fleet.directory / "unmounted")
    if has_wrong_store:
        shutil.copytree(stores[0], stores[1])
    output = run_crossflow(*arguments, exit_code=2 if has_wrong_store else 5).stdout
    assert "completed" not in output and (site.inbox / "order/2").exists()
    shutil.rmtree(stores[1], ignore_errors=True)
    (fleet.directory / "unmounted").rename(stores[1])
    assert "completed" not in run_crossflow(*arguments).stdout


def test_failed_store_delays_only_its_own_files(fleet, monkeypatch):
    site, stores = start_two_stores(fleet, monkeypatch)

    def deliver_files(exit_code):
        run_crossflow("releases", "deliver", "--store", stores[0], "--store", stores[1], "--tenant", TENANT,
                      "--to", site.inbox, "--remove-after", "0s", exit_code=exit_code)

    for index in range(12):
        site.send_file(str(index))
        if index == 3:
            deliver_files(exit_code=0)
    site.ground.stop()
    delayed_ids = set(os.listdir(stores[1] / TENANT))
    assert delayed_ids and list_stored_ids(site)
    stores[1].rename(fleet.directory / "unmounted")
    deliver_files(exit_code=5)
    assert set(os.listdir(site.inbox)) == set(map(str, range(12))) - delayed_ids
    assert list_stored_ids(site) == [] and set(os.listdir(fleet.directory / "unmounted" / TENANT)) == delayed_ids
    (fleet.directory / "unmounted").rename(stores[1])
    deliver_files(exit_code=0)
    assert len(read_tree(site.inbox)) == 12 and [os.listdir(store / TENANT) for store in stores] == [[], []]


def test_queued_removal_waits_for_its_failed_store(fleet, monkeypatch):
    site, stores = start_two_stores(fleet, monkeypatch)
    arguments = [*DELIVER_COMMAND[1:3], "--store", stores[0], "--store", stores[1], *DELIVER_COMMAND[5:-1], site.inbox]
    for file_id in "0", "1":
        site.send_file(file_id)
    site.ground.stop()
    run_crossflow(*arguments)
    run_crossflow(*arguments, "--remove-after", "0s", "0", "1")
    stores[1].rename(fleet.directory / "unmounted")
    run_crossflow(*arguments, "--remove-after", "0s", exit_code=5)
    assert list_stored_ids(site) == []
    assert os.listdir(stores[0] / ".crossflow/delivery-removal-retries" / TENANT) == ["1"]
    (fleet.directory / "unmounted").rename(stores[1])
    run_crossflow(*arguments, "--remove-after", "0s")
    assert os.listdir(stores[1] / TENANT) == []


def test_first_run_needs_no_second_store_and_keeps_its_start_time(fleet, monkeypatch):
    site, stores = start_two_stores(fleet, monkeypatch)
    options = "--store", stores[0], "--store", stores[1], "--tenant", TENANT
    arguments = "releases", "deliver", *options, "--to", site.inbox
    for index in range(4):
        site.send_file(str(index))
    start_time = datetime.now(timezone.utc).isoformat()
    for index in range(4, 12):
        site.send_file(str(index))
    site.ground.stop()
    file_ids = set(map(str, range(4, 12)))
    delayed_ids = file_ids & set(os.listdir(stores[1] / TENANT))
    assert delayed_ids and (stores[1] / TENANT / "1").exists()
    stores[1].rename(fleet.directory / "unmounted")
    run_crossflow(*arguments, "--since", start_time, exit_code=5)
    assert set(os.listdir(site.inbox)) == file_ids - delayed_ids
    (fleet.directory / "unmounted").rename(stores[1])
    assert json.loads(run_crossflow("releases", "backlog", "--json", *options).stdout)["file_count"] == len(delayed_ids)
    run_crossflow(*arguments)
    assert set(os.listdir(site.inbox)) == file_ids


def test_cursor_of_an_earlier_version_needs_no_second_store(fleet, monkeypatch):
    site, stores = start_two_stores(fleet, monkeypatch)
    arguments = [*DELIVER_COMMAND[1:3], "--store", stores[0], "--store", stores[1], *DELIVER_COMMAND[5:-1], site.inbox]
    for index in range(12):
        site.send_file(str(index))
        if index == 3:
            run_crossflow(*arguments)
    site.ground.stop()
    for name in "delivery-cursors/.exact", "deliveries":
        shutil.rmtree(stores[0] / ".crossflow" / name)
    stores[1].rename(fleet.directory / "unmounted")
    run_crossflow(*arguments, exit_code=5)
    assert set(os.listdir(site.inbox)) >= set(list_stored_ids(site))
    (fleet.directory / "unmounted").rename(stores[1])
    run_crossflow(*arguments)
    assert set(read_tree(site.inbox)) == set(map(str, range(12)))


def test_gap_delays_no_file_beside_a_failed_store(fleet, monkeypatch):
    site, stores = start_two_stores(fleet, monkeypatch)
    arguments = [*DELIVER_COMMAND[1:3], "--store", stores[0], "--store", stores[1], *DELIVER_COMMAND[5:-1], site.inbox]
    site.send_file("earlier")
    run_crossflow(*arguments, "--remove-after", "0s")
    for index in range(8):
        site.send_file(str(index))
    site.ground.stop()
    file_ids = list_stored_ids(site)
    damage_log_entry(site, file_ids[1], '"name":', '"name";')
    stores[1].rename(fleet.directory / "unmounted")
    run_crossflow(*arguments, "--remove-after", "0s", exit_code=5)
    assert sorted(os.listdir(site.inbox)) == [*file_ids, "earlier"] and list_stored_ids(site) == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the search for a gap's files reads every chain")
def test_gap_delays_no_file_beside_an_unreadable_entry(site):
    site.send_file("unreadable")
    site.ground.stop()
    [path] = site.directory.glob("store/.crossflow/log/*/*")
    site.ground.start()
    for file_id in "damaged", "intact":
        site.send_file(file_id)
    damage_log_entry(site, "damaged", '"name":', '"name";')
    trace_delivery(site, "-P", path.relative_to(site.directory), "-e", "inject=openat:error=EIO")
    assert sorted(os.listdir(site.inbox)) == ["damaged", "intact"]


def follow_unresponsive_store(fleet, request, monkeypatch, is_unresponsive_at_start, has_retry=False):
    """Waits for a file of the first store while the second store answers no request."""
    monkeypatch.setattr(fleet, "start_nodes", lambda: None)
    site, proxy = map(request.getfixturevalue, ["site", "proxy"])
    stores = [str(site.directory / "store"), f"s3://{BUCKET}/store"]
    site.ground.settings["store"] = {"locations": stores}
    type(fleet).start_nodes(fleet)
    command = [*DELIVER_COMMAND[:3], "--store", stores[0], "--store", stores[1], *DELIVER_COMMAND[5:]]
    site.send_file("earlier")
    subprocess.run(command, cwd=site.directory, check=True)
    (site.inbox / "earlier").unlink()
    for index in range(12):
        site.send_file(str(index))
    site.ground.stop()
    if has_retry:
        retry_directory = site.directory / "store/.crossflow/delivery-retries" / TENANT
        retry_directory.mkdir(parents=True)
        (retry_directory / min(set(map(str, range(12))) - set(list_stored_ids(site)))).touch()
    chains_path = site.directory / "store/.crossflow/log-chains" / TENANT
    hidden_path = chains_path.rename(site.directory / "hidden")
    is_waiting, is_finished = threading.Event(), threading.Event()

    def delay_request(request):
        is_waiting.set()
        is_finished.wait()

    proxy.select_error = delay_request if is_unresponsive_at_start else lambda request: (403, "AccessDenied")
    with subprocess.Popen([*command, "--follow"], cwd=site.directory, stderr=subprocess.PIPE, text=True) as process:
        try:
            if not is_unresponsive_at_start:
                assert any("retrying" in line for line in process.stderr)
                proxy.select_error = delay_request
            wait_until(is_waiting.is_set)
            for path in hidden_path.iterdir():
                chains_path.mkdir(exist_ok=True)
                path.rename(chains_path / path.name)
            wait_until(lambda: list(site.inbox.glob("[0-9]*")), timeout_s=10 if is_unresponsive_at_start else 60)
        finally:
            process.kill()
            is_finished.set()


def test_unresponsive_store_delays_no_file_of_another(fleet, request, monkeypatch):
    follow_unresponsive_store(fleet, request, monkeypatch, is_unresponsive_at_start=False)


def test_unresponsive_store_does_not_delay_the_start(fleet, request, monkeypatch):
    follow_unresponsive_store(fleet, request, monkeypatch, is_unresponsive_at_start=True)


def send_to_two_stores(fleet, monkeypatch):
    """Returns the site, the stores, and the command that delivers and removes their files."""
    site, stores = start_two_stores(fleet, monkeypatch)
    for index in range(8):
        site.send_file(str(index))
    site.ground.stop()
    return site, stores, [*DELIVER_COMMAND[:3], "--store", stores[0], "--store", stores[1], *DELIVER_COMMAND[5:-1],
                          site.inbox, "--remove-after", "0s"]


def test_wrong_second_store_delays_no_file_of_the_first(fleet, monkeypatch):
    site, stores, command = send_to_two_stores(fleet, monkeypatch)
    file_ids = list_stored_ids(site)
    shutil.rmtree(stores[1])
    shutil.copytree(stores[0], stores[1])
    assert subprocess.run(command).returncode == 2
    assert sorted(os.listdir(site.inbox)) == file_ids


def test_wrong_second_store_keeps_its_late_releases(fleet, monkeypatch):
    _, stores, command = send_to_two_stores(fleet, monkeypatch)
    entry_path = stores[1] / ".crossflow/late-releases" / TENANT / min(os.listdir(stores[1] / TENANT))
    entry_path.parent.mkdir(parents=True)
    entry_path.write_text("\n")
    shutil.copy(stores[0] / ".crossflow/format", stores[1] / ".crossflow")
    assert subprocess.run(command).returncode == 2 and entry_path.exists()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the position of a second store is checked")
def test_second_store_of_another_fleet_is_neither_delivered_nor_emptied(fleet, monkeypatch):
    site, stores, command = send_to_two_stores(fleet, monkeypatch)
    stores[1].rename(fleet.directory / "unmounted")
    with create_fleet() as other_fleet:
        _, other_stores, _ = send_to_two_stores(other_fleet, monkeypatch)
        shutil.copytree(other_stores[1], stores[1])
    foreign_ids = set(os.listdir(stores[1] / TENANT))
    subprocess.run(command)
    assert set(os.listdir(stores[1] / TENANT)) == foreign_ids
    assert not foreign_ids & set(os.listdir(site.inbox))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a removal in a backup counts as finished")
def test_backup_in_place_of_the_second_store_skips_no_removal(fleet, monkeypatch):
    _, stores, command = send_to_two_stores(fleet, monkeypatch)
    original_path = stores[1].rename(fleet.directory / "unmounted")
    shutil.copytree(original_path, stores[1])
    subprocess.run(command)
    shutil.rmtree(stores[1])
    original_path.rename(stores[1])
    subprocess.run(command, check=True)
    assert not os.listdir(stores[1] / TENANT)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one thread removes the files of all stores")
def test_hung_removal_in_the_second_store_delays_no_file_of_the_first(fleet, monkeypatch):
    site, stores, command = send_to_two_stores(fleet, monkeypatch)
    tracer = ["strace", "-fqq", "-o", site.directory / "trace", "-P", stores[1] / TENANT, "-e", "trace=fsync",
              "-e", "inject=fsync:delay_enter=600s"]
    process = subprocess.Popen([*tracer, *command, "--follow"], start_new_session=True)
    try:
        wait_until(lambda: (site.directory / "trace").exists() and (site.directory / "trace").read_text())
        site.ground.start()
        for index in range(8, 16):
            site.send_file(str(index))
        wait_until(lambda: list_stored_ids(site) == [], timeout_s=8)
    finally:
        os.killpg(process.pid, signal.SIGKILL)
        process.wait()


def test_retry_in_an_unresponsive_store_delays_no_file_of_another(fleet, request, monkeypatch):
    follow_unresponsive_store(fleet, request, monkeypatch, is_unresponsive_at_start=True, has_retry=True)


def test_retry_follows_a_successful_read_of_a_store_whose_next_probe_times_out(fleet, request, monkeypatch):
    monkeypatch.setattr(fleet, "start_nodes", lambda: None)
    site, proxy = map(request.getfixturevalue, ["site", "proxy"])
    stores = [str(site.directory / "store"), f"s3://{BUCKET}/store"]
    site.ground.settings["store"] = {"locations": stores}
    type(fleet).start_nodes(fleet)
    site.send_file("1")
    site.ground.stop()
    assert not (site.directory / "store" / TENANT / "1").exists()
    command = [*DELIVER_COMMAND[:3], "--store", stores[0], "--store", stores[1], *DELIVER_COMMAND[5:-1], "output"]
    assert subprocess.run(command, cwd=site.directory).returncode == 1  # The destination is absent.
    output_directory, is_finished = site.directory / "output", threading.Event()
    is_probe_connection = {}

    def delay_request(request):
        if output_directory.exists():
            if is_probe_connection.get(request.client_address):
                is_finished.wait()
            return
        is_probe = "format" in request.path
        is_probe_connection[request.client_address] = is_probe_connection.get(request.client_address, True) and is_probe
        if "log-chains" in request.path:
            time.sleep(2)  # The second retry becomes due during this read.
            output_directory.mkdir(exist_ok=True)

    proxy.select_error = delay_request
    with subprocess.Popen([*command, "--follow"], cwd=site.directory, stderr=subprocess.PIPE, text=True) as process:
        try:
            wait_until((output_directory / "1").exists)
        finally:
            process.kill()
            is_finished.set()
        assert not re.search("cannot deliver .* does not answer", process.stderr.read())


def test_adopted_store_delivers_the_files_that_its_retry_queue_lacks(site):
    site.send_file("delivered")
    site.run_releases("deliver", "--to", "inbox")
    site.send_file("failed")
    site.run_releases("deliver", "--to", "missing", exit_code=1)
    site.ground.stop()
    store = site.directory / "store"
    shutil.copytree(store, site.directory / "backup", ignore=shutil.ignore_patterns("delivery-retries"))
    site.ground.start()
    site.send_file("lost")
    site.send_file("also-lost")
    site.ground.stop()
    shutil.rmtree(store)
    (site.directory / "backup").rename(store)
    adopt_store(site)
    assert site.run_releases("deliver", "--to", "inbox") == ["failed"]


def test_adoption_queues_no_removed_file_whose_ledger_record_is_lost(site):
    site.send_file("scene")
    site.run_releases("deliver", "--to", "inbox", "--remove-after", "0s")
    site.ground.stop()
    get_record_path(site, "scene.finished").unlink()  # As the purge does.
    (site.directory / "store/.crossflow/ledger" / TENANT / "scene.json").unlink()
    adopt_store(site)
    assert site.run_releases("deliver", "--to", "inbox") == []


def test_read_error_during_an_adoption_leaves_no_removed_file_in_the_queue(site):
    site.send_file("scene")
    site.run_releases("deliver", "--to", "inbox", "--remove-after", "0s")
    site.ground.stop()
    get_record_path(site, "scene.finished").unlink()  # As the purge does.
    shutil.rmtree(site.directory / "store/.crossflow/identity")
    adopt_store(site)
    trace = trace_delivery(site, "-P", f"store/{TENANT}", "-P", site.directory / "store" / TENANT,
                           "-e", "inject=openat:error=EIO")
    assert "INJECTED" in trace
    assert site.run_releases("deliver", "--to", "inbox") == []
    assert site.read_json("releases", "backlog")[0]["file_count"] == 0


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
