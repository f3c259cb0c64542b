"""Commands whose paths change between their signature and their execution."""

import os
import time

import pytest

from clock_offset import make_clock_environment
from fleet_operator import configure_commanded_fleet, start_commanded_fleet
from local_fleet import TENANT, LocalFleet
from watching import wait_for_entries

NOBODY = 65534
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can create another user's link")


@pytest.mark.parametrize("restarts", [False, pytest.param(True, marks=needs_root)])
def test_link_cannot_replace_a_configured_directory(fleet: LocalFleet, restarts: bool) -> None:
    operator = start_commanded_fleet(fleet)
    source, other_directory = fleet.nodes["source"], fleet.directory / "other"
    other_directory.mkdir()
    (other_directory / "forecast").write_text("data of another tenant")
    for path in fleet.directory / "archive", fleet.directory / "source-uploads":
        path.rmdir()
        path.symlink_to(other_directory)
        if restarts:
            os.lchown(path, NOBODY, NOBODY)
    if restarts:
        source.stop()
        source.start()
    operator.run_command("send", "source", fleet.directory / "archive/forecast", "--tenant", TENANT, exit_code=2)
    operator.run_command("upload", source.configuration_path, "source", exit_code=2 if restarts else 5)
    assert os.listdir(other_directory) == ["forecast"]


@pytest.mark.parametrize("clock_offset", ["+0", "-1d"])
def test_declaration_of_one_watched_file_does_not_cover_a_later_version(fleet: LocalFleet, clock_offset: str) -> None:
    configure_commanded_fleet(fleet)
    source, path = fleet.nodes["source"], fleet.directory / "outgoing/scene"
    source.environment = make_clock_environment(clock_offset)
    path.parent.mkdir()
    path.write_text("a complete version")
    source.settings["watch"] = [{"directory": path.parent, "tenant": TENANT, "move": True}]
    operator = start_commanded_fleet(fleet)
    for name in "source", "relay-0":
        fleet.nodes[name].stop()
    command_id = operator.queue_command("send-watched", "source", path)
    source.start()
    path.write_text("first half")
    wait_for_entries(source, "waiting", ["scene"])
    fleet.start_nodes()
    assert "omits 1" in operator.run_command("result", command_id, exit_code=6).stderr


def test_trusted_link_may_appear_after_the_start(fleet: LocalFleet) -> None:
    configure_commanded_fleet(fleet)
    source, volume = fleet.nodes["source"], fleet.directory / "volume"
    source.settings["operations"] = {"send_directories": ["payload/archive"], "upload_directory": "payload/uploads"}
    operator = start_commanded_fleet(fleet)
    for name in "archive", "uploads":
        (volume / name).mkdir(parents=True)
    (volume / "archive/scene").write_text("contents")
    (fleet.directory / "payload").symlink_to(volume)
    operator.run_command("send", "source", fleet.directory / "payload/archive/scene", "--tenant", TENANT)
    operator.run_command("upload", source.configuration_path, "source")
    assert (volume / "uploads" / source.configuration_path.name).exists()


@pytest.mark.parametrize("first_step", ["list-watched", "send-watched", None])
def test_declaration_covers_an_unchanged_file_after_a_clock_reset(fleet: LocalFleet, first_step: str | None) -> None:
    configure_commanded_fleet(fleet)
    source, path = fleet.nodes["source"], fleet.directory / "outgoing/scene"
    source.environment = make_clock_environment("-30d") | {"NO_FAKE_STAT": "1"}
    path.parent.mkdir()
    path.write_text("first version")
    source.settings["watch"] = [{"directory": path.parent, "tenant": TENANT, "move": True}]
    operator = start_commanded_fleet(fleet)
    wait_for_entries(source, "waiting", ["scene"])
    if first_step:
        operator.run_command("list-watched", "source")
    if first_step == "send-watched":
        fleet.nodes["relay-0"].stop()
        command_id = operator.queue_command("send-watched", "source", path)
        path.write_text("second version")
        fleet.start_nodes()
        operator.run_command("result", command_id, exit_code=6)
    time.sleep(1)  # Exceeds the error of the command's age, which includes estimated link delays.
    operator.run_command("send-watched", "source", path)
