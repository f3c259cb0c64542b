"""One failure stops only its own delivery, and the commands of the receiving side report what they omit."""

import base64
import json
import os
import shutil
import signal
import subprocess

import pytest
import test_tenant_delivery
from local_fleet import BINARY, TENANT, TIMEOUT_S, run_crossflow, wait_until
from minio_server import BUCKET
from test_delivery_safety import DELIVER_COMMAND, get_record_path, trace_delivery
from test_tenant_delivery import read_tree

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
    assert list_product_events(webhook) == expected_events and (site.inbox / "later").exists()
    webhook.status, webhook.events = 204, []
    site.run_releases(*arguments, "--product-timeout", "0s")
    assert sorted(list_product_events(webhook)) == expected_events


def test_member_that_the_ledger_has_lost_still_counts(site, webhook):
    members_directory = site.directory / "store/.crossflow/deliveries" / TENANT / "order.members"
    members_directory.mkdir(parents=True)
    (members_directory / "lost").write_text("\n")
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


def test_publication_is_remembered_while_the_store_refuses_its_record(site):
    site.send_file("scene")
    record_path = site.directory / "store/.crossflow/deliveries" / TENANT / "scene.published"
    with start_slow_publisher(site) as process:
        try:
            wait_until((site.inbox / "scene").exists)
            (site.inbox / "scene").unlink()
            # A directory makes the record's rename fail, unless this test was too slow for it.
            if subprocess.run(["mkdir", record_path]).returncode == 0:
                retry_path = site.directory / "store/.crossflow/delivery-retries" / TENANT / "scene"
                wait_until(lambda: retry_path.exists() or record_path.with_suffix(".finished").exists())
                shutil.rmtree(record_path, ignore_errors=True)
            wait_until(record_path.with_suffix(".finished").exists)
        finally:
            process.kill()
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


def test_fetch_has_the_records_that_one_listing_omits(site):
    site.send_file("scene")
    command = [BINARY, "releases", "fetch", *STORE_OPTIONS, "--ca", "keys/ca.crt", "--output", "inbox"]
    # On Btrfs, a listing omits the records that a compaction replaces during it.
    ledger_directory = site.directory / "store/.crossflow/ledger" / TENANT
    strace_options = ["-P", ledger_directory, "-e", "inject=getdents64:retval=0:when=1"]
    start_traced_command(site, strace_options, command).wait(TIMEOUT_S)
    assert read_tree(site.inbox) == {f"{TENANT}/scene/scene": "scene"}


def test_file_that_is_taken_after_a_crash_in_its_publication_needs_no_operator(site):
    if subprocess.run(["mknod", site.directory / "whiteout", "c", "0", "0"]).returncode != 0:
        pytest.skip("the volume has no whiteouts")
    site.send_file("scene", "orbit/scene")
    trace_delivery(site, "-P", site.inbox / "orbit", "-e", "trace=fsync", "-e", "inject=fsync:signal=KILL")
    (site.inbox / "orbit/scene").unlink()
    assert site.run_releases("deliver", "--to", "inbox") == ["scene"] and read_tree(site.inbox) == {}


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


def test_delivery_that_starts_during_a_restore_repeats_no_file(site):
    site.send_file("scene")
    site.run_releases("deliver", "--to", "inbox")
    (site.inbox / "scene").unlink()
    for directory in site.directory.glob("store/.crossflow/deliver*"):
        shutil.rmtree(directory)
    subprocess.run(DELIVER_COMMAND, cwd=site.directory)
    assert read_tree(site.inbox) == {}


def deliver_during_restore(site):
    """Lets the tenant take its file, and runs a delivery while the records are absent."""
    (site.inbox / "scene").unlink()
    records_path = site.directory / "store/.crossflow/deliveries"
    backup_path = records_path.rename(site.directory / "backup")
    subprocess.run(DELIVER_COMMAND, cwd=site.directory)
    assert read_tree(site.inbox) == {}
    shutil.copytree(backup_path, records_path, dirs_exist_ok=True)


@pytest.mark.parametrize("has_failed_copy", [False, True])
def test_retry_that_starts_during_a_restore_repeats_no_file(site, webhook, has_failed_copy):
    site.send_file("scene")
    if has_failed_copy:
        site.run_releases("deliver", "--to", "missing", exit_code=1)
    webhook.status = 500
    site.run_releases("deliver", "--to", "inbox", *webhook.options, exit_code=1)
    deliver_during_restore(site)
    assert site.run_releases("deliver", "--to", "inbox") == ["scene"] and read_tree(site.inbox) == {}


def test_repetition_of_a_retried_file_outlasts_a_failed_copy(site, webhook):
    site.send_file("scene")
    webhook.status = 500
    site.run_releases("deliver", "--to", "inbox", *webhook.options, exit_code=1)
    (site.inbox / "scene").unlink()
    site.run_releases("deliver", "--to", "missing", "--again", "scene", exit_code=1)
    assert site.run_releases("deliver", "--to", "inbox") == ["scene"] and read_tree(site.inbox) == {"scene": "scene"}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a record that is still to come may never have existed")
def test_interrupted_delivery_that_resumes_during_a_restore_repeats_no_file(site):
    site.send_file("earlier")
    site.run_releases("deliver", "--to", "inbox")
    (site.inbox / "earlier").unlink()
    site.send_file("scene")
    trace_delivery(site, "-P", get_record_path(site, "scene.copy").relative_to(site.directory),
                   "-e", "inject=/unlink:signal=KILL")
    deliver_during_restore(site)


def test_hung_store_is_reported(site):
    site.send_file("scene")
    record_path = site.directory / "store/.crossflow/ledger" / TENANT / "scene.json"
    command = ["strace", "-f", "-o", "/dev/null", "-P", record_path, "-e", "inject=openat:delay_enter=16s"]
    result = subprocess.run([*command, BINARY, "releases", "list", "--store", site.directory / "store"],
                            capture_output=True, text=True)
    assert "has not returned for 10 s" in result.stderr
