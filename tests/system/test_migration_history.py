"""A store that each released version has written in turn, and that was killed under load, opens whole."""

import os
import random
import signal
import subprocess

import pytest
from legacy_site import COMMITS, create_site, get_released_binary
from local_fleet import TENANT, wait_until
from minio_server import BUCKET
from test_migration import list_manifests

FILE_COUNT = 150
NAMES = ["plain", "with space", "ünïcödé-日本", "quote'\"$1%s", "a/b/c", "x" * 200]


def queue_files(site, prefix, generator, contents):
    """The file IDs resemble each other's markers and delivery records. Some files have several segments."""
    for index in range(FILE_COUNT):
        file_id = f"{prefix}{index // 5}{['', '.json', '.finished', '.copy', '.0.published'][index % 5]}"
        contents[file_id] = file_id + "\n" + "x" * (3_000_000 if index % 50 == 49 else generator.randrange(3000))
        options = ["--name", f"{file_id}-{NAMES[index % len(NAMES)]}", "--metadata", "note=é \"\\"]
        site.send_file(file_id, *options, content=contents[file_id])


def take_files(site, taken_ids):
    """The tenant takes each file at once, so a repetition would arrive under the same name."""
    for path in list(site.inbox.rglob("*")):
        if path.is_file() and ".partial" not in str(path):
            taken_ids.append(path.read_text().split("\n")[0])
            path.unlink()


@pytest.mark.parametrize("backend", ["directory", "s3"])
def test_store_of_all_versions_releases_lists_and_delivers_each_file_once(backend):
    generator = random.Random(int(os.environ.get("CROSSFLOW_TEST_SEED", "1")))
    contents, taken_ids = {}, []
    with create_site(COMMITS[0], backend, store_count=2) as site:

        def count_open_transfers():
            return site.source.get_report()["sender"]["open_transfers"]

        for number, commit in enumerate(COMMITS):
            site.stop_nodes()
            for node in site.fleet.nodes.values():
                node.binary = site.released_binary = get_released_binary(commit)
            site.fleet.start_nodes()
            wait_until(lambda: count_open_transfers() == 0)
            site.release_files(f"first-{number}")
            contents[f"first-{number}"] = f"first-{number}"
            if number > 0:
                wait_until(lambda: site.run_command(
                    "releases", "list", "--since", "1h", *site.get_store_options(), exit_code=None).returncode == 0)
                site.list_ids("--cursor", "cursor")
                site.deliver_files(*(["--remove-after", "0s"] if number == 2 else []))
                take_files(site, taken_ids)
            site.ground.stop()
            if commit == COMMITS[-1] and not site.minio:
                site.run_command("releases", "compact", "--older-than", "0s", *site.get_store_options())
            queue_files(site, f"v{number}-", generator, contents)
            site.ground.start()
            remaining_count = generator.randrange(FILE_COUNT // 2, FILE_COUNT)
            wait_until(lambda: count_open_transfers() <= remaining_count, interval_s=0.001)
            site.ground.stop(signal.SIGKILL)

        command = site.released_binary, "releases", "deliver", "--follow", "--tenant", TENANT, "--to", site.inbox
        options = {"env": os.environ | site.ground.environment, "stdout": subprocess.DEVNULL}
        with subprocess.Popen([*command, *site.get_store_options()], **options) as delivery:
            try:
                wait_until(lambda: list(site.inbox.glob("v3-*")), interval_s=0.001)
            finally:
                delivery.kill()
        take_files(site, taken_ids)
        manifests = list_manifests(site)

        site.upgrade_nodes()
        wait_until(lambda: count_open_transfers() == 0)
        migrated_manifests = list_manifests(site)
        assert sorted(migrated_manifests) == sorted(contents)
        assert {file_id: migrated_manifests[file_id] for file_id in manifests} == manifests
        site.run_command("releases", "verify", "--skip-removed", "--ca", "keys/ca.crt", *site.get_store_options())
        site.deliver_files("--remove-after", "0s")
        take_files(site, taken_ids)
        assert sorted(taken_ids) == sorted(contents)
        assert site.list_ids("--cursor", "cursor") == sorted(file_id for file_id in contents if file_id[:3] == "v3-")
        assert not list(site.directory.glob(f"store*/{TENANT}/*"))


@pytest.mark.parametrize("backend", ["directory", "s3"])
def test_product_and_cursor_continue_across_the_batches_of_the_migration(backend):
    """A batch has 2,000 files, and a bucket lists 1,000 names at a time."""
    member_count = 2100
    with create_site(COMMITS[-1], backend) as site:
        for index in range(member_count):
            (site.directory / "inputs" / str(index)).write_text(str(index))
        options = "--wait", "--metadata=crossflow.product=orbit"
        options += (f"--metadata=crossflow.product_file_count={member_count + 2}",)
        command = "send", "--socket", site.source.socket_path, "--tenant", TENANT
        site.run_command(*command, *options, *(site.directory / "inputs").iterdir())
        assert len(site.deliver_files()) == len(site.list_ids("--cursor", "cursor")) == member_count
        site.send_file("later", *options)
        site.upgrade_nodes()
        assert site.list_ids("--cursor", "cursor") == site.deliver_files() == ["later"]
        site.send_file("new", *options)
        assert site.deliver_files() == ["new", "orbit completed"]


@pytest.mark.parametrize("area", ["staging", "ledger", "log", "history", "deliveries", "commands"])
def test_listed_prefix_without_objects_does_not_stop_the_migration(area):
    """A PUT whose client is killed can leave an empty directory in MinIO, which then lists the parent as a prefix."""
    with create_site(COMMITS[-1], "s3") as site:
        site.release_files("scene")
        site.stop_nodes()
        (site.directory / "minio" / BUCKET / "store/.crossflow" / area / TENANT / "large.1").mkdir(parents=True)
        listing = site.minio.send_request(f"{BUCKET}?delimiter=%2F&prefix=store%2F.crossflow%2F{area}%2F")
        assert f"<Prefix>store/.crossflow/{area}/{TENANT}/</Prefix>" in listing
        site.migrate_stores()
        site.upgrade_nodes()
        site.release_files("later")
        assert site.deliver_files() == ["later", "scene"]
