"""Commands while a ground node's wall clock is wrong."""

from clock_offset import make_clock_environment
from fleet_operator import Operator, configure_commanded_fleet, start_commanded_fleet
from local_fleet import LocalFleet, link_nodes, wait_until


def test_one_fast_clock_expires_no_command(fleet: LocalFleet) -> None:
    configure_commanded_fleet(fleet)
    source, fast_ground = fleet.nodes["source"], fleet.add_node("fast-ground", "ground")
    link_nodes(fleet.nodes["station"], fast_ground, 100)
    operator = start_commanded_fleet(fleet)
    source.stop()
    command_id = operator.queue_command("list-watched", "source")
    fast_ground.stop()
    fast_ground.environment = make_clock_environment("+30d")
    fast_ground.start()
    fast_operator = Operator(fleet, "fast-ground")
    wait_until(lambda: fast_ground.get_report()["process"]["uptime_seconds"] > 12)  # It has checked its clock by then.
    assert fast_operator.get_command(command_id)["state"] == "waiting"
    operator.ground.stop()
    source.start()
    fast_operator.run_command("result", command_id)
