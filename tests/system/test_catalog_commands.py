"""The commands and routes that read a catalog, deliver from it, and keep commands in it, on both databases."""

import json
import os
import re
import shutil
import signal
import sqlite3
import subprocess
import time
import urllib.error
import urllib.request
from contextlib import ExitStack, closing, contextmanager

import pytest
import yaml
from local_fleet import BINARY, REPOSITORY, TENANT, create_fleet, run_crossflow, wait_until
from minio_server import BUCKET, MINIO_PROGRAM, MinioServer
from postgres_server import PostgresServer
from test_store_access import USER_ID, grant_access
from test_store_access import pytestmark as needs_root
from test_tenant_delivery import TenantFixture, read_tree, webhook  # noqa: F401

OTHER_TENANT = "weather"


@pytest.fixture(params=["sqlite", "postgres"])
def site(fleet, request):
    with ExitStack() as cleanup:
        server = cleanup.enter_context(PostgresServer()) if request.param == "postgres" else None
        fleet.catalog = server.uri if server else "sqlite"
        created = TenantFixture(fleet)
        created.postgres = server
        created.source.settings["tenants"].append({"name": OTHER_TENANT})
        created.source.stop()
        created.source.start()
        yield created
        created.ground.stop()


def send_file(site, file_id, tenant=TENANT, **metadata):
    options = [f"--metadata={key}={value}" for key, value in metadata.items()]
    site.source.run_client("send", "--tenant", tenant, "--wait", "--file-id", file_id, "--name", file_id, *options, "-",
                           input=file_id)


@contextmanager
def run_in_background(site, *arguments, **options):
    command = [BINARY, *arguments, "--store", "store"]
    with subprocess.Popen(command, cwd=site.directory, stdout=subprocess.PIPE, text=True, **options) as process:
        try:
            yield process
        finally:
            process.kill()


def test_filters_select_the_same_releases_in_the_command_and_the_api(site):
    for file_id, band in ("a", "red"), ("b", "x='1' & y"), ("c", "red"):
        send_file(site, file_id, band=band)
    send_file(site, "foreign", OTHER_TENANT, band="red")
    site.source.send_files("--wait", "--product", "order", "--file-id", "member", "--name", "member", "-", input="x")
    times = [record["release_time"] for record in site.read_json("releases", "list")]
    for options, expected_ids in [
        (["--metadata", "band=red"], ["a", "c"]),
        (["--metadata", "band=x='1' & y", "--satellite", "source"], ["b"]),
        (["--satellite", "other"], []),
        (["--product", "order"], ["member"]),
        (["--since", times[1], "--until", times[3]], ["b", "c"]),
    ]:
        assert site.run_releases("list", *options) == expected_ids
        arguments = "releases", "list", "--json", "--tenant", TENANT, "--socket", site.ground.socket_path, *options
        records = [json.loads(line) for line in run_crossflow(*arguments).stdout.splitlines()]
        assert records == site.read_json("releases", "list", *options)
    assert site.run_releases("verify", "--ca", "keys/ca.crt", "--metadata", "band=red") == ["a", "c"]
    assert "KEY=VALUE" in site.run_command("releases", "list", "--metadata", "band", exit_code=2).stderr

    page, file_ids = {"cursor": "", "has_more": True}, []
    while page["has_more"]:
        page = site.ground.send_request("GET", f"/v1/releases?metadata.band=red&limit=2&cursor={page['cursor']}").json
        file_ids += [release["file_id"] for release in page["releases"]]
    assert file_ids == ["a", "c", "foreign"]
    schemas = yaml.safe_load((REPOSITORY / "docs/openapi.yaml").read_text())["components"]["schemas"]
    optional_fields = {"loss", "deadline", "store_retired", "copies"}
    assert set(page["releases"][0]) == set(schemas["Release"]["properties"]) - optional_fields
    for query in "limit=0", "cursor=zz", "order=size", "order=log&until=1h", "tenant=.hidden", "since=soon":
        assert site.ground.send_request("GET", f"/v1/releases?{query}").status == 400, query


@needs_root
def test_tenant_reads_only_its_own_releases_through_the_socket(site, fleet):
    site.ground.stop()
    site.ground.socket_path = fleet.directory / "ground.sock"
    site.ground.settings["api"] = {"socket": site.ground.socket_path}
    fleet.directory.chmod(0o755)
    for path in BINARY, fleet.directory / "keys/ca.crt":
        shutil.copy(path, fleet.directory)
    _, group_id = grant_access(fleet, fleet.store_directory)
    script = 'mount --bind "$0" /etc && exec "$@"'
    site.ground.command_prefix = ["unshare", "--mount", "sh", "-c", script, fleet.directory / "etc"]
    site.ground.start()
    for tenant in TENANT, OTHER_TENANT:
        send_file(site, "scene", tenant)

    def run_as_tenant(command):
        identity = {"user": USER_ID, "group": USER_ID, "extra_groups": [group_id]}
        return subprocess.run(command, shell=True, cwd=fleet.directory, capture_output=True, text=True, **identity)

    program = f"CROSSFLOW_SOCKET=ground.sock ./{BINARY.name}"
    result = run_as_tenant(f"{program} releases verify --ca ca.crt --tenant {TENANT}")
    assert (result.returncode, result.stdout.count("OK")) == (0, 1), result.stderr
    usage = json.loads(run_as_tenant(f"{program} usage --json --tenant {TENANT}").stdout)
    assert (usage["file_count"], usage["entitled_bytes"]) == (1, None)
    for arguments in f"status {TENANT}/scene", f"releases status --tenant {TENANT} scene":
        assert json.loads(run_as_tenant(f"{program} {arguments} --json").stdout)["state"] == "released", arguments
    for arguments in f"status {OTHER_TENANT}/scene", f"releases status --tenant {OTHER_TENANT} scene":
        result = run_as_tenant(f"{program} {arguments}")
        assert result.returncode != 0 and result.stdout == "", arguments
    for arguments in "releases list --tenant weather", "usage --tenant weather", "releases list", "policy show":
        result = run_as_tenant(f"{program} {arguments}")
        assert result.returncode != 0 and OTHER_TENANT not in result.stdout, arguments
    if not site.postgres:  # That server trusts every local user.
        assert "scene" in run_as_tenant(f"{program} releases list --store store --tenant {TENANT}").stdout
        assert "--tenant" in run_as_tenant(f"./{BINARY.name} releases list --store store").stderr
        assert run_as_tenant(f"cat {next(site.directory.glob('catalog-*-wal'))}").returncode != 0


def test_token_admits_a_tenant_to_its_own_releases_until_it_is_removed(site, monkeypatch):
    monkeypatch.setenv("no_proxy", "*")
    tokens = site.directory / "tokens"
    tokens.mkdir()
    for tenant in TENANT, OTHER_TENANT:
        send_file(site, f"{tenant}-scene", tenant)
        (tokens / f"{tenant}.token").touch(0o600)
        (tokens / f"{tenant}.token").write_text(tenant * 8 + "\r\n")
    token_path = shutil.copy(tokens / f"{TENANT}.token", site.directory)
    with run_in_background(site, "releases", "serve", "--tokens", tokens, "--listen", "127.0.0.1:0") as server:
        url = server.stdout.readline().split()[-1]

        def list_releases(tenant, **options):
            arguments = "--url", url, "--token-file", token_path, "--tenant", tenant, "--cursor", "cursor"
            return run_crossflow("releases", "list", "--json", *arguments, cwd=site.directory, **options)

        assert json.loads(list_releases(TENANT).stdout)["file_id"] == f"{TENANT}-scene"
        assert list_releases(TENANT).stdout == ""
        assert "token" in list_releases(OTHER_TENANT, exit_code=1).stderr
        request = urllib.request.Request(url + "v1/releases", headers={"Authorization": "Bearer " + TENANT * 8})
        with pytest.raises(urllib.error.HTTPError, match="401"):
            urllib.request.urlopen(request)
        (tokens / f"{TENANT}.token").unlink()
        assert "token" in list_releases(TENANT, exit_code=1).stderr


def test_cursor_and_delivery_continue_after_a_restart_of_the_catalog(site):
    site.send_file("before")
    assert site.run_releases("list", "--cursor", "cursor") == ["before"]
    arguments = "releases", "deliver", "--follow", "--json", "--tenant", TENANT, "--to", "inbox"
    with run_in_background(site, *arguments) as process:
        assert json.loads(process.stdout.readline())["file_id"] == "before"
        site.ground.stop(signal.SIGKILL)
        if site.postgres:
            site.postgres.kill_process()
            site.run_command("releases", "list", exit_code=4)
            site.postgres.start_process()
        site.ground.start()
        site.send_file("after")
        assert json.loads(process.stdout.readline())["file_id"] == "after"
    assert site.run_releases("list", "--cursor", "cursor") == ["after"]
    assert read_tree(site.inbox) == {"before": "before", "after": "after"}


def test_delivery_that_follows_waits_for_a_catalog_that_is_down_at_its_start(site):
    site.send_file("scene")
    site.ground.stop()
    path = next(site.directory.glob("catalog-*.sqlite"), None)
    site.postgres.kill_process() if site.postgres else path.rename(site.directory / "absent")
    arguments = "releases", "deliver", "--follow", "--json", "--tenant", TENANT, "--to", "inbox"
    with run_in_background(site, *arguments, stderr=subprocess.PIPE) as process:
        assert "retrying" in process.stderr.readline()
        site.postgres.start_process() if site.postgres else (site.directory / "absent").rename(path)
        site.ground.start()
        assert json.loads(process.stdout.readline())["file_id"] == "scene"


def test_restore_of_a_backup_repeats_later_deliveries_and_omits_nothing(site, webhook, monkeypatch):  # noqa: F811
    """Follows docs/catalog.md."""
    monkeypatch.setenv("no_proxy", "*")
    path, deliver = next(site.directory.glob("catalog-*.sqlite"), None), ("deliver", "--to", "inbox", *webhook.options)
    site.send_file("before")
    assert site.run_releases(*deliver) == ["before"]
    if site.postgres:
        site.postgres.run_program("pg_dump", "--format=custom", "--file=catalog.dump", site.postgres.uri)
    else:  # As the command .backup of sqlite3.
        with closing(sqlite3.connect(path)) as source, closing(sqlite3.connect(site.directory / "backup")) as backup:
            source.backup(backup)
    site.send_file("after")
    assert site.run_releases(*deliver) == ["after"]
    assert site.run_releases("list", "--cursor", "cursor") == ["before", "after"]
    (site.inbox / "after").unlink()

    site.ground.stop()
    shutil.rmtree(site.directory / "store/.crossflow/backups")  # As for a delivery in the last second.
    if site.postgres:
        options = "--clean", "--if-exists", "--single-transaction", "--dbname", site.postgres.uri
        site.postgres.run_program("pg_restore", *options, "catalog.dump")
    else:
        for old_path in path.parent.glob(f"{path.name}*"):
            old_path.unlink()
        shutil.copy(site.directory / "backup", path)
    site.ground.start()
    site.send_file("new")
    assert site.run_releases("list", "--cursor", "cursor") == ["after", "new"]
    assert sorted(site.run_releases(*deliver)) == ["after", "new"]
    assert read_tree(site.inbox) == {name: name for name in ("before", "after", "new")}
    assert (len(webhook.events), len({event["id"] for event in webhook.events})) == (4, 3)


def test_delivery_removes_nothing_from_the_store_of_another_catalog(site):
    site.send_file("scene")
    with create_fleet(catalog="sqlite") as other_fleet:
        other_site = TenantFixture(other_fleet)
        other_site.send_file("scene")
        run_crossflow("releases", "deliver", "--tenant", TENANT, "--to", "inbox", "--remove-after", "0s",
                      "--store", "store", "--store", other_fleet.store_directory, cwd=site.directory)
        assert read_tree(other_fleet.store_directory / TENANT) == {"scene/scene": "scene"}
    assert read_tree(site.directory / "store" / TENANT) == {}


def test_restore_of_the_catalog_undoes_no_withdrawal(fleet):
    with PostgresServer() as server:
        fleet.catalog = server.uri
        site = TenantFixture(fleet)
        wait_until(lambda: site.ground.send_request("GET", "/v1/fleet/command-targets").json.get("nodes"))
        site.source.stop()
        run_crossflow("fleet", "logs", "--no-wait", "source", "--socket", site.ground.socket_path, cwd=site.directory)
        [command] = site.ground.send_request("GET", "/v1/fleet/commands").json["commands"]
        server.run_program("pg_dump", "--format=custom", "--file=catalog.dump", server.uri)
        assert site.ground.send_request("POST", f"/v1/fleet/commands/{command['id']}/withdraw").status == 200
        site.ground.stop()
        server.run_program("pg_restore", "--clean", "--single-transaction", "--dbname", server.uri, "catalog.dump")
        site.ground.start()
        wait_until(lambda: site.ground.send_request("GET", f"/v1/fleet/commands/{command['id']}").status == 200)
        assert site.ground.send_request("GET", f"/v1/fleet/commands/{command['id']}").json["state"] == "withdrawn"


def test_commands_policy_and_entitlements_outlast_the_state_of_the_ground_node(site):
    def run_as_operator(*arguments):
        return run_crossflow(*arguments, "--socket", site.ground.socket_path, cwd=site.directory).stdout

    sent_bytes = 0
    # A sample must see a backlog.
    while not sent_bytes or not site.read_json("usage")[0]["entitled_bytes"]:
        site.send_file(str(sent_bytes), content="x" * 50_000_000)
        sent_bytes += 50_000_000
        assert sent_bytes < 10**9
    wait_until(lambda: site.ground.send_request("GET", "/v1/fleet/command-targets").json["nodes"])
    run_as_operator("policy", "set", TENANT, "--weight", "7")
    site.source.stop()
    (site.directory / "uploads").mkdir()
    site.source.settings["operations"] = {"upload_directory": "uploads"}
    (site.directory / "payload").write_bytes(bytes(5_000_000))
    run_as_operator("fleet", "upload", "--no-wait", "payload", "source")
    site.ground.stop()
    shutil.rmtree(site.directory / "ground")
    site.ground.start()
    site.source.start()
    wait_until(lambda: '"state":"succeeded"' in site.ground.send_request("GET", "/v1/fleet/commands").text)
    assert (site.directory / "uploads/payload").read_bytes() == bytes(5_000_000)
    assert "7" in run_as_operator("policy", "show")
    assert not (site.directory / "store/.crossflow/commands").exists()
    [usage] = site.ground.send_request("GET", "/v1/fleet/usage").json["tenants"]
    assert usage["size_bytes"] == sent_bytes and usage["entitled_bytes"] > 0
    ground_id = site.ground.get_report()["id"]
    assert site.ground.send_request("GET", f"/v1/fleet/latest-release?node_id={ground_id}").json["time_ms"] > 0


@pytest.mark.skipif(not MINIO_PROGRAM.exists(), reason="run scripts/install-minio.sh")
def test_killed_deliveries_to_a_bucket_leave_each_file_at_its_name(site, request):
    minio = MinioServer(site.directory)
    request.addfinalizer(minio.kill_process)
    minio.start_process()
    contents = {f"file-{index}": str(index) for index in range(600)} | {"large": "0123456789" * 5_000_000}
    for name, content in contents.items():
        (site.inbox / name).write_text(content)
    site.source.send_files("--wait", site.inbox)
    arguments, environment = ("releases", "deliver", "--to", f"s3://{BUCKET}"), os.environ | minio.client_environment
    for delay_s in 0, 0.01, 0.03:
        with run_in_background(site, *arguments, "--tenant", TENANT, env=environment) as process:
            process.stdout.readline()
            time.sleep(delay_s)
    command = [BINARY, *arguments, "--store", "store", "--tenant", TENANT]
    result = subprocess.run(command, cwd=site.directory, env=environment, capture_output=True, text=True)
    errors = result.stderr
    # After a kill during a completion, MinIO can have neither the upload nor the object. That needs --again.
    lost_ids = re.findall(rf"{TENANT}/(\w+) yet: cannot tell whether the tenant has had", errors)
    assert len(lost_ids) <= 3 and len(errors.splitlines()) == len(lost_ids) + bool(lost_ids), errors
    assert result.returncode == int(bool(lost_ids))
    assert minio.send_request(f"{BUCKET}?list-type=2").count("<Key>") == len(contents) - len(lost_ids)
    if lost_ids:
        site.run_command(*arguments, "--again", *lost_ids, env=environment)
    site.run_command(*arguments, env=environment)
    assert site.read_json("releases", "backlog")[0]["file_count"] == 0
    assert minio.send_request(f"{BUCKET}?list-type=2").count("<Key>") == len(contents)
    for name in "file-0", "file-599", "large":
        assert minio.send_request(f"{BUCKET}/inbox/{name}").partition("\n\n")[2] == contents[name]
