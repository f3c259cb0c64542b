"""The stores keep the commands, policy, deliveries and entitlements of a catalog that is lost with its machine."""

import shutil
import signal
import sqlite3
import subprocess
from contextlib import ExitStack, closing

import pytest
from catalog_access import (adopt_store, back_up_catalog, find_sqlite_path, read_documents, remove_catalog,
                            restore_catalog, run_sql)
from fleet_operator import configure_commanded_fleet, start_commanded_fleet
from local_fleet import TENANT, run_crossflow, wait_until
from postgres_server import PostgresServer
from test_bucket_restore import minio
from test_command_persistence import get_weights, publish_change
from test_delivery_safety import DELIVER_COMMAND
from test_store_changes import add_directory, rebuild_catalog
from test_store_identity import run_store_command, wait_for_fault, wait_for_link
from test_tenant_delivery import TenantFixture, read_tree, webhook

__all__ = ["minio", "webhook"]


@pytest.fixture(params=["sqlite", "postgres"])
def catalog_fleet(fleet, request):
    with ExitStack() as cleanup:
        fleet.catalog = cleanup.enter_context(PostgresServer()).uri if request.param == "postgres" else "sqlite"
        yield fleet
        fleet.nodes["ground"].stop()


@pytest.fixture
def site(catalog_fleet):
    return TenantFixture(catalog_fleet)


def lose_machine(fleet, signal_number=signal.SIGTERM):
    fleet.nodes["ground"].stop(signal_number)
    remove_catalog(fleet)
    shutil.rmtree(fleet.directory / "ground")


def test_policy_and_revocation_outlive_the_only_machine_that_had_them(catalog_fleet):
    fleet = catalog_fleet
    source, ground = fleet.add_chain(), fleet.nodes["ground"]
    run_crossflow("keys", "issue", "--keys", fleet.directory / "keys", "--role", "station", "stolen")
    ground.start()
    publish_change(fleet, ground, "policy", "set", TENANT, "--weight", "7")
    keys = shutil.copytree(fleet.directory / "keys", fleet.directory / "operator-keys")  # It changes ca.crt.
    run_crossflow("keys", "revoke", "stolen", "--keys", keys, "--socket", ground.socket_path)
    lose_machine(fleet, signal.SIGKILL)
    for name in "source", "station":
        fleet.nodes[name].start()
    adopt_store(fleet)
    wait_until(lambda: get_weights(source)[TENANT] == 7, timeout_s=20)
    assert "stolen" in source.send_request("GET", "/v1/fleet").text


def test_waiting_commands_and_their_upload_outlive_the_machine(catalog_fleet):
    fleet = catalog_fleet
    operator = start_commanded_fleet(fleet)
    fleet.nodes["source"].stop()
    content = bytes(range(256)) * 20_000  # Two blocks.
    (fleet.directory / "table").write_bytes(content)
    command_ids = [operator.queue_command("upload", fleet.directory / "table", "source"),
                   operator.queue_command("set", "source", "log.level=debug")]
    lose_machine(fleet, signal.SIGKILL)
    adopt_store(fleet)
    fleet.start_nodes()
    wait_until(lambda: all(operator.get_command(id).get("state") == "succeeded" for id in command_ids))
    assert (fleet.directory / "source-uploads/table").read_bytes() == content


@pytest.mark.parametrize("fault", ["loss", "restore", "loss after a retirement"])
def test_delivery_repeats_no_file_and_omits_none(site, webhook, fault):
    fleet, arguments = site.fleet, ["deliver", "--to", "inbox", *webhook.options]
    site.send_file("early")
    back_up_catalog(fleet)
    site.send_file("removed")
    start_time = site.read_json("releases", "list")[1]["release_time"]
    assert site.run_releases(*arguments, "--since", start_time, "--remove-after", "0s") == ["removed"]
    site.source.send_files("--wait", "--product", "order", "--file-id", "member", "--name", "member", "-", input="x")
    site.send_file("rejected")
    webhook.statuses["rejected"] = 500
    site.run_releases(*arguments, exit_code=1)
    (site.inbox / "removed").unlink()
    shutil.rmtree(site.inbox / "order")
    run_sql(fleet, "INSERT INTO entitlements (slot_number, ground_node, nonce, record)"
                   " VALUES (1, 'node', 2, 'satellites \n')")
    is_retired = fault == "loss after a retirement"
    if is_retired:
        wait_until(lambda: run_sql(fleet, "SELECT backup_stamp FROM entitlements WHERE slot_number = 1") == ["1"])
        added = add_directory(fleet, site.ground, "added")
        shutil.rmtree(fleet.store_directory / TENANT)
        run_store_command(site.ground, "retire", "0")
        shutil.rmtree(fleet.store_directory / ".crossflow/backups")
        site.ground.settings["store"]["locations"].append(added)
    site.send_file("waiting")
    if fault == "restore":
        site.ground.stop()
        restore_catalog(fleet)
    else:
        lose_machine(fleet)
    adopt_store(fleet)
    webhook.events.clear()
    webhook.statuses.clear()
    assert sorted(site.run_releases(*arguments, "--remove-after", "0s")) == ["rejected", "waiting"]
    assert sorted(event["data"]["file_id"] for event in webhook.events) == ["rejected", "waiting"]
    assert read_tree(site.inbox) == {"rejected": "rejected", "waiting": "waiting"}
    assert [path.name for path in site.directory.glob(f"*/{TENANT}/*")] == ([] if is_retired else ["early"])
    assert run_sql(fleet, "SELECT length(record) FROM entitlements WHERE slot_number = 1") == ["12"]


def test_copy_whose_event_waits_is_not_repeated_after_the_loss_of_the_catalog(site, webhook):
    arguments = "deliver", "--to", "inbox", *webhook.options
    site.send_file("scene")
    webhook.status = 500
    site.run_releases(*arguments, exit_code=1)
    (site.inbox / "scene").unlink()
    lose_machine(site.fleet)
    adopt_store(site.fleet)
    webhook.status = 204
    assert site.run_releases(*arguments) == ["scene"]
    assert read_tree(site.inbox) == {}
    assert webhook.events[-1] == webhook.events[0] | {"status": 204}


def test_delivery_that_starts_before_the_ground_node_repeats_no_file_after_a_restore(site):
    site.send_file("scene")
    back_up_catalog(site.fleet)
    assert site.run_releases("deliver", "--to", "inbox") == ["scene"]
    (site.inbox / "scene").unlink()
    site.send_file("later")
    site.ground.stop()
    restore_catalog(site.fleet)
    with subprocess.Popen([*DELIVER_COMMAND, "--follow"], cwd=site.directory) as follower:
        try:
            for file_ids in [], ["scene"]:
                result = subprocess.run([*DELIVER_COMMAND, *file_ids], cwd=site.directory, capture_output=True)
                assert result.returncode != 0 and b"start a ground node" in result.stderr
            adopt_store(site.fleet)
            wait_until((site.inbox / "later").exists)
        finally:
            follower.terminate()
    site.run_releases("deliver", "--to", "inbox")
    assert read_tree(site.inbox) == {"later": "later"}


def test_catalog_that_was_not_restored_delivers_without_a_ground_node(site):
    site.send_file("scene")
    site.ground.stop()
    assert site.run_releases("deliver", "--to", "inbox") == ["scene"]
    site.ground.start()  # The fixture stops it.


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a rollback in place keeps the value of get_history_id()")
def test_delivery_that_starts_before_the_ground_node_repeats_no_file_after_a_rollback_in_place(fleet):
    fleet.catalog = "sqlite"
    site = TenantFixture(fleet)
    site.send_file("scene")
    site.ground.stop()
    path = find_sqlite_path(fleet)
    snapshot = {file_path: file_path.read_bytes() for file_path in path.parent.glob(path.name + "*")}
    site.ground.start()
    site.run_releases("deliver", "--to", "inbox")
    (site.inbox / "scene").unlink()
    site.send_file("later")
    site.ground.stop()
    for file_path, content in snapshot.items():
        file_path.write_bytes(content)
    subprocess.run(DELIVER_COMMAND, cwd=site.directory)
    assert read_tree(site.inbox) == {}


def test_delivery_of_a_lost_release_does_not_count_for_the_next_one_with_its_id(site):
    site.send_file("scene")
    assert site.run_releases("deliver", "--to", "inbox") == ["scene"]
    site.ground.stop()
    (site.inbox / "scene").unlink()
    shutil.rmtree(site.fleet.store_directory / TENANT / "scene")
    run_sql(site.fleet, "UPDATE files SET outcome = 'unresolved'")
    site.ground.start()
    wait_for_fault(site.ground, "cannot tell")
    run_store_command(site.ground, "resolve", "--as", "lost", f"{TENANT}/scene")
    site.send_file("scene")
    lose_machine(site.fleet)
    adopt_store(site.fleet)
    assert site.run_releases("deliver", "--to", "inbox", "--remove-after", "0s") == ["scene"]
    assert read_tree(site.inbox) == {"scene": "scene"}


def test_bucket_keeps_documents_that_exceed_the_limit_of_one_response(fleet, minio):
    fleet.catalog = "sqlite"
    fleet.start_nodes()
    ground = fleet.nodes["ground"]
    publish_change(fleet, ground, "policy", "set", TENANT, "--weight", "7")

    def run_statement(sql):
        with closing(sqlite3.connect(*fleet.directory.glob("catalog-*.sqlite"), isolation_level=None)) as catalog:
            return catalog.execute(sql).fetchall()

    for index in range(2):
        run_statement(f"INSERT INTO documents VALUES ('commands/other.1/{index}', zeroblob(33 << 20))")
    [(number,)] = run_statement("SELECT snapshot_number FROM backup_state")
    publish_change(fleet, ground, "policy", "set", TENANT, "--weight", "8")
    wait_until(lambda: run_statement("SELECT snapshot_number FROM backup_state") != [(number,)])
    query = "SELECT name, length(body) FROM documents WHERE name LIKE 'commands/%' AND name NOT LIKE '%telemetry%'"
    documents = sorted(run_statement(query))
    assert rebuild_catalog(fleet) == ""
    assert sorted(run_statement(query)) == documents


@pytest.mark.parametrize("table, values, condition", [
    ("entitlements (slot_number, ground_node, nonce, record)", "number, 'node', 1, hex(zeroblob(8192))",
     "ground_node = 'node'"),
    ("documents", "'commands/uploads.1/' || number || '/0', zeroblob(16384)", "name LIKE 'commands/uploads%'")],
    ids=["entitlements", "small uploads"])
def test_bucket_keeps_small_rows_whose_total_exceeds_the_limit_of_one_response(fleet, minio, table, values, condition):
    row_count = 4200  # Of 16 KiB each.
    fleet.catalog = "sqlite"
    fleet.start_nodes()
    publish_change(fleet, fleet.nodes["ground"], "policy", "set", TENANT, "--weight", "7")

    def run_statement(sql):
        [path] = fleet.directory.glob("catalog-*.sqlite")
        with closing(sqlite3.connect(path, timeout=60, isolation_level=None)) as catalog:
            return catalog.execute(sql).fetchall()

    progress_query = ("SELECT snapshot_number FROM backup_state" if table == "documents" else
                      f"SELECT COUNT(*) = {row_count} FROM entitlements WHERE {condition} AND backup_stamp = 1")
    earlier_progress = run_statement(progress_query)
    run_statement(f"WITH numbers (number) AS (SELECT 1 UNION SELECT number + 1 FROM numbers LIMIT {row_count})"
                  f" INSERT INTO {table} SELECT {values} FROM numbers")
    wait_until(lambda: run_statement(progress_query) != earlier_progress, timeout_s=180, interval_s=0.5)
    assert rebuild_catalog(fleet) == ""
    assert run_statement(f"SELECT COUNT(*) FROM {table.split()[0]} WHERE {condition}") == [(row_count,)]


def test_rollback_of_the_catalogs_volume_loses_no_command(fleet):
    fleet.catalog = "sqlite"
    configure_commanded_fleet(fleet)
    operator = start_commanded_fleet(fleet)
    fleet.nodes["source"].stop()
    operator.queue_command("set", "source", "log.level=debug")
    operator.ground.process.send_signal(signal.SIGSTOP)
    path = find_sqlite_path(fleet)
    images = {file: file.read_bytes() for file in path.parent.glob(path.name + "*")}
    operator.ground.process.send_signal(signal.SIGCONT)
    publish_change(fleet, operator.ground, "policy", "set", TENANT, "--weight", "7")
    documents = read_documents(fleet, "commands/policy")
    operator.ground.stop()
    for file, image in images.items():
        file.write_bytes(image)  # It keeps its inode.
    operator.ground.start()
    wait_until(lambda: read_documents(fleet, "commands/policy") == documents, timeout_s=20)


def test_damaged_backup_is_named_and_stops_the_rebuild_until_its_removal(fleet):
    fleet.catalog = "sqlite"
    fleet.add_chain()
    fleet.start_nodes()
    ground = fleet.nodes["ground"]
    publish_change(fleet, ground, "policy", "set", TENANT, "--weight", "7")
    lose_machine(fleet)
    [snapshot] = fleet.store_directory.glob(".crossflow/backups/snapshots/*")
    snapshot.write_bytes(snapshot.read_bytes()[:-1])
    ground.start()
    wait_for_link(ground)
    assert f"{snapshot} is missing or damaged" in ground.send_request("POST", "/v1/stores/adopt").text
    snapshot.unlink()
    wait_until(lambda: not ground.get_faults())
