"""Files cross lossy links on which the nodes of this version and of the last release alternate."""

import random

import pytest
from local_fleet import LAST_RELEASE_BINARY, LocalFleet


@pytest.mark.skipif(not LAST_RELEASE_BINARY.exists(), reason="not built; run scripts/build-released.sh")
@pytest.mark.parametrize("old_names", [["relay-1", "ground"], ["source", "station"]])
def test_mixtures_of_both_versions_are_mixed_again_and_decoded(fleet: LocalFleet, old_names: list[str]) -> None:
    source = fleet.add_chain(3, 100, delay_ms=5, loss=0.1)
    for name in old_names:
        fleet.nodes[name].binary = LAST_RELEASE_BINARY
    fleet.start_nodes()
    path = fleet.directory / "scene.bin"
    path.write_bytes(random.Random(1).randbytes(20_000_000))

    [transfer] = source.send_files("--wait", path)

    assert fleet.get_release_path(transfer).read_bytes() == path.read_bytes()
    reports = {name: node.get_report() for name, node in fleet.nodes.items()}
    assert reports["ground"]["receiver"]["solved_symbols"] > 0
    assert reports["ground"]["receiver"]["corrupt_segments"] == 0
    for name in "relay-1", "relay-2", "station":
        assert reports[name]["ports"][-1]["sent_remixed_packets"] > 0, name
        assert all(port["sessions_established"] == 1 for port in reports[name]["ports"]), name
