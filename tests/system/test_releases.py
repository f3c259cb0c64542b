"""`crossflow releases`, on files that real nodes have delivered."""

import fcntl
import hashlib
import json
import os
import shutil
import signal
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest
from local_fleet import BINARY, TENANT, LocalFleet, create_fleet, run_crossflow, wait_until


@pytest.fixture
def chain() -> Iterator[LocalFleet]:
    with create_fleet() as fleet:
        fleet.add_chain()
        fleet.start_nodes()
        yield fleet


def deliver_file(fleet: LocalFleet, name: str, content: bytes = b"pixels") -> Any:
    (fleet.directory / name).write_bytes(content)
    return fleet.nodes["source"].send_files("--wait", fleet.directory / name)[-1]


def run_releases(fleet: LocalFleet, command: str, *arguments: str | Path, exit_code: int = 0) -> str:
    if command != "list":
        arguments += ("--ca", fleet.directory / "keys/ca.crt")
    result = run_crossflow("releases", command, "--store", fleet.store_directory, *arguments, exit_code=exit_code)
    return result.stdout + result.stderr


def test_list_prints_manifests_oldest_first_even_after_removal(chain: LocalFleet) -> None:
    transfers = [deliver_file(chain, name) for name in ("c.tif", 'día "1".tif', "a.tif")]
    shutil.rmtree(chain.get_release_path(transfers[0]).parent)
    manifests = [json.loads(line) for line in run_releases(chain, "list", "--json").splitlines()]
    assert [Path(manifest["location"]) for manifest in manifests] == list(map(chain.get_release_path, transfers))
    assert manifests[0]["sha256"] == hashlib.sha256(b"pixels").hexdigest()
    assert manifests[0]["satellite"] == "source"
    assert 'día "1".tif' in run_releases(chain, "list")
    assert run_releases(chain, "list", "--json", "--tenant", "other") == ""
    assert "has not been released" in run_releases(chain, "list", "--tenant", TENANT, "unknown", exit_code=5)
    assert f"{transfers[0]['file_id']}: FAILED: the file is gone" in run_releases(chain, "verify", exit_code=1)
    assert run_releases(chain, "verify", "--skip-removed").count("OK, signed by ground") == 2
    run_releases(chain, "verify", "--tenant", TENANT, transfers[0]["file_id"], exit_code=5)


def test_follow_prints_each_release_once(chain: LocalFleet) -> None:
    output_path = chain.directory / "follow.jsonl"
    command = [str(BINARY), "releases", "list", "--follow", "--json", "--store", str(chain.store_directory)]
    file_ids: list[str] = []
    with output_path.open("w") as output, subprocess.Popen(command, stdout=output) as follower:
        try:
            for name in "abc":
                file_ids.append(deliver_file(chain, name)["file_id"])
                wait_until(lambda: file_ids[-1] in output_path.read_text())
        finally:
            follower.kill()
    assert [json.loads(line)["file_id"] for line in output_path.read_text().splitlines()] == file_ids
    assert file_ids[0] in run_releases(chain, "list", "--follow", "--tenant", TENANT, file_ids[0])


@pytest.mark.parametrize("command", ["verify", "fetch"])
def test_store_that_vanishes_during_a_command_gives_no_partial_answer(chain: LocalFleet, command: str) -> None:
    deliver_file(chain, "a")
    chain.nodes["ground"].stop()
    option = "--skip-removed" if command == "verify" else f"--output={chain.directory}/output"
    # A write lease holds the command's open() of the record until the store is gone.
    previous_handler = signal.signal(signal.SIGIO, signal.SIG_IGN)
    with ThreadPoolExecutor() as executor, (chain.store_directory / ".crossflow/catalog").open() as record:
        fcntl.fcntl(record, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        output = executor.submit(run_releases, chain, command, option, exit_code=4)
        wait_until(lambda: fcntl.fcntl(record, fcntl.F_GETLEASE) != fcntl.F_WRLCK)
        chain.store_directory.rename(chain.directory / "unmounted")
    signal.signal(signal.SIGIO, previous_handler)
    assert "holds no delivery store" in output.result()


def test_fetch_copies_only_intact_files(chain: LocalFleet) -> None:
    intact, damaged = deliver_file(chain, "intact.tif"), deliver_file(chain, "damaged.tif")
    chain.get_release_path(damaged).write_bytes(b"Pixels")
    output_directory = chain.directory / "output"
    output = run_releases(chain, "fetch", "--output", output_directory, exit_code=1)
    assert f"{damaged['file_id']}: FAILED: the file has SHA-256" in output
    copies = {path: path.read_bytes() for path in output_directory.rglob("*") if path.is_file()}
    assert copies == {output_directory / TENANT / intact["file_id"] / "intact.tif": b"pixels"}


def test_manifest_verifies_without_a_store_unless_it_is_changed_or_foreign(chain: LocalFleet) -> None:
    file_path = chain.get_release_path(deliver_file(chain, "image.tif"))
    manifest = json.loads(run_releases(chain, "list", "--json"))
    manifest_path = chain.directory / "manifest.json"

    def verify_manifest(changes: dict[str, str], key_directory: str, exit_code: int) -> str:
        manifest_path.write_text(json.dumps(manifest | changes, indent=2), encoding="utf-8-sig", newline="\r\n")
        ca_path = chain.directory / key_directory / "ca.crt"
        arguments = ("--manifest", manifest_path, "--file", file_path, "--ca", ca_path)
        return run_crossflow("releases", "verify", *arguments, exit_code=exit_code).stdout

    assert "OK" in verify_manifest({}, "keys", exit_code=0)
    assert "the receipt is not valid" in verify_manifest({"satellite": "other"}, "keys", exit_code=1)
    run_crossflow("keys", "init", "--keys", chain.directory / "foreign-keys")
    assert "the receipt is not valid" in verify_manifest({}, "foreign-keys", exit_code=1)


def test_verify_reports_files_that_are_lost_replaced_or_taken(chain: LocalFleet) -> None:
    paths = {name: chain.get_release_path(deliver_file(chain, name)) for name in ("lost", "link", "fifo", "taken")}
    for path in paths.values():
        path.unlink()
    paths["link"].symlink_to(chain.directory / "link")
    os.mkfifo(paths["fifo"])
    paths.pop("taken").parent.rmdir()
    output = run_releases(chain, "verify", "--skip-removed", exit_code=1)
    assert [name for name, path in paths.items() if f"{path.parent.name}: FAILED" not in output] == []
    assert "1 releases that were taken" in output


def test_verify_refuses_only_receipts_that_follow_a_revocation(chain: LocalFleet) -> None:
    deliver_file(chain, "image.tif")
    ca_path = chain.directory / "keys/ca.crt"
    certificate = ca_path.read_text()
    for year, exit_code in (2199, 0), (2001, 1):
        ca_path.write_text(f"{certificate}Revoked: 3 {year}-01-01T00:00:00.000000Z ground\n", newline="\r\n")
        assert ("after its revocation" in run_releases(chain, "verify", exit_code=exit_code)) == bool(exit_code)


def test_directory_that_is_not_a_store_is_reported_and_unchanged(tmp_path: Path) -> None:
    assert "is not a delivery store" in run_crossflow("releases", "list", "--store", tmp_path, exit_code=5).stderr
    assert not list(tmp_path.iterdir())


def test_follow_that_starts_before_the_ground_node_waits_for_its_store(fleet: LocalFleet) -> None:
    source = fleet.add_chain()
    command = [BINARY, "releases", "list", "--follow", "--store", fleet.store_directory, "--tenant", TENANT, "scene"]
    with subprocess.Popen(command) as follower:
        fleet.start_nodes()
        source.send_files("--file-id", "scene", "-", input="pixels")
    assert follower.returncode == 0


def test_explicit_options_override_the_environment(chain: LocalFleet) -> None:
    deliver_file(chain, "image.tif")
    environment = os.environ | {"CROSSFLOW_STORE": str(chain.store_directory), "CROSSFLOW_TENANT": "other"}
    assert "image.tif" not in run_crossflow("releases", "list", env=environment).stdout
    assert "image.tif" in run_crossflow("releases", "list", "--tenant", TENANT, env=environment).stdout
