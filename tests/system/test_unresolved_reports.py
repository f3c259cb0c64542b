"""Which requests make a file of a restored store unresolved, and for how long the ground node reports it."""

from fleet_operator import Operator
from local_fleet import TENANT, LocalFleet, wait_until
from test_store_identity import replace_store_with_copy, send_file
from test_store_restore import assert_unresolved
from test_unresolved_releases import assert_published


def restore_without_taken_file(fleet: LocalFleet) -> None:
    fleet.add_chain()
    fleet.start_nodes()
    send_file(fleet, "scene", "--wait")
    fleet.nodes["ground"].stop()
    replace_store_with_copy(fleet, "scene")
    fleet.start_nodes()
    send_file(fleet, "present", "--wait")


def test_unresolved_file_is_reported_after_a_restart_without_its_satellite(fleet: LocalFleet) -> None:
    restore_without_taken_file(fleet)
    assert_unresolved(fleet, "scene")
    for node in fleet.nodes.values():
        node.stop()
    ground = fleet.nodes["ground"]
    ground.start()
    wait_until(lambda: f"{TENANT}/scene" in ground.get_faults().get("publication", ""), timeout_s=60)


def test_refused_cancellation_keeps_a_taken_file_published(fleet: LocalFleet) -> None:
    restore_without_taken_file(fleet)
    operator = Operator(fleet)
    operator.wait_for_nodes("source")
    operator.run_command("cancel", f"{TENANT}/scene", "--node", "source", exit_code=6)
    assert_published(fleet, "present", "scene")
