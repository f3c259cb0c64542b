"""`plan publish` checks the terminals of each satellite that `fleet status` lists."""

from fleet_operator import Operator
from local_fleet import run_crossflow
from test_fleet_policy import LINKS_HEADER
from test_telemetry import replace_ground_node


def test_replaced_ground_node_checks_the_terminals_of_a_silent_satellite(fleet):
    def publish_plan(terminal, **options):
        path = fleet.directory / "links.csv"
        path.write_text(LINKS_HEADER + f"0,3600,source,{terminal},station,0,100\n")
        return run_crossflow("plan", "publish", path, "--epoch", "now", env=operator.environment, **options).stderr

    fleet.add_chain()
    fleet.start_nodes()
    operator = Operator(fleet)
    replace_ground_node(fleet, "source")
    operator.wait_for_nodes("source")
    assert "terminal 1 of source" in publish_plan(1, exit_code=2)
    publish_plan(0)
