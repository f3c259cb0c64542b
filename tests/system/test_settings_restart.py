"""What the restart of `fleet set` applies besides its settings."""

from fleet_operator import start_commanded_fleet
from local_fleet import LocalFleet


def test_change_applies_a_certificate_that_was_replaced_on_disk(fleet: LocalFleet) -> None:
    operator = start_commanded_fleet(fleet)
    source = fleet.nodes["source"]
    previous_id = source.get_report()["id"]
    for suffix in "crt", "key":
        (fleet.directory / f"keys/source.{suffix}").rename(fleet.directory / f"keys/previous.{suffix}")
    fleet.issue_keys("satellite", "source")
    assert source.reload().status == 409
    operator.run_command("set", "source", "log.level=debug")
    assert source.get_report()["id"] != previous_id
