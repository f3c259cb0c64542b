"""What the readers of a restored store report about a release whose file is absent."""

import json
import os
import sqlite3
import subprocess
from contextlib import closing
from typing import Any

import pytest
from clock_offset import make_clock_environment
from local_fleet import BINARY, TENANT, LocalFleet, run_crossflow, wait_until
from minio_server import MinioServer
from test_bucket_restore import list_keys, minio, release_and_remove, remove_keys, resolve_file, rewrite_keys
from test_store_identity import adopt_stores, replace_store_with_copy, send_file, wait_for_fault, wait_for_receipt
from test_store_restore import assert_unresolved

__all__ = ["minio"]


def run_reader(fleet: LocalFleet, *arguments: Any, exit_code: int = 0) -> subprocess.CompletedProcess[str]:
    ground = fleet.nodes["ground"]
    store = ground.settings.get("store", {}).get("locations", [fleet.store_directory])[0]
    return run_crossflow(*arguments, "--store", store, env=os.environ | ground.environment, exit_code=exit_code)


def assert_published(fleet: LocalFleet, *file_ids: str) -> None:
    for options in [], ["--since", "1h"]:
        lines = run_reader(fleet, "releases", "list", "--json", *options).stdout.splitlines()
        assert {json.loads(line)["file_id"] for line in lines} == set(file_ids)
    assert json.loads(run_reader(fleet, "usage", "--json").stdout)["file_count"] == len(file_ids)


def remove_saved_reports(fleet: LocalFleet) -> None:
    """A stopped ground node has saved the satellites' reports, which answer a query before the ledger does."""
    (fleet.directory / "ground/telemetry.1").unlink(missing_ok=True)
    statement = "DELETE FROM documents WHERE name LIKE '%telemetry%'"
    if fleet.catalog != "sqlite":
        subprocess.run(["psql", "--command", statement, fleet.catalog], check=True, capture_output=True)
        return
    with closing(sqlite3.connect(fleet.get_catalog_path())) as catalog, catalog:
        catalog.execute(statement)


def is_acknowledged_on_ground(fleet: LocalFleet, file_id: str) -> bool:
    """Restarts the ground node without its satellite, so that only the ledger answers."""
    ground = fleet.nodes["ground"]
    for node in fleet.nodes.values():
        if node.process:
            node.stop()
    remove_saved_reports(fleet)
    ground.start()
    fleet.nodes["station"].start()

    def is_acknowledged(queried_id: str) -> bool:
        command = [BINARY, "status", "--socket", ground.socket_path, f"{TENANT}/{queried_id}"]
        return "acknowledged" in subprocess.run(command, capture_output=True, text=True).stdout

    wait_until(lambda: is_acknowledged("present"))
    return is_acknowledged(file_id)


@pytest.mark.parametrize("outcome", ["published", "lost"])
@pytest.mark.parametrize("is_bucket", [False, True])
def test_unresolved_or_lost_file_is_not_published(fleet: LocalFleet, request: pytest.FixtureRequest, is_bucket: bool,
                                                  outcome: str) -> None:
    if is_bucket:
        server = request.getfixturevalue("minio")
        release_and_remove(fleet, server, "taken", "scene")
        rewrite_keys(server)
    else:
        fleet.add_chain()
        fleet.start_nodes()
        for file_id in "taken", "scene":
            send_file(fleet, file_id, "--wait")
        fleet.nodes["ground"].stop()
        replace_store_with_copy(fleet, "taken", "scene")
    fleet.start_nodes()
    send_file(fleet, "present", "--wait")
    assert not is_acknowledged_on_ground(fleet, "scene")
    assert_published(fleet, "present", "taken", "scene")  # No satellite has asked for the absent files.

    fleet.start_nodes()
    assert_unresolved(fleet, "scene")
    assert_published(fleet, "present", "taken")
    fleet.nodes["source"].stop()
    resolve_file(fleet, "scene", outcome)
    assert is_acknowledged_on_ground(fleet, "scene") == (outcome == "published")
    if outcome == "lost":
        assert_published(fleet, "present", "taken")
        fleet.start_nodes()
        wait_for_receipt(fleet, "scene")
    assert_published(fleet, "present", "taken", "scene")


@pytest.mark.parametrize("is_queued", [False, True])
def test_delivery_skips_a_lost_object(fleet: LocalFleet, minio: MinioServer, is_queued: bool) -> None:
    release_and_remove(fleet, minio, "scene")
    rewrite_keys(minio)
    fleet.start_nodes()
    assert_unresolved(fleet, "scene")
    output_directory = fleet.directory / "output"
    output_directory.mkdir()
    command = "releases", "deliver", "--tenant", TENANT, "--to", output_directory, "--remove-after", "0s"
    if is_queued:
        assert "unresolved" in run_reader(fleet, *command, exit_code=1).stderr
    fleet.nodes["source"].run_client("cancel", "--discard", f"{TENANT}/scene")
    resolve_file(fleet, "scene", "lost")
    send_file(fleet, "again", "--wait")
    for _ in range(2):
        run_reader(fleet, *command)
    assert json.loads(run_reader(fleet, "releases", "backlog", "--json").stdout)["file_count"] == 0
    assert "again" not in str(list_keys(minio, "objects"))
    assert "scene" not in run_reader(fleet, "releases", "list", "--cursor", fleet.directory / "cursor").stdout


def test_release_in_a_restored_bucket_needs_no_operator_despite_a_slow_clock(fleet: LocalFleet,
                                                                             minio: MinioServer) -> None:
    ground = fleet.nodes["ground"]
    ground.environment |= make_clock_environment("-300")
    release_and_remove(fleet, minio, "early")
    rewrite_keys(minio)
    release_and_remove(fleet, minio, "scene")
    fleet.start_nodes()
    send_file(fleet, "scene")
    source, path = fleet.nodes["source"], f"/v1/transfers/{TENANT}/scene"
    wait_until(lambda: "publication" in ground.get_faults()
               or source.send_request("GET", path).json["state"] == "acknowledged")
    assert "publication" not in ground.get_faults()

    # That proof does not count in the next copy.
    ground.stop()
    rewrite_keys(minio)
    fleet.start_nodes()
    assert_unresolved(fleet, "scene")


def test_file_that_is_unresolved_during_an_adoption_is_listed_later(fleet: LocalFleet, minio: MinioServer) -> None:
    release_and_remove(fleet, minio, "scene")
    rewrite_keys(minio)
    fleet.start_nodes()
    send_file(fleet, "present", "--wait")
    assert_unresolved(fleet, "scene")
    ground = fleet.nodes["ground"]
    ground.stop()
    remove_keys(minio, "journal")
    ground.start()
    wait_for_fault(ground, "store adopt")
    adopt_stores(ground)
    wait_until(lambda: "publication" in ground.get_faults())
    resolve_file(fleet, "scene", "published")
    wait_for_receipt(fleet, "scene")
    assert_published(fleet, "present", "scene")
