"""An operator's mistakes with a catalog and its stores cause an error, and never a wrong answer or a leak."""

import fcntl
import shutil
import subprocess
import uuid
from urllib.parse import quote, urlencode

import pytest
from audit.catalog_run import copy_database, record_catalog_run
from audit.checks import find_violations
from local_fleet import BINARY, TENANT, run_crossflow, wait_until
from postgres_server import PostgresServer
from test_catalog_recovery import Site, remove_database
from test_store_identity import adopt_stores
from test_tenant_delivery import TenantFixture, read_tree


@pytest.fixture
def site(fleet):
    fleet.catalog = str(fleet.directory / "catalog.db")
    return TenantFixture(fleet)


@pytest.fixture
def pair(fleet):
    """Two ground nodes, with releases in both of their stores."""
    created = Site(fleet, fleet.directory / "catalog.db")
    fleet.start_nodes()
    while not all((store / TENANT).exists() for store in created.stores):
        release_next_file(created)
    return created


def release_next_file(pair):
    pair.submit_file(pair.file_count)
    pair.file_count += 1
    wait_until(lambda: pair.get_receipt_count() == pair.file_count)


def back_up_catalog(site):
    copy_database(site.directory / "catalog.db", site.directory / "backup")


def restore_catalog(site):
    """Leaves the ground node stopped."""
    site.ground.stop()
    remove_database(site)
    shutil.copy(site.directory / "backup", site.directory / "catalog.db")


def restart_ground(ground, **store_settings):
    ground.stop()
    ground.settings["store"] = ground.settings["store"] | store_settings
    ground.start()


def test_short_audit_with_a_restore_under_load_finds_no_violation(fleet):
    fleet.catalog = ""
    history = record_catalog_run(fleet, 1, 1, False, False, fault_names=["restore_open_catalog"])
    assert {"acknowledged", "conflict"} <= {event.outcome for event in history if event.kind == "final"}
    assert find_violations(history) == {}


def test_restore_into_an_open_sqlite_catalog_loses_no_release(site):
    site.send_file("before")
    back_up_catalog(site)
    site.send_file("after")
    copy_database(site.directory / "backup", site.directory / "catalog.db")
    site.send_file("new")
    assert sorted(site.run_releases("list")) == ["after", "before", "new"]


def test_fetch_from_swapped_stores_fails(fleet, pair):
    pair.stop_grounds()
    first, second = pair.stores
    temporary = first.rename(fleet.directory / "temporary")
    second.rename(first)
    temporary.rename(second)
    arguments = "releases", "fetch", "--ca", "keys/ca.crt", "--output", "copies", "--store", first
    assert "was created as store" in run_crossflow(*arguments, cwd=fleet.directory, exit_code=4).stderr


def back_up_store(site):
    """Then releases a file that the backup lacks."""
    site.ground.stop()
    subprocess.run(["cp", "-a", "store", "backup"], cwd=site.directory, check=True)
    site.ground.start()
    site.send_file("after")


def restore_store(site):
    site.ground.stop()
    shutil.rmtree(site.directory / "store")
    (site.directory / "backup").rename(site.directory / "store")


def test_retention_removes_nothing_from_a_backup_of_the_store(site):
    site.send_file("before")
    back_up_store(site)
    site.run_releases("deliver", "--to", "inbox")
    arguments = "deliver", "--to", "inbox", "--remove-after", "0s"
    run_crossflow("releases", *arguments, "--tenant", TENANT, "--store", "backup", cwd=site.directory, exit_code=1)
    assert read_tree(site.directory / "backup" / TENANT) == {"before/before": "before"}
    site.run_releases(*arguments)
    assert read_tree(site.directory / "store" / TENANT) == {}


def test_delivered_and_removed_file_is_acknowledged_again_after_an_adoption(site):
    site.send_file("before")
    site.run_releases("deliver", "--to", "inbox", "--remove-after", "0s")
    back_up_store(site)
    restore_store(site)
    site.ground.start()
    adopt_stores(site.ground)
    site.source.send_files("--file-id", "before", "--name", "before", "-", input="before")
    wait_until(lambda: site.source.get_report()["spool"]["files"] == 0 or "publication" in site.ground.get_faults())
    assert "before" in site.run_releases("list")


def test_fetch_from_a_restored_store_fails(site):
    site.send_file("before")
    back_up_store(site)
    restore_store(site)
    arguments = "releases", "fetch", "--ca", "keys/ca.crt", "--output", "copies"
    assert "it is restored" in site.run_command(*arguments, exit_code=4).stderr


def test_cursor_reveals_nothing_about_another_tenant(site):
    site.source.settings["tenants"].append({"name": "weather"})
    site.source.stop()
    site.source.start()
    site.send_file("own")
    site.source.run_client("send", "--tenant", "weather", "--wait", "--name", "foreign", "-", input="foreign")
    target = f"/v1/releases?order=log&tenant={TENANT}&cursor="
    cursor = site.ground.send_request("GET", target).json["cursor"]
    restart_ground(site.ground)
    site.send_file("later")

    def read_position(tenant):
        """Returns the response's cursor for one that has the position of TENANT under the name `tenant`."""
        page = site.ground.send_request("GET", target + cursor.replace(TENANT.encode().hex(), tenant.encode().hex()))
        entries = bytes.fromhex(page.json["cursor"]).partition(tenant.encode())[2]
        return entries[:2 + entries[1]]

    assert read_position("weather") == read_position("unknown")


def test_password_stays_in_the_configuration(fleet):
    with PostgresServer() as server:
        parameters = "password=SECRET&sslpassword=SECRET&pass%77ord=SECRET&connect_timeout=5"
        fleet.catalog = f"postgresql://crossflow:SECRET@{server.address}/postgres?{parameters}"
        site = TenantFixture(fleet)
        site.send_file("scene")
        assert site.run_releases("list") == ["scene"]
        server.kill_process()
        wait_until(site.ground.get_faults)
        texts = [site.ground.send_request("GET", target).text for target in ("/v1/node", "/v1/stores", "/v1/releases")]
        texts.append(run_crossflow("releases", "list", "--catalog", fleet.catalog, exit_code=4).stderr)
        site.ground.stop()
    assert "SECRET" not in "".join(texts)
    paths = [path.name for path in fleet.directory.rglob("*") if path.is_file() and b"SECRET" in path.read_bytes()]
    assert paths == ["ground.toml"]
    assert "connect_timeout=5" in (fleet.store_directory / ".crossflow/catalog").read_text()


def test_unusual_names_and_metadata_stay_text_in_postgres(fleet):
    names = ["'", '"', "\\", "\\x00", "\\u0000", "$1", "$$;--", "%_", "\uffff", "\U0001f600", "x" * 255]
    with PostgresServer() as server:
        fleet.catalog = server.uri
        site = TenantFixture(fleet)
        for index, text in enumerate([*names, "a\0b", "\n", "\x1b[2J", "x" * 500]):
            name, metadata = text if text in names else "name", {f"metadata.{text}": text}
            parameters = {"tenant": TENANT, "file_id": f"file-{index}", "name": name} | metadata
            response = site.source.send_request("POST", "/v1/transfers?" + urlencode(parameters, quote_via=quote), "x")
            assert response.status == 201, response.text
            wait_until(lambda: site.source.get_report()["spool"]["files"] == 0)
            page = site.ground.send_request("GET", "/v1/releases?" + urlencode(metadata, quote_via=quote)).json
            assert [(release["name"], release["metadata"]) for release in page["releases"]] == [(name, {text: text})]
        site.ground.stop()


def test_sqlite_catalog_that_is_open_on_another_machine_is_refused(site):
    site.send_file("before")
    site.ground.stop()
    with (site.directory / "catalog.db-incarnation").open("wb", buffering=0) as file:  # As a process of that machine.
        file.write(bytes(8) + str(uuid.uuid4()).encode())
        with open(file.name, "rb") as reader:
            fcntl.lockf(reader, fcntl.LOCK_SH)
            site.ground.start()
            wait_until(lambda: "open on another machine" in str(site.ground.get_faults()))
            assert "open on another machine" in site.run_command("releases", "list", exit_code=1).stderr
    site.send_file("after")
    assert site.run_releases("list") == ["before", "after"]


def test_catalog_that_precedes_the_epoch_of_its_store_answers_no_query(site):
    site.send_file("before")
    back_up_catalog(site)
    restart_ground(site.ground)
    site.send_file("after")
    restore_catalog(site)
    site.ground.start()
    wait_until(lambda: "later state" in str(site.ground.get_faults()))
    assert site.ground.send_request("GET", "/v1/releases").status == 503
    adopt_stores(site.ground)
    assert site.run_releases("list") == ["before", "after"]


def test_delivered_and_removed_file_is_not_pending_after_a_restore(site):
    deliver = "deliver", "--to", "inbox", "--remove-after", "0s"
    site.send_file("before")
    back_up_catalog(site)
    assert site.run_releases(*deliver) == ["before"]
    restore_catalog(site)
    site.ground.start()
    site.send_file("new")
    site.run_releases(*deliver)
    assert read_tree(site.inbox) == {"before": "before", "new": "new"}


@pytest.mark.parametrize("setting", ["catalog", "locations"])
def test_adoption_by_a_misconfigured_node_does_not_overrule_a_working_one(fleet, pair, setting):
    working, misconfigured = pair.grounds
    (fleet.directory / "mount-point").mkdir()
    values = {"catalog": fleet.directory / "other.db", "locations": [fleet.directory / "mount-point", pair.stores[1]]}
    restart_ground(misconfigured, **{setting: values[setting]})
    wait_until(misconfigured.get_faults)
    wait_until(lambda: misconfigured.send_request("POST", "/v1/stores/adopt?create=true").status != 503)
    release_next_file(pair)
    command = [BINARY, "releases", "verify", "--ca", "keys/ca.crt", "--catalog", "catalog.db"]
    output = subprocess.run(command, cwd=fleet.directory, capture_output=True, text=True).stdout
    assert output.count(": OK") == pair.file_count
    assert working.get_faults() == {}


def test_restores_leave_one_copy_of_a_file_in_its_destination(site):
    site.send_file("scene")
    for index in range(4):
        back_up_catalog(site)
        site.run_releases("deliver", "--to", "inbox")
        restore_catalog(site)
        site.ground.start()
        site.send_file(f"new-{index}")
    site.run_releases("deliver", "--to", "inbox")
    assert sorted(read_tree(site.inbox).values()) == ["new-0", "new-1", "new-2", "new-3", "scene"]
