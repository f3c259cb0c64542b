"""Directory stores that are full, or that only some ground nodes can use."""

import os
import shutil
import subprocess
from pathlib import Path

from local_fleet import TENANT, LocalFleet, link_nodes, wait_until
from test_store_identity import send_file, wait_for_fault, wait_for_receipt


def start_ground_on_volume(fleet: LocalFleet, size: str) -> Path:
    """Mounts a tmpfs as the store in the node's own namespace. Returns the path through which others reach it."""
    ground = fleet.nodes["ground"]
    script = f'mount -t tmpfs -o size={size} volume "$0" && exec "$@"'
    ground.command_prefix = ["unshare", "--map-root-user", "--mount", "sh", "-c", script, str(fleet.store_directory)]
    ground.start()
    assert ground.process
    return Path(f"/proc/{ground.process.pid}/root{fleet.store_directory}")


def test_files_that_fit_only_one_at_a_time_all_arrive(fleet: LocalFleet) -> None:
    source = fleet.add_chain()
    tenants = [TENANT, "mapping", "weather"]
    source.settings["tenants"] = [{"name": tenant} for tenant in tenants]
    store_directory = start_ground_on_volume(fleet, "60m")
    source.start()
    for tenant in tenants:
        source.run_client("send", "--tenant", tenant, "--file-id", "scene", "-", input="x" * 40_000_000)
    fleet.start_nodes()
    for _ in tenants:
        wait_until(lambda: list(store_directory.glob("*/scene")))
        shutil.rmtree(next(store_directory.glob("*/scene")))


def test_full_store_has_a_fault_until_space_is_free(fleet: LocalFleet) -> None:
    fleet.add_chain()
    store_directory = start_ground_on_volume(fleet, "4m")
    fleet.start_nodes()
    send_file(fleet, "first", "--wait")
    (store_directory / "other-data").write_bytes(bytes(shutil.disk_usage(store_directory).free - 100_000))
    fleet.nodes["source"].send_files("--file-id", "scene", "-", input="x" * 200_000)
    wait_for_fault(fleet.nodes["ground"], "No space left")
    (store_directory / "other-data").unlink()
    wait_for_receipt(fleet, "scene")
    assert "store" not in fleet.nodes["ground"].get_faults()


def test_small_files_leave_inodes_for_the_records_of_their_removal(fleet: LocalFleet) -> None:
    fleet.add_chain()
    store_directory = start_ground_on_volume(fleet, "60m,nr_inodes=1200")
    fleet.start_nodes()
    send_file(fleet, "first", "--wait")
    for index in range(os.statvfs(store_directory).f_favail - 620):
        (store_directory / f"other-{index}").touch()
    for index in range(50):
        send_file(fleet, str(index))
    ground = fleet.nodes["ground"]

    def has_all_files() -> bool:
        return len(list(store_directory.glob(f"{TENANT}/*"))) == 51

    wait_until(lambda: has_all_files() or ground.get_report()["receiver"]["store_errors"])
    wait_until(lambda: os.statvfs(store_directory).f_favail >= 520, 10)
    subprocess.run(["rm", *store_directory.glob("other-*")], check=True)
    wait_until(has_all_files)


def test_ground_node_without_a_store_relays_the_files_of_a_station_that_reaches_no_other(fleet: LocalFleet) -> None:
    fleet.add_chain()
    ground = fleet.nodes["ground"]
    ground.settings["store"] = {"locations": [fleet.directory / "unmounted"]}
    station = fleet.add_node("station-2", "station")
    for node in ground, fleet.add_node("ground-2", "ground"):
        link_nodes(station, node, 200)
    fleet.start_nodes()
    for index in range(12):
        send_file(fleet, str(index))
    for index in range(12):
        wait_for_receipt(fleet, str(index))
