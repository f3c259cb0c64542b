"""A ground node that keeps running after it has lost the delivery store."""

from local_fleet import TENANT, LocalFleet, link_nodes, wait_until


def test_files_avoid_a_ground_node_until_its_store_works_again(fleet: LocalFleet) -> None:
    source = fleet.add_chain()
    mount_point = fleet.directory / "mount"
    mount_point.symlink_to(fleet.store_directory)
    faulty = fleet.add_node("faulty", "ground", store={"locations": [mount_point]})
    link_nodes(fleet.nodes["station"], faulty, 200)
    fleet.start_nodes()

    def submit_until_counter_grows(counter: str) -> None:
        initial_value = faulty.get_report()["receiver"][counter]
        wait_until(lambda: source.send_request("POST", f"/v1/transfers?tenant={TENANT}", b"pixels").status == 201
                   and faulty.get_report()["receiver"][counter] > initial_value)

    mount_point.unlink()
    submit_until_counter_grows("store_errors")
    wait_until(lambda: source.get_report()["sender"]["open_transfers"] == 0, timeout_s=60)
    assert len(list(fleet.store_directory.glob(f"{TENANT}/*"))) == source.get_report()["sender"]["accepted_files"]

    mount_point.symlink_to(fleet.store_directory)
    submit_until_counter_grows("released_files")
