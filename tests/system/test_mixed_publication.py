"""A publication that an upgraded ground node has claimed, and that one without workspaces finds."""

import shutil
import subprocess

import pytest
from local_fleet import BINARY, REPOSITORY, TENANT, LocalFleet, wait_until
from test_store_identity import list_released_ids, send_file, wait_for_receipt

EARLIER_BINARY = REPOSITORY / "build/released/eda05ab/crossflow"
pytestmark = pytest.mark.skipif(not EARLIER_BINARY.exists(), reason="run scripts/build-released.sh")


def downgrade_before_rename(fleet: LocalFleet) -> None:
    """Leaves the file `scene` as a node does that is paused directly before its rename to the tenant."""
    fleet.add_chain()
    ground = fleet.nodes["ground"]
    fleet.start_nodes()
    send_file(fleet, "first", "--wait")
    (fleet.store_directory / TENANT / "scene/obstacle").mkdir(parents=True)
    send_file(fleet, "scene")
    wait_until(lambda: ground.get_report()["receiver"]["store_errors"])
    ground.stop()
    shutil.rmtree(fleet.store_directory / TENANT / "scene")
    ground.binary = EARLIER_BINARY
    ground.start()
    wait_until(lambda: "store" not in ground.get_faults())


def test_earlier_version_cannot_replace_a_file_that_a_workspace_can_publish(fleet: LocalFleet) -> None:
    downgrade_before_rename(fleet)
    ground = fleet.nodes["ground"]
    wait_until(lambda: "publication" in ground.get_faults())
    subprocess.run([BINARY, "store", "resolve", "--socket", ground.socket_path, "--as", "lost", f"{TENANT}/scene"])

    def is_released() -> bool:
        return "scene" in list_released_ids(fleet.store_directory)

    wait_until(lambda: is_released() or ".replacement" in str(ground.read_log_events("store_errors")))
    assert not is_released()
    ground.stop()
    ground.binary = None
    ground.start()
    wait_for_receipt(fleet, "scene")
    assert is_released()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an earlier version publishes only from staging/")
def test_earlier_version_finishes_a_claimed_publication(fleet: LocalFleet) -> None:
    downgrade_before_rename(fleet)
    ground = fleet.nodes["ground"]
    wait_until(lambda: "publication" in ground.get_faults() or "scene" in list_released_ids(fleet.store_directory))
    assert "scene" in list_released_ids(fleet.store_directory)
