"""One failure stops only its own delivery, and the commands of the receiving side report what they omit."""

import base64
import io
import json
import os
import re
import signal
import subprocess
import time
from contextlib import ExitStack

import pytest
import test_tenant_delivery
from catalog_access import adopt_store, back_up_catalog, refuse_rows, remove_catalog, restore_catalog, run_sql
from local_fleet import BINARY, TENANT, TIMEOUT_S, run_crossflow, wait_until
from minio_server import BUCKET
from test_delivery_safety import DELIVER_COMMAND, read_delivery, trace_delivery
from test_tenant_delivery import ProxyHandler, read_tree

site, webhook, proxy = test_tenant_delivery.site, test_tenant_delivery.webhook, test_tenant_delivery.proxy
STORE_OPTIONS = ["--store", "store", "--tenant", TENANT]


@pytest.fixture(autouse=True)
def bypass_http_proxy(monkeypatch):
    monkeypatch.setenv("no_proxy", "*")


def send_member(site, file_id, product_id, *options):
    metadata = "--metadata", f"crossflow.product={product_id}", "--metadata", "crossflow.product_file_count=2"
    site.source.send_files("--wait", "--file-id", file_id, "--name", file_id, *metadata, *options, "-", input=file_id)


def list_product_events(webhook):
    return [(event["type"], event["data"]["product"]) for event in webhook.events if "product" in event["data"]]


def start_traced_command(site, strace_options, command):
    """Returns the process of the command itself."""
    return subprocess.Popen(["strace", "-D", "-f", "-o", "/dev/null", *strace_options, *command], cwd=site.directory)


def start_slow_publisher(site):
    return start_traced_command(site, ["-e", "inject=renameat2:delay_exit=3s"], [*DELIVER_COMMAND, "--follow"])


def test_rejected_product_event_delays_no_other_event_or_file(site, webhook):
    arguments = "deliver", "--to", "inbox", *webhook.options
    for name in "first", "second":
        send_member(site, name, name)
    site.run_releases(*arguments)
    site.send_file("later")
    webhook.status = 400
    site.run_releases(*arguments, "--product-timeout", "0s", exit_code=1)
    expected_events = [("product.incomplete", "first"), ("product.incomplete", "second")]
    assert sorted(list_product_events(webhook)) == expected_events and (site.inbox / "later").exists()
    webhook.status, webhook.events = 204, []
    site.run_releases(*arguments, "--product-timeout", "0s")
    assert sorted(list_product_events(webhook)) == expected_events


def test_delivered_member_that_the_store_has_lost_still_counts(site, webhook):
    send_member(site, "lost", "order")
    site.run_releases("deliver", *webhook.options)
    run_sql(site.fleet, "UPDATE files SET outcome = 'lost' WHERE file_id = 'lost'")
    send_member(site, "kept", "order")
    site.run_releases("deliver", *webhook.options)
    assert list_product_events(webhook) == [("product.completed", "order")]


def test_replacement_is_no_further_member(site, webhook):
    send_member(site, "blue", "order")
    send_member(site, "blue-2", "order", "--replaces", "blue")
    site.run_releases("deliver", *webhook.options)
    assert list_product_events(webhook) == []
    send_member(site, "red", "order")
    site.run_releases("deliver", *webhook.options)
    assert list_product_events(webhook) == [("product.completed", "order")]


def test_termination_waits_for_the_record_of_a_publication(site):
    site.send_file("scene")
    with start_slow_publisher(site) as process:
        try:
            wait_until((site.inbox / "scene").exists)
        finally:
            process.terminate()
    assert process.returncode == -signal.SIGTERM
    (site.inbox / "scene").unlink()
    site.run_releases("deliver", "--to", "inbox")
    assert os.listdir(site.inbox) == []


def update_history_id(site):
    """A trigger increments SQLite's schema_version, as a restore does, so a delivery would wait for a ground node."""
    run_sql(site.fleet, "UPDATE catalog_state SET complete_history_id = rtrim(complete_history_id, '0123456789')"
                        " || (SELECT schema_version FROM pragma_schema_version)", "SELECT 1")


def test_publication_is_remembered_while_the_catalog_refuses_its_record(site):
    site.send_file("scene")
    site.ground.stop()
    with ExitStack() as cleanup:
        with refuse_rows(site.fleet, "deliveries", "UPDATE", "state", "published"):
            update_history_id(site)
            process = cleanup.enter_context(subprocess.Popen([*DELIVER_COMMAND, "--follow"], cwd=site.directory))
            cleanup.callback(process.kill)
            wait_until((site.inbox / "scene").exists)
            for path in site.inbox / "scene", *site.inbox.glob(".partial-staging.d/*"):  # Also the tombstone.
                path.unlink()
            time.sleep(1)
            assert read_delivery(site, "scene") == "staged"
        update_history_id(site)
        wait_until(lambda: read_delivery(site, "scene") == "finished")
    assert [path.name for path in site.inbox.rglob("*")] == [".partial-staging.d"]


def test_future_start_time_applies_to_every_run(site):
    for file_id in "first", "second":
        site.send_file(file_id)
        for arguments in ["deliver", "--to", "inbox"], ["list", "--cursor", "cursor"]:
            assert site.run_releases(*arguments, "--since", "2100-01-01") == []
    assert site.read_json("releases", "backlog")[0]["file_count"] == 0


def test_backlog_shows_a_tenant_whose_delivery_cannot_start(site, webhook):
    site.send_file("scene")
    (site.directory / "secret").write_text("")
    site.run_releases("deliver", *webhook.options, exit_code=2)
    output = run_crossflow("releases", "backlog", "--json", "--store", "store", cwd=site.directory, env={}).stdout
    assert [json.loads(line)["file_count"] for line in output.splitlines()] == [1]


def test_short_second_secret_is_refused(site, webhook):
    site.send_file("scene")
    (site.directory / "secret").write_bytes(base64.encodebytes(bytes(24)) + base64.encodebytes(bytes(16)))
    site.run_releases("deliver", *webhook.options, exit_code=2)


def test_named_files_are_delivered_once_despite_an_unknown_one(site):
    site.send_file("scene")
    assert site.run_releases("deliver", "--to", "inbox", "--again", "none", "scene", "scene", exit_code=5) == ["scene"]


def test_name_that_the_bucket_refuses_gets_a_fallback(site, proxy):
    site.send_file("scene", "orbit/. /scene")
    assert site.run_releases("deliver", "--to", f"s3://{BUCKET}") == ["scene"]


def test_upload_keeps_its_parts_at_the_quota(site, proxy):
    site.send_file("large", content="x" * 18_000_000)
    proxy.select_error = lambda request: "partNumber=2" in request.path and (400, "XMinioAdminBucketQuotaExceeded")
    site.run_releases("deliver", "--to", f"s3://{BUCKET}", exit_code=1)
    proxy.select_error = lambda request: "partNumber=1" in request.path and (400, "RepeatedPart")
    assert site.run_releases("deliver", "--to", f"s3://{BUCKET}") == ["large"]


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_name_below_another_mount_gets_a_fallback(site):
    site.send_file("scene", "raw/scene")
    (site.inbox / "raw").mkdir()
    prefix = "unshare", "--mount", "sh", "-ec", 'mount -t tmpfs none inbox/raw; exec "$@"', "sh"
    subprocess.run([*prefix, *DELIVER_COMMAND], cwd=site.directory)
    assert read_tree(site.inbox) == {"by-id/scene/raw/scene": "scene"}


def test_fetch_fails_if_its_output_directory_disappears(site):
    for file_id in "first", "second":
        site.send_file(file_id)
    output_directory = site.directory / "output"
    command = [BINARY, "releases", "fetch", *STORE_OPTIONS, "--ca", "keys/ca.crt", "--output", output_directory]
    strace_options = ["-P", output_directory / TENANT / "second", "-e", "inject=/mkdir:error=ENOENT"]
    assert start_traced_command(site, strace_options, command).wait(TIMEOUT_S) == 1


def test_file_that_is_taken_after_a_crash_in_its_publication_needs_no_operator(site):
    if subprocess.run(["mknod", site.directory / "whiteout", "c", "0", "0"]).returncode != 0:
        pytest.skip("the volume has no whiteouts")
    site.send_file("scene", "orbit/scene")
    trace_delivery(site, "-P", site.inbox / "orbit", "-e", "trace=fsync", "-e", "inject=fsync:signal=KILL")
    (site.inbox / "orbit/scene").unlink()
    assert site.run_releases("deliver", "--to", "inbox") == ["scene"] and read_tree(site.inbox) == {}


def test_object_that_appears_after_its_refused_completion_is_not_repeated(site, proxy):
    """As when the bucket is still executing the completion of a killed process."""
    def refuse_completion(request):
        if request.command == "DELETE" and "uploadId" in request.path:
            proxy.select_error = lambda request: None
            proxy.minio.send_request(f"{BUCKET}/scene", "--request", "PUT", "--data-binary", "pixels")
        return request.command == "POST" and "uploadId" in request.path and (400, "InvalidPart")

    site.send_file("scene", content="pixels")
    proxy.select_error = refuse_completion
    assert site.run_releases("deliver", "--to", f"s3://{BUCKET}") == ["scene"]
    assert re.findall("<Key>(.*?)</Key>", proxy.minio.send_request(f"{BUCKET}?list-type=2")) == ["scene"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a taken object and a lost upload leave the same state")
def test_upload_that_is_lost_in_its_completion_needs_no_operator(site, proxy):
    def lose_first_upload(request):
        if request.command == "POST" and "uploadId" in request.path:
            proxy.select_error = lambda request: None
            proxy.minio.send_request(request.path.lstrip("/"), "--request", "DELETE")

    site.send_file("scene")
    proxy.select_error = lose_first_upload
    subprocess.run([*DELIVER_COMMAND[:-1], f"s3://{BUCKET}"], cwd=site.directory)
    site.run_releases("deliver", "--to", f"s3://{BUCKET}")


@pytest.mark.parametrize("state", ["finished", "retried", "interrupted"])
def test_delivery_that_starts_during_a_restore_repeats_no_file(site, webhook, state):
    site.send_file("scene")
    webhook.status = 500 if state == "retried" else 204
    if state == "interrupted":
        trace_delivery(site, "-e", "inject=/unlink:signal=KILL")
    else:
        site.run_releases("deliver", "--to", "inbox", *webhook.options, exit_code=int(state == "retried"))
    (site.inbox / "scene").unlink()
    site.ground.stop()
    back_up_catalog(site.fleet)
    remove_catalog(site.fleet)
    assert subprocess.run(DELIVER_COMMAND, cwd=site.directory).returncode != 0
    restore_catalog(site.fleet)
    assert subprocess.run(DELIVER_COMMAND, cwd=site.directory).returncode != 0
    adopt_store(site.fleet)
    assert site.run_releases("deliver", "--to", "inbox") == ([] if state == "finished" else ["scene"])
    assert read_tree(site.inbox) == {}


@pytest.mark.parametrize("fault", ["kill", "lost reply"])
def test_object_that_is_taken_before_the_record_of_its_publication_is_not_repeated(site, proxy, fault):
    class TakingHandler(ProxyHandler):
        def do_POST(self):
            if "uploadId" not in self.path or taken_objects:
                return super().do_POST()
            self.wfile, self.close_connection = io.BytesIO(), True
            super().do_POST()
            taken_objects.append(proxy.minio.send_request(f"{BUCKET}/scene"))
            proxy.minio.send_request(f"{BUCKET}/scene", "--request", "DELETE")
            if fault == "kill":
                process.kill()

    site.send_file("scene")
    proxy.RequestHandlerClass, taken_objects = TakingHandler, []
    process = subprocess.Popen([*DELIVER_COMMAND[:-1], f"s3://{BUCKET}"], cwd=site.directory)
    assert process.wait() != 0 and taken_objects[0].endswith("\nscene")
    assert "--again" in site.run_command("releases", "deliver", "--to", f"s3://{BUCKET}", exit_code=1).stderr
    assert "<Key>" not in proxy.minio.send_request(f"{BUCKET}?list-type=2")
    site.run_releases("deliver", "--abandon", "scene")
    assert site.read_json("releases", "backlog")[0]["file_count"] == 0


def test_repetition_of_a_retried_file_outlasts_a_failed_copy(site, webhook):
    site.send_file("scene")
    webhook.status = 500
    site.run_releases("deliver", "--to", "inbox", *webhook.options, exit_code=1)
    (site.inbox / "scene").unlink()
    site.run_releases("deliver", "--to", "missing", "--again", "scene", exit_code=1)
    assert site.run_releases("deliver", "--to", "inbox") == ["scene"] and read_tree(site.inbox) == {"scene": "scene"}


def test_hung_store_is_reported(site):
    site.send_file("scene")
    record_path = site.directory / "store/.crossflow/catalog"
    command = ["strace", "-f", "-o", "/dev/null", "-P", record_path, "-e", "inject=openat:delay_enter=16s"]
    result = subprocess.run([*command, BINARY, "releases", "list", "--store", site.directory / "store"],
                            capture_output=True, text=True)
    assert "has not returned for 10 s" in result.stderr
