"""The release log, usage, and delivery to a tenant's own directory, bucket and webhook."""

import base64
import hmac
import json
import os
import re
import shutil
import subprocess
import threading
import time
from contextlib import closing, suppress
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from catalog_access import run_sql
from local_fleet import BINARY, TENANT, run_crossflow, wait_until
from minio_server import ACCESS_KEY_ID, BUCKET, MINIO_PROGRAM, SECRET_ACCESS_KEY, MinioServer

SECRET = bytes(range(32))
ThreadingHTTPServer.request_queue_size = 128


class TenantFixture:
    def __init__(self, fleet):
        self.fleet, self.directory = fleet, fleet.directory
        self.source = fleet.add_chain()
        self.ground = fleet.nodes["ground"]
        self.inbox = fleet.directory / "inbox"
        self.inbox.mkdir()
        fleet.start_nodes()

    def send_file(self, file_id, name=None, content=None):
        arguments = "--wait", "--file-id", file_id, "--name", name or file_id, "-"
        self.source.send_files(*arguments, input=file_id if content is None else content)

    def run_command(self, *arguments, **options):
        return run_crossflow(*arguments, "--store", "store", "--tenant", TENANT, cwd=self.directory, **options)

    def read_json(self, *arguments, **options):
        return list(map(json.loads, self.run_command(*arguments, "--json", **options).stdout.splitlines()))

    def run_releases(self, *arguments, **options):
        return [record.get("file_id") for record in self.read_json("releases", *arguments, **options)]


@pytest.fixture
def site(fleet):
    return TenantFixture(fleet)


def read_tree(directory):
    return {str(path.relative_to(directory)): path.read_text() for path in directory.rglob("*") if path.is_file()}


class WebhookHandler(BaseHTTPRequestHandler):
    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        message = f"{self.headers['webhook-id']}.{self.headers['webhook-timestamp']}.".encode() + body
        signature = "v1," + base64.b64encode(hmac.digest(SECRET, message, "sha256")).decode()
        status = self.server.statuses.get(json.loads(body)["data"].get("file_id"), self.server.status)
        status = status if signature in self.headers["webhook-signature"].split() else 401
        self.server.user_agent = self.headers["User-Agent"]
        self.server.events.append(json.loads(body) | {"id": self.headers["webhook-id"], "status": status})
        self.send_response_only(status)
        self.end_headers()
        with suppress(ConnectionError):
            while self.server.streams_body:
                self.wfile.write(b"ping")
                time.sleep(0.1)


@pytest.fixture
def webhook(site):
    (site.directory / "secret").write_bytes(b"whsec_" + base64.b64encode(SECRET) + b"\r\n")
    with ThreadingHTTPServer(("127.0.0.1", 0), WebhookHandler) as server:
        server.status, server.events, server.streams_body = 204, [], False
        server.statuses = {}  # By file ID.
        server.options = "--webhook", f"http://127.0.0.1:{server.server_port}", "--webhook-secret", "secret"
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        yield server
        server.shutdown()


def test_log_resumes_at_a_cursor_or_a_time_and_gives_the_usage(site):
    for index in range(5):
        site.send_file(f"file-{index}")
        assert site.run_releases("list", "--cursor", "cursor") == [f"file-{index}"]
    assert site.run_releases("list", "--cursor", "cursor") == []
    times = [record["release_time"] for record in site.read_json("releases", "list", "--since", "1h")]
    assert site.run_releases("list", "--since", times[3]) == ["file-3", "file-4"]
    [usage] = site.read_json("usage", "--since", times[1], "--until", times[4])
    assert (usage["file_count"], usage["size_bytes"]) == (3, 18)
    assert 0 < usage["latency_p50_s"] <= usage["latency_max_s"] < usage["backlogged_s"]
    assert "expected a value" in site.run_command("usage", "--since", "2027-02-30", exit_code=2).stderr


def test_file_reaches_one_destination_once_and_replaces_nothing(site):
    (site.directory / "outside").mkdir()
    (site.inbox / "link").symlink_to("../outside")
    for file_id, name in ("first", "a/b.tif"), ("linked", "link/c"):
        site.send_file(file_id, name)
    assert site.run_releases("deliver", "--to", "missing", exit_code=1) == []
    assert sorted(site.run_releases("deliver", "--to", "inbox")) == ["first", "linked"]
    site.send_file("second", "a/b.tif")
    assert site.run_releases("deliver", "--to", "inbox") == ["second"]
    expected = {"a/b.tif": "first", "by-id/second/a/b.tif": "second", "by-id/linked/link/c": "linked"}
    assert read_tree(site.inbox) == expected

    run_sql(site.fleet, "UPDATE delivery_tenants SET queued_sequence = 0")
    assert site.run_releases("deliver", "--to", "outside") == []
    assert site.run_releases("deliver", "--to", "outside", "--again", "second") == ["second"]
    assert read_tree(site.directory / "outside") == {"a/b.tif": "second"}


def test_restart_with_a_relative_start_time_skips_no_release(site):
    command = "deliver", "--to", "inbox", "--since", "0s"
    site.send_file("before-start")
    assert site.run_releases(*command) == []
    site.send_file("during-outage")
    assert site.run_releases(*command) == ["during-outage"]


def test_tenant_without_releases_gets_a_note(site):
    site.send_file("scene")
    for command in ["usage"], ["releases", "deliver", "--to", "inbox"]:
        assert site.run_command(*command).stderr == ""
        result = run_crossflow(*command, "--store", "store", "--tenant", "mistyped", cwd=site.directory)
        assert "tenant mistyped has no release" in result.stderr


def test_damaged_or_possibly_delivered_file_is_reported_and_not_copied(site):
    for file_id in "damaged", "kept", "taken":
        site.send_file(file_id)
    (site.directory / f"store/{TENANT}/damaged/damaged").write_text("DAMAGED")
    site.run_releases("deliver", "--to", "inbox", exit_code=1)
    # This is the state after a crash that directly follows each publication, on a volume without whiteouts.
    file_ids = run_sql(site.fleet, f"UPDATE deliveries SET state = 'staged', queue = 'new', handle = '0',"
                                   f" destination = '{site.inbox}', path = file_id WHERE state = 'finished'"
                                   " RETURNING file_id")
    assert sorted(file_ids) == ["kept", "taken"]
    (site.inbox / "taken").unlink()
    result = site.run_command("releases", "deliver", "--to", "inbox", "kept", "taken", exit_code=1)
    assert "delivered kept" in result.stdout and "--again" in result.stderr
    assert read_tree(site.inbox) == {"kept": "kept"}
    assert site.run_releases("deliver", "--to", "inbox", "--again", "taken") == ["taken"]


def test_product_arrives_as_one_tree_with_one_event_after_a_webhook_outage(site, webhook):
    product = site.directory / "scene.SAFE"
    (product / "bands").mkdir(parents=True)
    for name in "manifest", "bands/red", "bands/blue":
        (product / name).write_text(name)
    webhook.status = 503
    command = [BINARY, "releases", "deliver", "--follow", "--store", "store", "--tenant", TENANT, "--to", "inbox"]
    options = {"cwd": site.directory, "env": os.environ | {"no_proxy": "*"}, "stderr": subprocess.DEVNULL}
    with subprocess.Popen([*command, *webhook.options], **options) as process:
        try:
            transfers = site.source.send_files("--wait", "--product", "order-7", product)
            wait_until(lambda: len({event["id"] for event in webhook.events}) == 3)
            assert read_tree(site.inbox / "order-7/scene.SAFE") == read_tree(product)
            shutil.rmtree(site.inbox / "order-7")
            webhook.status = 204
            wait_until(lambda: webhook.events[-1]["type"] == "product.completed")
        finally:
            process.terminate()
    accepted = [event for event in webhook.events if event["status"] == 204]
    assert [event["type"] for event in accepted] == 3 * ["file.delivered"] + ["product.completed"]
    assert len({event["id"] for event in webhook.events}) == 4
    assert accepted[-1]["data"]["file_ids"] == sorted(transfer["file_id"] for transfer in transfers)
    assert read_tree(site.inbox) == {}

    fetch = "releases", "fetch", "--tree", "--ca", "keys/ca.crt", "--output", "fetched"
    site.run_command(*fetch)
    site.send_file("other", "scene.SAFE/manifest")
    assert site.run_command(*fetch, exit_code=6).stdout.count("holds another file") == 1
    assert read_tree(site.directory / "fetched" / TENANT / "scene.SAFE") == read_tree(product)


@pytest.mark.skipif(not MINIO_PROGRAM.exists(), reason="MinIO is not installed; run scripts/install-minio.sh")
def test_bucket_receives_real_names_with_the_credentials_of_its_tenant(site, request):
    minio = MinioServer(site.directory)
    request.addfinalizer(minio.kill_process)
    contents = {"empty": "", "pass 7/small.tif": "small", "large": "0123456789" * 1_800_000}
    for index, (name, content) in enumerate(contents.items()):
        site.send_file(str(index), name, content)
    for file_id in "a", "b":
        site.send_file(file_id, "shared")
    (site.directory / "profiles").write_text(
        f"[customer]\nendpoint_url = http://{minio.address}\n"
        f"aws_access_key_id = {ACCESS_KEY_ID}\naws_secret_access_key = {SECRET_ACCESS_KEY}\n"
    )
    environment = minio.client_environment | {"AWS_ACCESS_KEY_ID": "other", "AWS_SHARED_CREDENTIALS_FILE": "profiles"}
    arguments = "releases", "deliver", "--to", f"s3://{BUCKET}/in", "--profile", "customer"
    site.run_command(*arguments, env=environment, exit_code=1)
    minio.start_process()
    # MinIO leaves such an upload without parts if it is killed during the completion.
    response = minio.send_request(f"{BUCKET}/in/empty?uploads=", "--request", "POST")
    upload_id = re.search("<UploadId>(.*)</UploadId>", response)[1]
    handle = f"{upload_id}\n{'0' * 64} {'0' * 32}\n"
    assert run_sql(site.fleet, f"UPDATE deliveries SET state = 'staged', destination = 's3://{BUCKET}/in',"
                               f" path = 'empty', handle = '{handle}' WHERE file_id = '0' RETURNING file_id") == ["0"]
    records = site.read_json(*arguments, env=environment)
    assert len(records) == 5
    for record in records:
        response = minio.send_request(record["location"].removeprefix("s3://").replace(" ", "%20"))
        is_intact = response.partition("\n\n")[2] == contents.get(record["name"], record["file_id"])
        assert is_intact and record["location"].endswith("/" + record["name"])
    assert site.read_json(*arguments, env=environment) == []


def test_every_valid_name_gets_a_path_and_no_access_for_others(site):
    for index, name in enumerate(["by-id", "scene", "scene", ".partial-1"]):
        site.send_file(str(index), name)
        assert site.run_releases("deliver", "--to", "inbox", umask=0o022) == [str(index)]
    assert sorted(read_tree(site.inbox).values()) == list("0123")
    assert {(path.name[0] == ".", path.stat().st_mode & 0o777) for path in site.inbox.iterdir()} == {(False, 0o640)}


def test_retention_removes_only_copied_files_and_the_backlog_shows_the_rest(site, webhook):
    def read_backlog():
        [backlog] = site.read_json("releases", "backlog")
        return backlog["file_count"], backlog["size_bytes"], backlog["failed_count"]

    site.send_file("skipped")
    site.run_releases("deliver", "--to", "inbox", "--since", "0s")
    site.send_file("announced")
    site.run_releases("deliver", *webhook.options, env=os.environ | {"no_proxy": "*"})
    for file_id in "copied", "damaged":
        site.send_file(file_id)
    stored = site.directory / "store" / TENANT
    (stored / "damaged/damaged").write_text("DAMAGED")
    assert read_backlog() == (2, 13, 0)
    for age, kept_ids in ("1h", {"copied"}), ("0s", set()):
        site.run_releases("deliver", "--to", "inbox", "--remove-after", age, exit_code=1)
        assert set(os.listdir(stored)) == {"skipped", "announced", "damaged"} | kept_ids
    assert read_backlog() == (1, 7, 1)
    metrics = site.run_command("releases", "backlog", "--prometheus").stdout
    assert f'crossflow_delivery_backlog_bytes{{tenant="{TENANT}"}} 7\n' in metrics
    (stored / "damaged/damaged").write_text("damaged")
    assert site.run_releases("deliver", "--to", "inbox", "--remove-after", "0s") == ["damaged"]
    assert set(os.listdir(stored)) == {"skipped", "announced"} and read_backlog() == (0, 0, 0)
    site.run_command("releases", "deliver", "--to", "inbox", "--remove-after", "2027-01-01", exit_code=2)


def test_events_have_stable_times_and_a_repetition_has_a_new_id(site, webhook, monkeypatch):
    def send_member(file_id, file_count):
        query = f"tenant={TENANT}&file_id={file_id}&name={file_id}&metadata.crossflow.product=order"
        query += f"&metadata.crossflow.product_file_count={file_count}"
        site.source.send_request("POST", f"/v1/transfers?{query}", b"x")
        site.run_releases("list", "--follow", file_id)
        wait_until(lambda: file_id in site.run_releases("list", "--since", "1h"))

    monkeypatch.setenv("no_proxy", "*")
    (site.directory / "secret").write_bytes(base64.encodebytes(bytes(64)) + base64.b64encode(SECRET))
    webhook.status, webhook.streams_body = 200, True
    site.send_file("single")
    send_member("a", 3)
    send_member("b", 2)
    site.run_releases("deliver", *webhook.options)
    assert len(webhook.events) == 3
    for _ in range(2):
        site.run_releases("deliver", *webhook.options, "--product-timeout", "0s")
    [event] = webhook.events[3:]
    assert event["type"] == "product.incomplete"
    assert (event["data"]["file_ids"], event["data"]["file_count"]) == (["a", "b"], 3)
    send_member("c", 2)
    site.run_releases("deliver", *webhook.options)
    file_event, product_event = webhook.events[4:]
    assert (product_event["type"], product_event["timestamp"]) == ("product.completed", file_event["timestamp"])
    site.run_releases("deliver", *webhook.options, "--again", "c")
    assert len({event["id"] for event in webhook.events}) == 7


def test_webhook_is_throttled_and_its_url_stays_secret(site, webhook, monkeypatch):
    monkeypatch.setenv("no_proxy", "*")
    for index in range(60):
        (site.inbox / str(index)).write_text("content")
    site.source.send_files("--wait", site.inbox)
    webhook.status = 410
    site.run_releases("deliver", *webhook.options, exit_code=1)
    assert 0 < len(webhook.events) <= 32 and webhook.user_agent == "crossflow"
    url = f"https://user:private@127.0.0.1:{webhook.server_port}/private?code=private"
    result = site.run_command("releases", "deliver", "--webhook", url, "--webhook-secret", "secret", exit_code=1)
    assert "POST https://127.0.0.1" in result.stderr and "private" not in result.stderr


def test_usage_follows_the_log_and_its_index_is_rebuilt(site):
    for index in range(3):
        site.send_file(str(index))
        assert site.read_json("usage")[0]["file_count"] == index + 1
    for index in range(300):
        (site.inbox / str(index)).write_text("x")
    site.source.send_files("--wait", site.inbox)
    for _ in range(2):
        wait_until(lambda: run_sql(site.fleet, "SELECT sequence FROM index_positions"))
        site.ground.stop()
        outputs = [site.read_json("usage", *options)[0]["file_count"] for options in ([], ["--until", "0s"])]
        for table in "index_positions", "release_terms", "usage_totals":
            run_sql(site.fleet, f"DELETE FROM {table}")
        assert outputs == [303, 303] and site.read_json("usage")[0]["file_count"] == 303
        site.ground.start()


def test_scheduled_compaction_of_an_earlier_version_succeeds_and_changes_no_answer(site):
    site.send_file("scene")
    run_crossflow("releases", "compact", "--store", "store", "--older-than", "0s", cwd=site.directory)
    assert site.run_releases("verify", "--ca", "keys/ca.crt") == ["scene"]


def test_usage_and_metrics_give_the_entitled_bytes(site):
    def is_recorded():
        site.send_file(f"large-{time.monotonic_ns()}", content="x" * 50_000_000)
        return site.read_json("usage")[0]["entitled_bytes"]

    wait_until(is_recorded)
    entitled_bytes = site.read_json("usage")[0]["entitled_bytes"]
    metrics = site.ground.send_request("GET", "/metrics/fleet").text
    assert 0 < entitled_bytes <= float(re.search(r"tenant_entitled_bytes_total\{.*\} (.*)", metrics)[1])
    assert site.read_json("usage", "--until", "1h") == []
    assert "before its start" in site.run_command("usage", "--since", "1h", "--until", "2h", exit_code=2).stderr


class ProxyHandler(BaseHTTPRequestHandler):
    """Forwards to MinIO, unless server.select_error() returns a status and an error code."""

    protocol_version = "HTTP/1.1"
    optional_headers = ()

    def do_GET(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if error := self.server.select_error(self):
            status, reply = error[0], f"<Error><Code>{error[1]}</Code></Error>".encode()
            headers = {"Content-Length": len(reply)}
        else:
            with closing(HTTPConnection(self.server.minio.address)) as connection:
                connection.request(self.command, self.path, body, self.headers)
                response = connection.getresponse()
                status, reply, headers = response.status, response.read(), response.headers
        self.send_response_only(status)
        self.send_header("Content-Length", headers["Content-Length"] or len(reply))
        self.send_header("ETag", headers.get("ETag", ""))
        for name in filter(headers.get, self.optional_headers):
            self.send_header(name, headers[name])
        self.end_headers()
        self.wfile.write(b"" if self.command == "HEAD" else reply)

    do_HEAD = do_PUT = do_POST = do_DELETE = do_GET


@pytest.fixture
def proxy(site, request, monkeypatch):
    if not MINIO_PROGRAM.exists():
        pytest.skip("MinIO is not installed; run scripts/install-minio.sh")
    with ThreadingHTTPServer(("127.0.0.1", 0), ProxyHandler) as server:
        server.minio, server.select_error = MinioServer(site.directory), lambda request: None
        request.addfinalizer(server.minio.kill_process)
        server.minio.start_process()
        for name, value in server.minio.client_environment.items():
            monkeypatch.setenv(name, value)
        monkeypatch.setenv("AWS_ENDPOINT_URL_S3", f"http://127.0.0.1:{server.server_port}")
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        yield server
        server.shutdown()


def test_bucket_copy_keeps_its_parts_and_recovers_from_a_conflict(site, proxy):
    def throttle_second_part(request):
        return "partNumber=2" in request.path and (503, "SlowDown")

    def refuse_first_part(request):
        return "partNumber=1" in request.path and (400, "RepeatedPart")

    def refuse_first_upload(request):
        if request.command == "POST" and "uploadId" in request.path:
            completion_paths.append(request.path)
            return request.path == completion_paths[0] and (409, "ConditionalRequestConflict")

    arguments = "deliver", "--to", f"s3://{BUCKET}"
    site.send_file("large", content="x" * 18_000_000)
    proxy.select_error = throttle_second_part
    site.run_releases(*arguments, exit_code=1)
    proxy.select_error = refuse_first_part
    assert site.run_releases(*arguments) == ["large"]
    site.send_file("small")
    proxy.select_error, completion_paths = refuse_first_upload, []
    assert site.run_releases(*arguments) == ["small"] and len(set(completion_paths)) == 2


def test_no_object_hides_another(site, proxy):
    for names in ["a/b", "a", "c", "c/d", "e/f", "g"], ["e", "g/h", "/".join(["n" * 204] * 5)]:
        for name in names:
            site.send_file(name[:3].replace("/", "-"), name)
        site.run_releases("deliver", "--to", f"s3://{BUCKET}/in")
    assert proxy.minio.send_request(f"{BUCKET}?list-type=2").count("<Key>") == 9
