"""Real ground nodes with missing, wrong, restored and incomplete stores."""

import json
import shutil
import signal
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
def test_any_node_remembers_enough_to_detect_a_restored_store(fleet: LocalFleet, intact_node: str) -> None:
    fleet.add_chain()
    fleet.start_nodes()
    memory_path = fleet.directory / intact_node / "fleet/stores.1"
    wait_until(memory_path.exists)
    initial_memory = memory_path.read_bytes()
    backup_directory = shutil.copytree(fleet.store_directory, fleet.directory / "backup")
    send_file(fleet, "lost", "--wait")
    wait_until(lambda: memory_path.read_bytes() != initial_memory)
    for name, node in fleet.nodes.items():
        node.stop(signal.SIGKILL)
        if name != intact_node:
            shutil.rmtree(fleet.directory / name / "fleet", ignore_errors=True)
    shutil.rmtree(fleet.store_directory)
    backup_directory.rename(fleet.store_directory)
    fleet.start_nodes()

    ground = fleet.nodes["ground"]
    wait_for_fault(ground, "older than the fleet's receipts")
    assert "FAULT" in run_crossflow("store", "show", "--socket", ground.socket_path).stdout
    send_file(fleet, "replacement", "--replaces", "lost")
    assert "Adopted" in run_crossflow("store", "adopt", "--socket", ground.socket_path).stdout
    wait_for_receipt(fleet, "replacement")
    listing = run_crossflow("releases", "list", "--json", "--store", fleet.store_directory)
    assert json.loads(listing.stdout)["metadata"] == {"crossflow.replaces": "lost"}
    assert "was adopted at" in listing.stderr


def test_one_unmounted_store_of_two_delays_only_its_own_files(fleet: LocalFleet) -> None:
    fleet.add_chain()
    ground = fleet.nodes["ground"]
    second_store = fleet.directory / "second"
    second_store.mkdir()
    ground.settings["store"]["locations"].append(second_store)
    fleet.start_nodes()
    for index in range(8):
        send_file(fleet, f"old-{index}", "--wait")
    assert list_released_ids(second_store)
    ground.stop()
    shutil.rmtree(fleet.directory / "ground/fleet")
    volume = second_store.rename(fleet.directory / "unmounted")
    second_store.mkdir()
    ground.start()
    wait_for_fault(ground, "is not the store")

    file_ids = {f"new-{index}" for index in range(8)}
    for file_id in file_ids:
        send_file(fleet, file_id)
    wait_until(lambda: list_released_ids(fleet.store_directory) & file_ids)
    assert not list_released_ids(second_store)
    second_store.rename(fleet.directory / "mount-point")
    volume.rename(second_store)
    for file_id in file_ids:
        wait_for_receipt(fleet, file_id)
    assert list_released_ids(second_store) & file_ids


def test_lost_ledger_record_is_reported_until_it_is_restored(fleet: LocalFleet) -> None:
    fleet.add_chain()
    fleet.start_nodes()
    for file_id in "first", "second":
        send_file(fleet, file_id, "--wait")
    record_path = fleet.store_directory / f".crossflow/ledger/{TENANT}/second.json"
    backup_path = record_path.rename(fleet.directory / "second.json")
    wait_for_fault(fleet.nodes["ground"], f"lost the record of {TENANT}/second")
    for command in ["list"], ["list", "--tenant", TENANT, "second"], ["verify", "--ca", "keys/ca.crt"]:
        result = run_crossflow("releases", *command, "--store", "store", cwd=fleet.directory, exit_code=1)
        assert f"LOST: the ledger record of {TENANT}/second" in result.stderr
    backup_path.rename(record_path)
    send_file(fleet, "third", "--wait")
