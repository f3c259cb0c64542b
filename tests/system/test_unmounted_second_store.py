"""A new ground node starts while the second store is unmounted."""

import shutil
import subprocess

import pytest
from local_fleet import BINARY, LocalFleet, wait_until
from test_store_identity import send_file


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a node without state initializes the empty mount point")
def test_listing_refuses_a_second_store_that_a_replaced_ground_node_has_created(fleet: LocalFleet) -> None:
    fleet.add_chain()
    ground, second_store = fleet.nodes["ground"], fleet.directory / "second"
    second_store.mkdir()
    ground.settings["store"]["locations"].append(second_store)
    fleet.start_nodes()
    for index in range(10):
        send_file(fleet, f"scene-{index}", "--wait")
    ground.stop()
    second_store.rename(fleet.directory / "volume")
    second_store.mkdir()
    shutil.rmtree(fleet.directory / "ground")
    ground.start()
    wait_until(ground.get_faults, timeout_s=15)
    command = [BINARY, "releases", "list", "--json", "--store", fleet.store_directory, "--store", second_store]
    result = subprocess.run(command, capture_output=True, text=True, timeout=15)
    assert result.returncode != 0 or len(result.stdout.splitlines()) == 10, result.stderr
