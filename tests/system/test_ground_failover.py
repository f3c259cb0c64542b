"""A ground node that keeps running after it has lost a delivery store."""

import os
import time

import pytest
from local_fleet import TENANT, LocalFleet, Node, link_nodes, wait_until


def wait_for_open_stores(ground: Node) -> None:
    wait_until(lambda: all(store["id"] for store in ground.send_request("GET", "/v1/stores").json["stores"]))


def check_files_avoid_unmounted_store(fleet: LocalFleet, waits_for_open_store: bool) -> None:
    source = fleet.add_chain()
    mount_point = fleet.directory / "mount"
    mount_point.symlink_to(fleet.store_directory)
    faulty = fleet.add_node("faulty", "ground", store={"locations": [mount_point]})
    link_nodes(fleet.nodes["station"], faulty, 200)
    fleet.start_nodes()
    if waits_for_open_store:
        wait_for_open_stores(faulty)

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


def test_files_avoid_a_ground_node_until_its_store_works_again(fleet: LocalFleet) -> None:
    check_files_avoid_unmounted_store(fleet, waits_for_open_store=True)


@pytest.mark.xfail(strict=False, reason="in a race, the node creates the new store again at the mount point")
def test_files_avoid_a_store_that_is_unmounted_during_its_creation(fleet: LocalFleet) -> None:
    check_files_avoid_unmounted_store(fleet, waits_for_open_store=False)


def test_store_that_cannot_be_opened_counts_as_a_store_error(fleet: LocalFleet) -> None:
    ground = fleet.add_node("ground", "ground", store={"locations": [fleet.directory / "unmounted"]})
    ground.start()
    wait_until(lambda: ground.get_report()["receiver"]["store_errors"] > 0)
    wait_until(lambda: ground.read_log_events("store_errors"))
    assert "unmounted" in ground.read_log_events("store_errors")[0]["error"]


def test_one_failed_store_of_two_delays_no_file(fleet: LocalFleet) -> None:
    volume, mount_point = fleet.directory / "volume", fleet.directory / "mount"
    volume.mkdir()
    mount_point.symlink_to(volume)
    source, station = fleet.add_node("source", "satellite"), fleet.add_node("station", "station")
    ground = fleet.add_node("ground", "ground", store={"locations": [fleet.store_directory, mount_point]})
    link_nodes(source, station, 200)
    link_nodes(station, ground, 200)
    fleet.start_nodes()
    wait_for_open_stores(ground)

    mount_point.unlink()
    file_count = 30
    for _ in range(file_count):
        assert source.send_request("POST", f"/v1/transfers?tenant={TENANT}", b"pixels").status == 201
    wait_until(lambda: source.get_report()["sender"]["open_transfers"] == 0, timeout_s=40)
    assert len(list(fleet.store_directory.glob(f"{TENANT}/*"))) == file_count
    wait_until(lambda: list(ground.get_faults()) == ["store 1"])
    mount_point.symlink_to(volume)
    wait_until(lambda: not ground.get_faults())


@pytest.mark.parametrize("is_restart", [False, True])
def test_blocked_calls_to_two_stores_do_not_delay_the_third(fleet: LocalFleet, is_restart: bool) -> None:
    volumes = [fleet.directory / name for name in ("second", "third")]
    for volume in volumes:
        volume.mkdir()
    source, station = fleet.add_node("source", "satellite"), fleet.add_node("station", "station")
    ground = fleet.add_node("ground", "ground", store={"locations": [fleet.store_directory, *volumes]})
    link_nodes(source, station, 200)
    link_nodes(station, ground, 200)
    fleet.start_nodes()
    wait_for_open_stores(ground)
    if is_restart:
        ground.stop()

    # Each check of a store, and so each new session, reads this record. That blocks while it is a FIFO.
    fifos = [volume / ".crossflow/format" for volume in volumes]
    for fifo in fifos:
        fifo.rename(fifo.with_name("saved-format"))
        os.mkfifo(fifo)
    file_ids = range(90)
    try:
        fleet.start_nodes()
        for file_id in file_ids:
            assert source.send_request("POST", f"/v1/transfers?tenant={TENANT}&file_id={file_id}", b"x").status == 201
            time.sleep(0.05)  # Separate jobs for the files occupy every thread that their store may use.
        wait_until(lambda: source.get_report()["sender"]["acknowledged_files"] == len(file_ids), timeout_s=20)
    finally:
        for fifo in fifos:
            with open(fifo, "r+b", buffering=0):
                fifo.with_name("saved-format").rename(fifo)
    wait_until(lambda: not ground.get_faults())
    assert sum(len(list(store.glob(f"{TENANT}/*"))) for store in (fleet.store_directory, *volumes)) == len(file_ids)
