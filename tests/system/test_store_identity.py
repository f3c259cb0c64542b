"""Real ground nodes with missing, wrong, restored and incomplete stores."""

import itertools
import json
import shutil
import signal
import sqlite3
import subprocess
from contextlib import closing
from pathlib import Path
from typing import Any

import pytest
from local_fleet import TENANT, LocalFleet, Node, link_nodes, run_crossflow, wait_until


def send_file(fleet: LocalFleet, file_id: str, *arguments: str) -> Any:
    return fleet.nodes["source"].send_files("--file-id", file_id, *arguments, "-", input=file_id)[-1]


def wait_for_receipt(fleet: LocalFleet, file_id: str) -> None:
    fleet.nodes["source"].run_client("status", "--wait", f"{TENANT}/{file_id}")


def wait_for_fault(node: Node, text: str) -> None:
    wait_until(lambda: any(text in fault["message"] for fault in node.get_report()["faults"]))


def list_released_ids(store_directory: Path) -> set[str]:
    return {path.name for path in store_directory.glob(f"{TENANT}/*")}


def wait_for_link(node: Node) -> None:
    wait_until(lambda: any(port["peer"] for port in node.get_report()["ports"]))


def adopt_stores(ground: Node) -> None:
    """A node refuses the command until it has had a link."""
    wait_until(lambda: ground.send_request("POST", "/v1/stores/adopt").status == 200, interval_s=0.5)


def run_store_command(node: Node, *arguments: Any, **options: Any) -> subprocess.CompletedProcess[str]:
    return run_crossflow("store", *arguments, "--socket", node.socket_path, **options)


def copy_store(source: Path, target: Path) -> Path:
    subprocess.run(["cp", "--archive", source, target], check=True)  # A tombstone can be a device node.
    return target


def replace_store_with_copy(fleet: LocalFleet, *omitted_ids: str) -> None:
    """As the restore of a backup that has the whole journal. The store is moved to "original"."""
    copy_store(fleet.store_directory.rename(fleet.directory / "original"), fleet.store_directory)
    for file_id in omitted_ids:
        shutil.rmtree(fleet.store_directory / TENANT / file_id)


def copy_database(source: Path, target: Path) -> None:
    with closing(sqlite3.connect(source)) as reader, closing(sqlite3.connect(target)) as writer:
        reader.backup(writer)


def remove_catalog(fleet: LocalFleet) -> None:
    for path in fleet.directory.glob("catalog-*"):
        path.unlink()


def test_node_without_its_store_directory_runs_until_it_appears(fleet: LocalFleet) -> None:
    fleet.add_chain()
    fleet.store_directory.rmdir()
    fleet.start_nodes()
    send_file(fleet, "scene")
    wait_for_fault(fleet.nodes["ground"], "mount its volume")
    assert not fleet.store_directory.exists()
    fleet.store_directory.mkdir()
    wait_for_receipt(fleet, "scene")


def test_station_avoids_new_ground_node_with_another_store(fleet: LocalFleet) -> None:
    fleet.catalog = "sqlite"  # Another store leads to another catalog.
    fleet.add_chain()
    mount_point = fleet.directory / "mount-point"
    mount_point.mkdir()
    new_node = fleet.add_node("ground-2", "ground", store={"locations": [mount_point]})
    link_nodes(fleet.nodes["station"], new_node, 200)
    for name in "source", "station", "ground":
        fleet.nodes[name].start()
    send_file(fleet, "first", "--wait")
    new_node.start()
    wait_for_fault(new_node, "is not the store")
    for index in range(10):
        send_file(fleet, str(index), "--wait")
    assert len(list_released_ids(fleet.store_directory)) == 11
    assert "--create" in run_crossflow("store", "adopt", "--socket", new_node.socket_path, exit_code=6).stderr


@pytest.mark.parametrize("intact_node", ["ground", "station", "source"])
def test_any_node_remembers_enough_to_detect_a_restored_store_and_catalog(fleet: LocalFleet, intact_node: str) -> None:
    fleet.catalog = "sqlite"
    fleet.add_chain()
    fleet.start_nodes()
    memory_path = fleet.directory / intact_node / "fleet/stores.1"
    wait_until(memory_path.exists)
    initial_memory = memory_path.read_bytes()
    backup_directory = copy_store(fleet.store_directory, fleet.directory / "backup")
    catalog_path = fleet.get_catalog_path()
    copy_database(catalog_path, fleet.directory / "backup.sqlite")
    send_file(fleet, "lost", "--wait")
    wait_until(lambda: memory_path.read_bytes() != initial_memory)
    for name, node in fleet.nodes.items():
        node.stop(signal.SIGKILL)
        if name != intact_node:
            shutil.rmtree(fleet.directory / name / "fleet", ignore_errors=True)
    shutil.rmtree(fleet.store_directory)
    backup_directory.rename(fleet.store_directory)
    remove_catalog(fleet)
    (fleet.directory / "backup.sqlite").rename(catalog_path)
    fleet.start_nodes()

    ground = fleet.nodes["ground"]
    wait_for_fault(ground, "older than the fleet's receipts")
    assert "FAULT" in run_crossflow("store", "show", "--socket", ground.socket_path).stdout
    send_file(fleet, "replacement", "--replaces", "lost")
    wait_for_link(ground)
    result = run_store_command(ground, "adopt")
    assert "Adopted" in result.stdout and "the catalog omits its files" in result.stderr
    wait_for_receipt(fleet, "replacement")
    listing = run_crossflow("releases", "list", "--json", "--store", fleet.store_directory)
    assert json.loads(listing.stdout)["metadata"] == {"crossflow.replaces": "lost"}
    assert "omits the files of lost journal entries" in listing.stderr


def test_one_unmounted_store_of_two_delays_no_new_file(fleet: LocalFleet) -> None:
    fleet.add_chain()
    ground = fleet.nodes["ground"]
    second_store = fleet.directory / "second"
    second_store.mkdir()
    ground.settings["store"]["locations"].append(second_store)
    fleet.start_nodes()
    numbers = itertools.count()
    while not list_released_ids(second_store):
        send_file(fleet, f"old-{next(numbers)}", "--wait")
    [old_id] = list_released_ids(second_store)
    ground.stop()
    shutil.rmtree(fleet.directory / "ground/fleet")
    volume = second_store.rename(fleet.directory / "unmounted")
    second_store.mkdir()
    ground.start()
    wait_for_fault(ground, "holds no delivery store")

    send_file(fleet, old_id)
    for index in range(8):
        send_file(fleet, f"new-{index}", "--wait")
    assert list(second_store.iterdir()) == []
    assert fleet.nodes["source"].get_report()["spool"]["files"] == 1
    volume.rename(second_store)
    wait_for_receipt(fleet, old_id)
    assert old_id not in list_released_ids(fleet.store_directory)
    while len(list_released_ids(second_store)) == 1:
        send_file(fleet, f"later-{next(numbers)}", "--wait")


def test_lost_journal_entry_is_reported_until_it_is_restored(fleet: LocalFleet) -> None:
    fleet.add_chain()
    fleet.start_nodes()
    send_file(fleet, "first", "--wait")
    fleet.nodes["ground"].stop()
    [session] = fleet.store_directory.glob(".crossflow/journal/*")
    entry_path = max(session.glob("[0-9]*"))
    backup_path = entry_path.rename(fleet.directory / "entry")
    fleet.start_nodes()
    send_file(fleet, "second")
    wait_for_fault(fleet.nodes["ground"], f"has no intact {entry_path.relative_to(fleet.store_directory)}")
    assert list_released_ids(fleet.store_directory) == {"first"}
    backup_path.rename(entry_path)
    wait_for_receipt(fleet, "second")
