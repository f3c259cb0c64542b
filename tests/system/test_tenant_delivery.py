"""The release log, usage, and delivery to a tenant's own directory, bucket and webhook."""

import base64
import hmac
import json
import os
import re
import shutil
import subprocess
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from local_fleet import BINARY, TENANT, run_crossflow, wait_until
from minio_server import ACCESS_KEY_ID, BUCKET, MINIO_PROGRAM, SECRET_ACCESS_KEY, MinioServer

SECRET = bytes(range(32))


class Site:
    def __init__(self, fleet):
        self.directory = fleet.directory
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
    return Site(fleet)


def read_tree(directory):
    return {str(path.relative_to(directory)): path.read_text() for path in directory.rglob("*") if path.is_file()}


class WebhookHandler(BaseHTTPRequestHandler):
    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        message = f"{self.headers['webhook-id']}.{self.headers['webhook-timestamp']}.".encode() + body
        signature = "v1," + base64.b64encode(hmac.digest(SECRET, message, "sha256")).decode()
        status = self.server.status if self.headers["webhook-signature"] == signature else 401
        self.server.events.append(json.loads(body) | {"id": self.headers["webhook-id"], "status": status})
        self.send_response_only(status)
        self.end_headers()


@pytest.fixture
def webhook(site):
    (site.directory / "secret").write_bytes(b"whsec_" + base64.b64encode(SECRET) + b"\r\n")
    with ThreadingHTTPServer(("127.0.0.1", 0), WebhookHandler) as server:
        server.status, server.events = 204, []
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

    sorted(site.directory.glob("store/.crossflow/log/*/*"))[2].unlink()
    assert site.run_releases("list", "--since", "2020-01-01", exit_code=1) == [f"file-{index}" for index in "0134"]


def test_file_reaches_one_destination_once_and_replaces_nothing(site):
    (site.directory / "outside").mkdir()
    (site.inbox / "link").symlink_to("../outside")
    for file_id, name in ("first", "a/b.tif"), ("linked", "link/c"):
        site.send_file(file_id, name)
    assert site.run_releases("deliver", "--to", "missing", exit_code=1) == []
    site.send_file("second", "a/b.tif")
    assert sorted(site.run_releases("deliver", "--to", "inbox")) == ["first", "linked", "second"]
    expected = {"a/b.tif": "first", "by-id/second/a/b.tif": "second", "by-id/linked/link/c": "linked"}
    assert read_tree(site.inbox) == expected

    shutil.rmtree(site.directory / "store/.crossflow/delivery-cursors")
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
    # This is the state after a crash that directly follows each publication.
    for path in site.directory.glob("store/.crossflow/deliveries/*/*"):
        if path.suffix != ".copy":
            path.unlink()
    (site.inbox / "taken").unlink()
    result = site.run_command("releases", "deliver", "--to", "inbox", "kept", "taken", exit_code=1)
    assert "delivered kept" in result.stdout and "--again" in result.stderr
    assert read_tree(site.inbox) == {"kept": "kept"}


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
    record_path = site.directory / f"store/.crossflow/deliveries/{TENANT}/0.copy"
    record_path.parent.mkdir(parents=True, exist_ok=True)
    handle = f"{upload_id}\n{'0' * 64} {'0' * 32}\n"
    record_path.write_text(json.dumps({"destination": f"s3://{BUCKET}/in", "path": "empty", "handle": handle}))
    records = site.read_json(*arguments, env=environment)
    assert len(records) == 5
    for record in records:
        response = minio.send_request(record["location"].removeprefix("s3://").replace(" ", "%20"))
        is_intact = response.partition("\n\n")[2] == contents.get(record["name"], record["file_id"])
        assert is_intact and record["location"].endswith("/" + record["name"])
    assert site.read_json(*arguments, env=environment) == []
