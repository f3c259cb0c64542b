"""A released version is killed with transfers in progress, and this version finishes them."""

import json
import os
import random
import shutil
import signal
import subprocess
from contextlib import ExitStack

import local_fleet
import pytest
from local_fleet import PREVIOUS_BINARY, REPOSITORY, TENANT, create_fleet, run_crossflow, wait_until
from minio_server import BUCKET, MINIO_PROGRAM, MinioServer

RELEASED_BINARIES = sorted(REPOSITORY.glob("build/released/*/crossflow"))
RELEASED_COMMITS = [path.parent.name for path in RELEASED_BINARIES]
# No content, content in the index, one segment, and two segments.
FILE_SIZES = [0, 1000, 100_000, 9_000_000]
PLAN = "start_s,end_s,node_a,terminal_a,node_b,terminal_b,rate_mbps\n0,3600,source,0,station,0,100\n"


class UpgradeFixture:
    """A satellite with a watched directory, a station and a ground node."""

    def __init__(self, fleet, minio):
        self.fleet = fleet
        self.contents = {}
        self.source = fleet.add_chain(rate_mbps=100)
        self.ground = fleet.nodes["ground"]
        self.store = f"s3://{BUCKET}/site" if minio else fleet.store_directory
        self.ground.settings["store"] = {"locations": [self.store]}
        self.ground.environment = minio.client_environment if minio else {}
        for name in "inputs", "watched":
            (fleet.directory / name).mkdir()
        self.source.settings["watch"] = [{"directory": "watched", "tenant": TENANT, "settle_s": 0.1}]

    def write_file(self, directory, name, size):
        self.contents[name] = random.Random(name).randbytes(size)
        temporary_path = self.fleet.directory / "input.tmp"
        temporary_path.write_bytes(self.contents[name])
        return temporary_path.rename(self.fleet.directory / directory / name)

    def send_file(self, name, size, *arguments):
        self.source.send_files("--file-id", name, *arguments, self.write_file("inputs", name, size))

    def publish_change(self, *arguments):
        run_crossflow(*arguments, "--keys", self.fleet.directory / "keys", "--socket", self.ground.socket_path)

    def get_documents(self):
        state = json.loads(run_crossflow("policy", "show", "--json", "--socket", self.source.socket_path).stdout)
        return {key: state[key] for key in ("tenants", "contact_count", "revoked")}

    def get_transfers(self):
        return {item["name"]: item for item in self.source.send_request("GET", "/v1/transfers").json["transfers"]}

    def wait_for_receipts(self):
        def list_acknowledged_names():
            return {name for name, item in self.get_transfers().items() if item["state"] == "acknowledged"}

        wait_until(lambda: list_acknowledged_names() == self.contents.keys())

    def count_stored_segments(self):
        return self.ground.get_report()["receiver"]["stored_segments"]

    def run_releases(self, *arguments):
        environment = os.environ | self.ground.environment
        result = run_crossflow("releases", *arguments, "--store", self.store, "--json", env=environment)
        return [json.loads(line) for line in result.stdout.splitlines()]

    def list_receipts(self):
        return sorted((record["name"], record["receipt"]["signature"]) for record in self.run_releases("list"))


@pytest.fixture(params=RELEASED_BINARIES, ids=RELEASED_COMMITS)
def released_binary(request, monkeypatch):
    monkeypatch.setattr(local_fleet, "BINARY", request.param)


@pytest.fixture(params=["directory", "s3"])
def site(request, released_binary):
    if request.param == "s3" and not MINIO_PROGRAM.exists():
        pytest.skip("MinIO is not installed; run scripts/install-minio.sh")
    with create_fleet() as fleet, ExitStack() as cleanup:
        minio = MinioServer(fleet.directory) if request.param == "s3" else None
        if minio:
            cleanup.callback(minio.kill_process)
            minio.start_process()
        yield UpgradeFixture(fleet, minio)


@pytest.mark.parametrize("binary", RELEASED_BINARIES, ids=RELEASED_COMMITS)
def test_version_differs_from_every_release(binary):
    assert subprocess.check_output([binary, "--version"], text=True) != run_crossflow("--version").stdout


def write_released_state(site):
    site.fleet.start_nodes()
    site.fleet.issue_keys("satellite", "retired")
    site.publish_change("policy", "set", TENANT, "--weight", "3")
    site.publish_change("keys", "revoke", "retired")
    (site.fleet.directory / "links.csv").write_text(PLAN)
    site.publish_change("plan", "publish", site.fleet.directory / "links.csv", "--epoch", "now")
    site.write_file("watched", "watched-before", 5000)
    for size in FILE_SIZES:
        site.send_file(f"delivered-{size}", size)
    site.wait_for_receipts()
    for name in "policy.1", "contacts.1":
        wait_until((site.fleet.directory / "source/fleet" / name).exists)

    segment_count = site.count_stored_segments()
    site.send_file("partial", 50_000_000)
    wait_until(lambda: site.count_stored_segments() > segment_count)
    site.ground.stop(signal.SIGKILL)
    site.fleet.nodes["station"].stop(signal.SIGKILL)
    for size in FILE_SIZES:
        site.send_file(f"queued-{size}", size, "--priority", "urgent", "--metadata", "orbit=7")
    site.send_file("paused", 2000)
    site.source.run_client("pause", f"{TENANT}/paused")


def test_state_of_a_released_version_opens_whole_and_its_transfers_finish(site, monkeypatch):
    def describe_transfers():
        keys = ("file_id", "size_bytes", "sha256", "priority", "accepted_time")
        return {name: [item[key] for key in keys] for name, item in site.get_transfers().items()}

    write_released_state(site)
    documents, transfers, receipts = site.get_documents(), describe_transfers(), site.list_receipts()
    assert "partial" not in dict(receipts)
    site.source.stop(signal.SIGKILL)

    monkeypatch.undo()
    site.source.start()
    wait_until(lambda: site.source.send_request("GET", "/v1/transfers").status == 200)
    assert site.get_documents() == documents
    assert describe_transfers() == transfers
    assert site.get_transfers()["paused"]["state"] == "paused"

    site.fleet.start_nodes()
    site.source.run_client("resume", f"{TENANT}/paused")
    site.write_file("watched", "watched-after", 5000)
    site.wait_for_receipts()
    assert site.source.get_report()["intake"]["watch_accepted_files"] == 1
    assert [name for name, _ in site.list_receipts()] == sorted(site.contents)
    assert set(receipts) <= set(site.list_receipts())
    assert {"orbit": "7"} in [record["metadata"] for record in site.run_releases("list")]
    output_directory = site.fleet.directory / "fetched"
    site.run_releases("fetch", "--ca", site.fleet.directory / "keys/ca.crt", "--output", output_directory)
    for name, content in site.contents.items():
        assert [path.read_bytes() == content for path in output_directory.glob(f"{TENANT}/*/{name}")] == [True], name


def test_files_that_a_released_version_committed_but_did_not_publish_finish(released_binary, monkeypatch):
    with create_fleet() as fleet:
        site = UpgradeFixture(fleet, minio=None)
        fleet.start_nodes()
        tenant_path = fleet.store_directory / TENANT
        tenant_path.touch()  # Makes each publication fail.
        for name in "intact", "damaged":
            for size in 1000, 9_000_000:
                site.send_file(f"{name}-{size}", size)
        wait_until(lambda: len(list(fleet.store_directory.glob(".crossflow/ledger/*/*.json"))) == len(site.contents))
        for node in fleet.nodes.values():
            node.stop(signal.SIGKILL)
        damaged_paths = list(fleet.store_directory.glob(".crossflow/staging/*/*/damaged-*"))
        assert len(damaged_paths) == 2
        for path in damaged_paths:
            path.write_bytes(bytes(path.stat().st_size))
        tenant_path.unlink()

        monkeypatch.undo()
        fleet.start_nodes()
        wait_until(lambda: site.source.send_request("GET", "/v1/transfers").status == 200)
        site.wait_for_receipts()
        for name, content in site.contents.items():
            assert (tenant_path / name / name).read_bytes() == content, name


def test_operator_resolves_missing_files_that_a_released_version_committed(released_binary, monkeypatch):
    with create_fleet() as fleet:
        site = UpgradeFixture(fleet, minio=None)
        fleet.start_nodes()
        tenant_path = fleet.store_directory / TENANT
        tenant_path.touch()  # Makes each publication fail.
        for name in "lost", "published":
            site.send_file(name, 100_000)
        wait_until(lambda: len(list(fleet.store_directory.glob(".crossflow/ledger/*/*.json"))) == 2)
        for node in fleet.nodes.values():
            node.stop(signal.SIGKILL)
        shutil.rmtree(fleet.store_directory / ".crossflow/staging")
        for path in fleet.store_directory.glob(".crossflow/**/*.unpublished"):
            path.unlink()  # In format 2, these would tell that the files were never published.
        tenant_path.unlink()

        monkeypatch.undo()
        fleet.start_nodes()
        socket_option = "--socket", site.ground.socket_path
        wait_until(lambda: run_crossflow("store", "show", *socket_option).stdout.count("unresolved: ") == 2)
        assert f"{TENANT}/lost" in site.ground.get_faults()["publication"]
        assert "acknowledged" not in {transfer["state"] for transfer in site.get_transfers().values()}
        wait_until(lambda: {transfer["wait_reason"] for transfer in site.get_transfers().values()} == {"receipt"})
        for name in site.contents:
            run_crossflow("store", "resolve", *socket_option, "--as", name, f"{TENANT}/{name}")
        site.wait_for_receipts()
        assert [path.read_bytes() for path in tenant_path.glob("*/*")] == [site.contents["lost"]]
        assert "publication" not in site.ground.get_faults()


@pytest.mark.parametrize("has_intent", [False, True])
def test_missing_file_that_format_2_saw_unpublished_is_sent_again(monkeypatch, has_intent):
    if not PREVIOUS_BINARY.exists():
        pytest.skip("the last release is not built; run scripts/build-released.sh")
    monkeypatch.setattr(local_fleet, "BINARY", PREVIOUS_BINARY)
    with create_fleet() as fleet:
        site = UpgradeFixture(fleet, minio=None)
        fleet.start_nodes()
        tenant_path = fleet.store_directory / TENANT
        tenant_path.touch()  # Makes each publication fail.
        site.send_file("lost", 100_000)
        wait_until(lambda: list(fleet.store_directory.glob(".crossflow/**/*.unpublished")))
        for node in fleet.nodes.values():
            node.stop(signal.SIGKILL)
        shutil.rmtree(fleet.store_directory / ".crossflow/staging")
        tenant_path.unlink()
        # The node has an intent during each repetition of the rename, so the time of the kill decides if one remains.
        intent_directory = fleet.store_directory / ".crossflow/ledger/.intents"
        for path in intent_directory.iterdir():
            path.unlink()
        if has_intent:
            [marker_path] = fleet.store_directory.glob(".crossflow/**/*.unpublished")
            (intent_directory / f"{marker_path.name.split('.')[-2]}-{0:032}").touch()

        monkeypatch.undo()
        fleet.start_nodes()
        if has_intent:
            wait_until(lambda: "publication" in site.ground.get_faults())
            run_crossflow("store", "resolve", "--socket", site.ground.socket_path, "--as", "lost", f"{TENANT}/lost")
        wait_until(lambda: site.source.send_request("GET", "/v1/transfers").status == 200)
        site.wait_for_receipts()
        assert [path.read_bytes() for path in tenant_path.glob("*/*")] == [site.contents["lost"]]


def test_log_usage_and_delivery_include_the_releases_of_every_version(site, monkeypatch):
    """Version 0.1.0 wrote no log. A cursor of 0.2.0 names only the last three chains of a ground node."""
    cursor_option = "--cursor", site.fleet.directory / "cursor"

    def release_file(name):
        for node in site.fleet.nodes.values():
            node.stop(signal.SIGKILL)
        site.fleet.start_nodes()
        site.send_file(name, 1000, "--wait")

    def list_names(*arguments):
        return sorted(record["name"] for record in site.run_releases("list", *arguments))

    site.fleet.start_nodes()
    site.send_file("first", 1000, "--wait")
    monkeypatch.setattr(local_fleet, "BINARY", PREVIOUS_BINARY)
    for index in range(5):
        release_file(f"listed-{index}")
    listed_names = list_names(*cursor_option)
    assert "listed-4" in listed_names
    release_file("unlisted")

    monkeypatch.undo()
    release_file("new")
    names = sorted(site.contents)
    options = {"env": os.environ | site.ground.environment}
    usage_command = local_fleet.BINARY, "usage", "--json", "--store", site.store
    wait_until(lambda: subprocess.run(usage_command, capture_output=True, **options).returncode == 0)
    assert json.loads(run_crossflow(*usage_command[1:], **options).stdout)["file_count"] == len(names)
    assert sorted(listed_names + list_names(*cursor_option)) == names
    assert list_names(*cursor_option) == []
    assert list_names("--cursor", site.fleet.directory / "new-cursor") == names
    inbox = site.fleet.directory / "inbox"
    inbox.mkdir()
    run_crossflow("releases", "deliver", "--store", site.store, "--tenant", TENANT, "--to", inbox, **options)
    assert {path.name: path.read_bytes() for path in inbox.iterdir()} == site.contents
