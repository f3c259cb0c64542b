"""A ground node without its state starts while a store is unmounted, or a new fleet gets its second store late."""

import json
import shutil
import subprocess
import time
from pathlib import Path

import pytest
from fleet_operator import Operator
from local_fleet import BINARY, TENANT, LocalFleet, wait_until
from test_store_identity import list_released_ids, send_file, wait_for_fault, wait_for_receipt

FILE_IDS = [f"scene-{index}" for index in range(10)]


def add_second_store(fleet: LocalFleet) -> Path:
    fleet.add_chain()
    fleet.nodes["ground"].settings["store"]["locations"].append(fleet.directory / "second")
    return fleet.directory / "second"


def replace_ground_node_without_a_volume(fleet: LocalFleet, store_directory: Path) -> None:
    """Releases FILE_IDS, and moves store_directory to "volume". Leaves the ground node running without a link."""
    fleet.start_nodes()
    for file_id in FILE_IDS:
        send_file(fleet, file_id, "--wait")
    for name in "ground", "station":
        fleet.nodes[name].stop()
    store_directory.rename(fleet.directory / "volume")
    store_directory.mkdir()
    shutil.rmtree(fleet.directory / "ground")
    fleet.nodes["ground"].start()


def unmount_store_before_first_link(fleet: LocalFleet) -> None:
    """Asserts that the ground node creates no store in the empty mount point."""
    ground = fleet.nodes["ground"]
    ground.start()
    wait_until(lambda: ground.send_request("GET", "/v1/stores").json["stores"][0]["id"])
    fleet.store_directory.rename(fleet.directory / "volume")
    fleet.store_directory.mkdir()
    identity_path = fleet.store_directory / ".crossflow/identity/current"
    wait_until(lambda: "holds no delivery store" in str(ground.get_faults()) or identity_path.exists())
    assert not identity_path.exists()


def assert_listing_fails_or_is_complete(*store_directories: Path) -> None:
    command = [BINARY, "releases", "list", "--json", *(f"--store={directory}" for directory in store_directories)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=15)
    assert result.returncode != 0 or len(result.stdout.splitlines()) == len(FILE_IDS), result.stderr


def test_replaced_ground_node_creates_no_store_beside_one_that_is_in_use(fleet: LocalFleet) -> None:
    second_store = add_second_store(fleet)
    second_store.mkdir()
    replace_ground_node_without_a_volume(fleet, second_store)
    ground = fleet.nodes["ground"]
    wait_until(lambda: ground.get_faults() or list(second_store.iterdir()))
    assert list(second_store.iterdir()) == []
    fleet.nodes["station"].start()
    wait_for_fault(ground, "that the fleet delivers into")
    assert_listing_fails_or_is_complete(fleet.store_directory, second_store)
    (fleet.directory / "volume").rename(second_store)
    wait_until(lambda: not ground.get_faults())
    send_file(fleet, "later", "--wait")


def test_releases_of_a_replaced_site_allow_no_creation_of_a_second_store(fleet: LocalFleet) -> None:
    second_store = add_second_store(fleet)
    second_store.mkdir()
    replace_ground_node_without_a_volume(fleet, second_store)
    fleet.nodes["source"].stop()
    for name in "station", "source":
        shutil.rmtree(fleet.directory / name)
    fleet.start_nodes()
    for file_id in FILE_IDS:
        send_file(fleet, f"later-{file_id}")
    wait_until(lambda: any(file_id.startswith("later") for file_id in list_released_ids(fleet.store_directory)))
    ground = fleet.nodes["ground"]
    ground.stop()
    ground.start()
    wait_until(lambda: ground.get_faults() or list(second_store.iterdir()))
    assert list(second_store.iterdir()) == []


def test_second_store_of_a_new_fleet_is_created_after_the_first_has_releases(fleet: LocalFleet) -> None:
    second_store = add_second_store(fleet)
    fleet.start_nodes()
    for file_id in FILE_IDS:
        send_file(fleet, file_id)
    wait_until(lambda: list_released_ids(fleet.store_directory))
    second_store.mkdir()
    for file_id in FILE_IDS:
        wait_for_receipt(fleet, file_id)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a replaced site has the same knowledge")
@pytest.mark.parametrize("fault", ["crash", "outages"])
def test_late_second_store_needs_no_operator_after_a_fault(fleet: LocalFleet, fault: str) -> None:
    second_store, ground = add_second_store(fleet), fleet.nodes["ground"]
    fleet.start_nodes()
    wait_until(lambda: ground.send_request("GET", "/v1/stores").json["stores"][0]["id"])
    if fault == "crash":
        # The nodes get their state of before the first release back, as if a crash had preceded its announcement.
        wait_until(lambda: list((fleet.directory / "ground").rglob("stores.1")))
        state = next((fleet.directory / "ground").rglob("stores.1")).read_bytes()
    for round_index in range(1 if fault == "crash" else 4):
        release_count = len(list_released_ids(fleet.store_directory))
        for file_id in FILE_IDS:
            send_file(fleet, f"{round_index}-{file_id}")
        wait_until(lambda: len(list_released_ids(fleet.store_directory)) > release_count)
        wait_for_receipt(fleet, max(list_released_ids(fleet.store_directory)))
        fleet.store_directory.rename(fleet.directory / "volume")
        wait_until(lambda: "store 0" in ground.get_faults())
        (fleet.directory / "volume").rename(fleet.store_directory)
        wait_until(lambda: "store 0" not in ground.get_faults())
    if fault == "crash":
        for node in fleet.nodes.values():
            node.stop()
        for path in fleet.directory.rglob("stores.1"):
            path.write_bytes(state)
        fleet.start_nodes()
    second_store.mkdir()
    identity_path = second_store / ".crossflow/identity/current"
    wait_until(lambda: "adopt --create" in str(ground.get_faults()) or identity_path.exists())
    assert identity_path.exists()


@pytest.mark.parametrize("has_releases", [False, True])
def test_first_link_allows_a_creation_unless_the_unmounted_store_was_used(fleet: LocalFleet,
                                                                          has_releases: bool) -> None:
    fleet.add_chain()
    ground = fleet.nodes["ground"]
    if has_releases:
        fleet.start_nodes()
        send_file(fleet, "earlier", "--wait")
        for name, node in fleet.nodes.items():
            node.stop()
            shutil.rmtree(fleet.directory / name)
    unmount_store_before_first_link(fleet)
    fleet.start_nodes()
    send_file(fleet, "scene")
    if not has_releases:
        return wait_for_receipt(fleet, "scene")
    wait_until(lambda: Operator(fleet).get_node("source"))
    time.sleep(3)  # Several attempts to open the store.
    assert "this process has used one there" in str(ground.get_faults())


def test_ground_node_without_a_link_creates_no_store_after_an_unmount(fleet: LocalFleet) -> None:
    fleet.add_chain()
    unmount_store_before_first_link(fleet)


def create_second_store_in_mount_point(fleet: LocalFleet, has_releases: bool) -> None:
    """The first store is mounted late, so a replaced ground node creates the second one. The station stays stopped."""
    second_store = add_second_store(fleet)
    second_store.mkdir()
    ground, operator = fleet.nodes["ground"], Operator(fleet)
    fleet.start_nodes()
    telemetry_path = fleet.store_directory / ".crossflow/commands/telemetry.1/ground"
    wait_until(lambda: telemetry_path.exists() and b"source" in telemetry_path.read_bytes())
    for file_id in FILE_IDS if has_releases else []:
        send_file(fleet, file_id, "--wait")
    for node in fleet.nodes.values():
        node.stop()
    first_volume = fleet.store_directory.rename(fleet.directory / "volume")
    for directory in second_store, fleet.directory / "ground":
        shutil.rmtree(directory)
    second_store.mkdir()
    ground.start()
    wait_until((second_store / ".crossflow/identity/current").exists)
    first_volume.rename(fleet.store_directory)
    wait_until(lambda: operator.get_node("source") and not ground.get_faults())


def request_cancellation(fleet: LocalFleet, *arguments: str) -> str | None:
    """Returns the command's ledger outcome."""
    command = [BINARY, "fleet", "cancel", *arguments, "--node", "source", "--no-wait", "--json"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60, env=Operator(fleet).environment)
    return json.loads(result.stdout)["ledger_outcome"]


@pytest.mark.parametrize("arguments", [[f"{TENANT}/waiting"], ["--product", f"{TENANT}/product"]])
def test_replaced_ground_node_confirms_no_cancellation_before_its_first_link(fleet: LocalFleet,
                                                                             arguments: list[str]) -> None:
    create_second_store_in_mount_point(fleet, has_releases=False)
    assert request_cancellation(fleet, *arguments) is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the store looks like a new fleet's late second store")
@pytest.mark.parametrize("scenario", ["file", "product", "own_releases"])
def test_replaced_site_confirms_no_cancellation_in_a_mount_point(fleet: LocalFleet, scenario: str) -> None:
    create_second_store_in_mount_point(fleet, has_releases=True)
    for name in "station", "source":
        shutil.rmtree(fleet.directory / name)
    fleet.start_nodes()
    # A receipt from the first store shows that the ground node has a link.
    first_id = min(list_released_ids(fleet.store_directory))
    second_id = min(set(FILE_IDS) - set(list_released_ids(fleet.store_directory)))
    send_file(fleet, first_id, "--wait")
    for file_id in FILE_IDS if scenario == "own_releases" else []:
        send_file(fleet, f"later-{file_id}", "--wait")
    arguments = ["--product", f"{TENANT}/product"] if scenario == "product" else [f"{TENANT}/{second_id}"]
    assert request_cancellation(fleet, *arguments) is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the first node of a new fleet has the same state")
def test_listing_refuses_the_only_store_that_a_replaced_ground_node_has_created(fleet: LocalFleet) -> None:
    fleet.add_chain()
    replace_ground_node_without_a_volume(fleet, fleet.store_directory)
    ground = fleet.nodes["ground"]
    wait_until(lambda: ground.get_faults() or (fleet.store_directory / ".crossflow/identity/current").exists())
    fleet.nodes["station"].start()
    wait_for_fault(ground, "that the fleet delivers into")
    assert_listing_fails_or_is_complete(fleet.store_directory)
