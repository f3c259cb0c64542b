"""Commands while a wall clock is wrong."""

import os
import time

from clock_offset import make_clock_environment
from fleet_operator import Operator, configure_commanded_fleet, start_commanded_fleet
from local_fleet import TENANT, LocalFleet, link_nodes, wait_until
from test_command_persistence import publish_change
from test_fleet_policy import LINKS_HEADER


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


def test_slow_accepting_ground_node_does_not_backdate_send_watched(fleet: LocalFleet) -> None:
    configure_commanded_fleet(fleet)
    source, slow_ground = fleet.nodes["source"], fleet.add_node("slow-ground", "ground")
    link_nodes(fleet.nodes["station"], slow_ground, 100)
    slow_ground.environment = make_clock_environment("-300")
    watched_directory = fleet.directory / "outgoing"
    watched_directory.mkdir()
    source.settings["watch"] = [{"directory": watched_directory, "tenant": TENANT, "completion": "marker"}]
    operator, slow_operator = start_commanded_fleet(fleet), Operator(fleet, "slow-ground")
    (watched_directory / "scene").write_text("contents")
    wait_until(lambda: "scene" in operator.run_command("list-watched", "source").stdout)
    wait_until(lambda: all(name in slow_operator.run_command("status").stdout.split() for name in fleet.nodes))
    wait_until(lambda: time.time() > (watched_directory / "scene").stat().st_ctime + 3)
    fleet.nodes["relay-0"].stop()
    command_id = slow_operator.queue_command("send-watched", "source", str(watched_directory))
    slow_ground.stop()
    fleet.nodes["relay-0"].start()
    operator.run_command("result", command_id)


def test_fast_stations_do_not_backdate_send_watched(fleet: LocalFleet) -> None:
    configure_commanded_fleet(fleet)
    second_station = fleet.add_node("second-station", "station")
    link_nodes(second_station, fleet.nodes["ground"], 100)
    for station in fleet.nodes["station"], second_station:
        station.environment = make_clock_environment("+300")
    watched_directory = fleet.directory / "outgoing"
    watched_directory.mkdir()
    fleet.nodes["source"].settings["watch"] = [
        {"directory": watched_directory, "tenant": TENANT, "completion": "marker"}
    ]
    operator = start_commanded_fleet(fleet)
    (watched_directory / "scene").write_text("contents")
    wait_until(lambda: "scene" in operator.run_command("list-watched", "source").stdout)
    wait_until(lambda: all(name in operator.run_command("status").stdout.split() for name in fleet.nodes))
    wait_until(lambda: time.time() > (watched_directory / "scene").stat().st_ctime + 3)
    operator.run_command("send-watched", "source", str(watched_directory))


def test_fast_workstation_removes_a_contact_that_has_not_ended(fleet: LocalFleet) -> None:
    start_commanded_fleet(fleet)
    source, ground, path = fleet.nodes["source"], fleet.nodes["ground"], fleet.directory / "links.csv"
    epoch = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 1800))
    rows = [f"{start},{start + 5},source,0,relay-0,0,100\n" for start in range(0, 30_000, 10)]
    for offset, links in ("+0", rows), ("+1h", rows[1:]):
        version = source.send_request("GET", "/v1/fleet").json["active_plan"]
        path.write_text(LINKS_HEADER + "".join(links))
        environment = os.environ | make_clock_environment(offset)
        publish_change(fleet, ground, "plan", "publish", str(path), "--epoch", epoch, env=environment)
        wait_until(lambda: source.send_request("GET", "/v1/fleet").json["active_plan"] != version)
        assert source.send_request("GET", "/v1/fleet").json["contact_count"] == len(links)
