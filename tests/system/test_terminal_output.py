"""A producer's file names cannot control an operator's terminal."""

from fleet_operator import Operator
from local_fleet import LocalFleet
from watching import add_watching_source, wait_for_entries


def test_watched_names_are_printed_without_control_characters(fleet: LocalFleet) -> None:
    source, directory = add_watching_source(fleet)
    name = "\x9b2Jscene\nforged"
    (directory / name).write_text("contents")
    fleet.start_nodes()
    wait_for_entries(source, "rejected", [name])
    operator = Operator(fleet)
    operator.wait_for_nodes("source")
    for output in source.run_client("status").stdout, operator.run_command("list-watched", "source").stdout:
        assert "??2Jscene?forged" in output and "\x9b" not in output
