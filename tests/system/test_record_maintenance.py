"""Ground nodes keep the usage index current, and pack old records once all of them can read packs."""

import pytest

from fleet_operator import Operator
from local_fleet import PREVIOUS_BINARY, TENANT, LocalFleet, link_nodes, wait_until


@pytest.mark.skipif(not PREVIOUS_BINARY.exists(), reason="the last release is not built; run scripts/build-released.sh")
def test_index_is_updated_and_compaction_waits_for_the_last_upgrade(fleet: LocalFleet) -> None:
    source, old_ground = fleet.add_chain(), fleet.add_node("ground-2", "ground")
    old_ground.binary = PREVIOUS_BINARY
    link_nodes(fleet.nodes["station"], old_ground, 200)
    fleet.start_nodes()
    Operator(fleet).wait_for_nodes("ground-2")
    source.send_files("--wait", "--name", "scene", "-", input="pixels")
    records = fleet.store_directory / ".crossflow"
    wait_until((records / "usage" / TENANT / "index").exists)
    old_ground.stop()
    assert not (records / "compaction").exists()
    old_ground.binary = None
    old_ground.start()
    wait_until((records / "compaction/start").exists)
