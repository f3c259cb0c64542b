"""A ground node that is added to a store without a trusted owner record."""

import pytest
from local_fleet import PREVIOUS_BINARY, TENANT, LocalFleet, link_nodes, run_crossflow, wait_until
from test_store_identity import send_file


def assert_added_chain_delivers(fleet: LocalFleet) -> None:
    """Starts a satellite, a station and a ground node that share only the store with the other nodes."""
    added_source, added_ground = fleet.add_node("source-2", "satellite"), fleet.add_node("ground-2", "ground")
    station = fleet.add_node("station-2", "station")
    link_nodes(added_source, station, 200)
    link_nodes(station, added_ground, 200)
    for node in added_source, station, added_ground:
        node.start()
    added_source.send_files("--file-id", "scene", "-", input="scene")
    wait_until((fleet.store_directory / TENANT / "scene").exists)


@pytest.mark.skipif(not PREVIOUS_BINARY.exists(), reason="run scripts/build-released.sh")
@pytest.mark.parametrize("has_cancellation", [False, True])
def test_added_ground_node_migrates_the_store_after_a_cancellation(fleet: LocalFleet, has_cancellation: bool) -> None:
    source = fleet.add_chain()
    fleet.nodes["ground"].binary = PREVIOUS_BINARY
    source.start()
    send_file(fleet, "obsolete")
    source.run_client("pause", f"{TENANT}/obsolete")
    fleet.start_nodes()
    send_file(fleet, "first", "--wait")
    if has_cancellation:
        source.run_client("cancel", "--wait", f"{TENANT}/obsolete")
    assert_added_chain_delivers(fleet)


@pytest.mark.parametrize("is_revoked", [False, True])
def test_added_ground_node_accepts_the_store_of_a_revoked_creator(fleet: LocalFleet, is_revoked: bool) -> None:
    fleet.add_chain()
    remaining_ground = fleet.add_node("remaining-ground", "ground")
    link_nodes(fleet.nodes["station"], remaining_ground, 200)
    for name in "source", "station", "ground":
        fleet.nodes[name].start()
    send_file(fleet, "first", "--wait")
    fleet.nodes["ground"].stop()
    remaining_ground.start()
    send_file(fleet, "second", "--wait")
    if is_revoked:
        options = "--keys", fleet.directory / "keys", "--socket", remaining_ground.socket_path
        run_crossflow("keys", "revoke", "ground", *options)
    send_file(fleet, "third", "--wait")
    assert_added_chain_delivers(fleet)
