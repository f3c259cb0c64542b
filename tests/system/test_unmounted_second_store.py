"""A ground machine without its state starts while a store is unmounted, or a new fleet gets its second store late."""

import json
import shutil
import subprocess
import time
from pathlib import Path

import pytest
from fleet_operator import Operator
from local_fleet import BINARY, TENANT, LocalFleet, wait_until
from test_ground_failover import wait_for_open_stores
from test_store_identity import (adopt_stores, list_released_ids, remove_catalog, send_file, wait_for_fault,
                                 wait_for_receipt)

FILE_IDS = [f"scene-{index}" for index in range(10)]


@pytest.fixture(autouse=True)
def use_default_catalog(fleet: LocalFleet) -> None:
    fleet.catalog = "sqlite"


def add_second_store(fleet: LocalFleet) -> Path:
    fleet.add_chain()
    fleet.nodes["ground"].settings["store"]["locations"].append(fleet.directory / "second")
    return fleet.directory / "second"


def replace_ground_node_without_a_volume(fleet: LocalFleet, store_directory: Path, keeps_catalog: bool = False) -> None:
    """Releases FILE_IDS, and moves store_directory to "volume". Leaves the ground node running without a link."""
    fleet.start_nodes()
    for file_id in FILE_IDS:
        send_file(fleet, file_id, "--wait")
    for name in "ground", "station":
        fleet.nodes[name].stop()
    store_directory.rename(fleet.directory / "volume")
    store_directory.mkdir()
    shutil.rmtree(fleet.directory / "ground")
    if not keeps_catalog:
        remove_catalog(fleet)
    fleet.nodes["ground"].start()


def replace_neighbors(fleet: LocalFleet) -> None:
    fleet.nodes["source"].stop()
    for name in "station", "source":
        shutil.rmtree(fleet.directory / name)
    fleet.start_nodes()


def list_release_lines(*store_directories: Path) -> list[str] | None:
    """Returns None if the listing fails."""
    command = [BINARY, "releases", "list", "--json", *(f"--store={directory}" for directory in store_directories)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=15)
    return result.stdout.splitlines() if result.returncode == 0 else None


def request_cancellation(fleet: LocalFleet, *arguments: str) -> str | None:
    """Returns the command's ledger outcome."""
    command = [BINARY, "fleet", "cancel", *arguments, "--node", "source", "--no-wait", "--json"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60, env=Operator(fleet).environment)
    return json.loads(result.stdout)["ledger_outcome"] if result.stdout else None


@pytest.mark.parametrize("keeps_catalog", [False, True])
@pytest.mark.parametrize("has_new_neighbors", [False, True])
def test_replaced_ground_node_creates_no_store_beside_one_that_is_in_use(fleet: LocalFleet, keeps_catalog: bool,
                                                                         has_new_neighbors: bool) -> None:
    second_store = add_second_store(fleet)
    second_store.mkdir()
    replace_ground_node_without_a_volume(fleet, second_store, keeps_catalog)
    ground = fleet.nodes["ground"]
    wait_until(ground.get_faults)
    replace_neighbors(fleet) if has_new_neighbors else fleet.start_nodes()
    send_file(fleet, "later")
    if keeps_catalog:
        wait_for_receipt(fleet, "later")
    else:
        wait_until(lambda: "--create" in ground.send_request("POST", "/v1/stores/adopt").text)
        assert list_release_lines(fleet.store_directory, second_store) is None
    assert list(second_store.iterdir()) == []
    (fleet.directory / "volume").rename(second_store)
    if not keeps_catalog:
        adopt_stores(ground)
    wait_until(lambda: not ground.get_faults())
    wait_for_receipt(fleet, "later")
    assert len(list_release_lines(fleet.store_directory, second_store) or []) == len(FILE_IDS) + 1


def test_new_fleet_waits_for_its_second_store_and_then_needs_no_operator(fleet: LocalFleet) -> None:
    second_store = add_second_store(fleet)
    fleet.start_nodes()
    for file_id in FILE_IDS:
        send_file(fleet, file_id)
    for _ in range(2):
        wait_for_fault(fleet.nodes["ground"], f"{second_store}: the directory does not exist")
        fleet.nodes["ground"].stop()
        fleet.start_nodes()
    assert list(fleet.store_directory.iterdir()) == []
    second_store.mkdir()
    for file_id in FILE_IDS:
        wait_for_receipt(fleet, file_id)


@pytest.mark.parametrize("has_link", [False, True])
def test_ground_node_creates_no_store_after_an_unmount(fleet: LocalFleet, has_link: bool) -> None:
    fleet.add_chain()
    ground = fleet.nodes["ground"]
    ground.start()
    wait_for_open_stores(ground)
    fleet.store_directory.rename(fleet.directory / "volume")
    fleet.store_directory.mkdir()
    if has_link:
        fleet.start_nodes()
        send_file(fleet, "scene")
        wait_until(lambda: Operator(fleet).get_node("source"))
    wait_for_fault(ground, "holds no delivery store")
    time.sleep(3)  # Several attempts to open the store.
    assert list(fleet.store_directory.iterdir()) == []


def create_store_in_mount_point(fleet: LocalFleet) -> None:
    """A new machine that has no link yet cannot tell an empty mount point from the store of a new fleet."""
    fleet.add_chain()
    replace_ground_node_without_a_volume(fleet, fleet.store_directory)
    wait_for_open_stores(fleet.nodes["ground"])


@pytest.mark.parametrize("arguments", [[f"{TENANT}/waiting"], ["--product", f"{TENANT}/product"]])
def test_replaced_ground_node_confirms_no_cancellation_before_its_first_link(fleet: LocalFleet,
                                                                             arguments: list[str]) -> None:
    create_store_in_mount_point(fleet)
    assert request_cancellation(fleet, *arguments) is None


def test_store_in_a_mount_point_is_refused_and_gives_way_to_the_fleets(fleet: LocalFleet) -> None:
    create_store_in_mount_point(fleet)
    fleet.start_nodes()
    send_file(fleet, "later")
    wait_for_fault(fleet.nodes["ground"], "that the fleet delivers into")
    assert list_release_lines(fleet.store_directory) is None
    fleet.store_directory.rename(fleet.directory / "mount-point")
    (fleet.directory / "volume").rename(fleet.store_directory)
    adopt_stores(fleet.nodes["ground"])
    wait_for_receipt(fleet, "later")
    assert list_released_ids(fleet.store_directory) == {*FILE_IDS, "later"}
    assert len(list_release_lines(fleet.store_directory) or []) == len(FILE_IDS) + 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a new fleet has the same state")
def test_replaced_site_confirms_no_cancellation_in_a_mount_point(fleet: LocalFleet) -> None:
    create_store_in_mount_point(fleet)
    replace_neighbors(fleet)
    wait_until(lambda: Operator(fleet).get_node("source"))
    assert request_cancellation(fleet, f"{TENANT}/{FILE_IDS[0]}") is None
