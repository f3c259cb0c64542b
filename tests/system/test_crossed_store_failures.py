"""Each of two ground nodes loses a different one of two stores."""

from local_fleet import TENANT, LocalFleet, link_nodes, wait_until


def test_deferred_file_reaches_the_ground_node_whose_store_works(fleet: LocalFleet) -> None:
    source = fleet.add_node("source", "satellite", striped_file_bytes=8 << 20)
    station = fleet.add_node("station", "station")
    link_nodes(source, station, 200)
    volumes = [fleet.store_directory, fleet.directory / "volume"]
    volumes[1].mkdir()
    lost_mount_points, grounds = [], []
    for index in range(2):
        mount_points = [fleet.directory / f"mount-{index}-{volume.name}" for volume in volumes]
        for mount_point, volume in zip(mount_points, volumes):
            mount_point.symlink_to(volume)
        lost_mount_points.append(mount_points[index])
        grounds.append(fleet.add_node(f"ground-{index}", "ground", store={"locations": mount_points}))
        link_nodes(station, grounds[-1], 200)
    fleet.start_nodes()
    wait_until(lambda: all(store["id"] for ground in grounds
                           for store in ground.send_request("GET", "/v1/stores").json["stores"]))

    for mount_point in lost_mount_points:
        mount_point.unlink()
    wait_until(lambda: all(ground.get_faults() for ground in grounds))
    for contents in [b"pixels"] * 24 + [bytes(9 << 20)]:
        assert source.send_request("POST", f"/v1/transfers?tenant={TENANT}", contents).status == 201
    # Each retry, 3 s after the previous one, selects a ground node at random.
    wait_until(lambda: source.get_report()["sender"]["open_transfers"] == 0, timeout_s=300)
