"""Two running nodes with one key."""

from local_fleet import LocalFleet, link_nodes, wait_until


def test_ground_nodes_that_each_serve_one_clone_report_the_key(fleet: LocalFleet) -> None:
    grounds = [fleet.add_node(name, "ground") for name in ("first", "second")]
    common, original = fleet.add_node("common", "station"), fleet.add_node("original", "station")
    clone = fleet.add_node("clone", "station", keys=original.settings["keys"])
    for ground, station in zip(grounds, (original, clone)):
        link_nodes(common, ground, 100)
        link_nodes(station, ground, 100)
    fleet.start_nodes()
    wait_until(lambda: all("original" in ground.get_faults().get("identity", "") for ground in grounds), 70)
