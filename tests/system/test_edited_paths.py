"""The next start must find what a remote change has stored, whichever paths the configuration file has."""

import shutil
import subprocess

import pytest

from fleet_operator import configure_commanded_fleet, start_commanded_fleet
from local_fleet import BINARY, LocalFleet, wait_until


@pytest.mark.parametrize("key", ["state_directory", "state_mount_point"])
def test_change_is_refused_while_the_file_moves_the_state(fleet: LocalFleet, key: str) -> None:
    configure_commanded_fleet(fleet)
    operator, source = start_commanded_fleet(fleet), fleet.nodes["source"]
    source.settings[key] = "other" if key == "state_directory" else "/"
    source.write_configuration()
    assert key in operator.run_command("set", "source", "spool_bytes=5000000000", exit_code=6).stderr
    assert key in operator.run_command("rotate-key", "source", "--timeout", "20", exit_code=6).stderr


@pytest.mark.parametrize(("table", "key"), [("operations", "rotated_key_file"), ("keys", "certificate")])
def test_rotation_is_refused_until_a_new_key_path_applies(fleet: LocalFleet, table: str, key: str) -> None:
    configure_commanded_fleet(fleet)
    operator, source = start_commanded_fleet(fleet), fleet.nodes["source"]
    if key == "certificate":
        shutil.copy(fleet.directory / "keys/source.crt", fleet.directory / "moved")
    source.settings[table][key] = "moved"
    source.write_configuration()
    assert key in operator.run_command("rotate-key", "source", exit_code=6).stderr
    operator.run_command("set", "source", "spool_bytes=5000000000")
    operator.run_command("rotate-key", "source")
    source.stop()
    source.start()
    operator.run_command("logs", "source")


def test_rotated_key_outlasts_a_new_name_of_its_file(fleet: LocalFleet) -> None:
    """At the last start, the file `first` has a key that the second rotation has revoked."""
    configure_commanded_fleet(fleet)
    source = fleet.nodes["source"]
    source.settings["operations"]["rotated_key_file"] = "first"
    operator = start_commanded_fleet(fleet)
    for name in "second", "first":
        operator.run_command("rotate-key", "source")
        source.stop()
        source.settings["operations"]["rotated_key_file"] = name
        source.start()
        operator.run_command("logs", "source", "--timeout", "20")


def test_revoked_copy_does_not_replace_unreadable_keys(fleet: LocalFleet) -> None:
    configure_commanded_fleet(fleet)
    source = fleet.nodes["source"]
    source.settings["operations"]["rotated_key_file"] = "first"
    operator = start_commanded_fleet(fleet)
    operator.run_command("rotate-key", "source")
    source.stop()
    source.settings["operations"]["rotated_key_file"] = "second"
    source.start()
    operator.run_command("rotate-key", "source")
    source.stop()
    paths = [fleet.directory / "second", fleet.directory / "source/second"]
    expected_text = paths[0].read_text()
    for path in paths:
        path.chmod(0o666)  # The node refuses a key that others can read.
    result = subprocess.run([BINARY, "node", "--config", source.configuration_path], capture_output=True, timeout=20)
    assert result.returncode != 0
    assert [path.read_text() for path in paths] == [expected_text] * 2


def test_rotation_keeps_a_configured_key_in_the_state_directory(fleet: LocalFleet) -> None:
    configure_commanded_fleet(fleet)
    source = fleet.nodes["source"]
    (fleet.directory / "source").mkdir(mode=0o700, exist_ok=True)
    key_path = fleet.directory / "source/source.key"
    shutil.copy(fleet.directory / "keys/source.key", key_path)
    source.settings["keys"]["private_key"] = key_path
    source.settings["operations"]["rotated_key_file"] = "source.key"
    operator = start_commanded_fleet(fleet)
    configured_key = key_path.read_bytes()
    operator.run_command("rotate-key", "source")
    assert key_path.read_bytes() == configured_key
    source.stop()
    (fleet.directory / "source.key").unlink()  # The second copy must suffice.
    source.start()
    operator.run_command("logs", "source")


@pytest.mark.parametrize("older_text", [None, "spool_bytes = 4000000000\n"], ids=["empty", "backup"])
def test_adopted_state_directory_gets_the_running_settings(fleet: LocalFleet, older_text: str | None) -> None:
    configure_commanded_fleet(fleet)
    source, state_directory = fleet.nodes["source"], fleet.directory / "state"
    source.socket_path.parent.mkdir()
    source.settings |= {"state_directory": state_directory, "api": {"socket": source.socket_path}}
    operator = start_commanded_fleet(fleet)
    operator.run_command("set", "source", "spool_bytes=5000000000")
    wait_until((fleet.directory / ".source.toml.binding").exists)
    state_directory.rename(fleet.directory / "lost")
    state_directory.mkdir()
    wait_until(lambda: operator.get_node("source")["journal_id"] in (None, "", "0" * 16), 30)
    settings_path = state_directory / "settings.toml"
    assert not settings_path.exists()
    if older_text:
        settings_path.write_text(older_text)
    operator.run_command("adopt-spool", "source")
    wait_until(lambda: settings_path.exists() and "5000000000" in settings_path.read_text(), 20)


@pytest.mark.parametrize("path", ["./keys/source.key", "keys/source.crt"])
def test_rotation_keeps_a_configured_file_that_rotated_key_file_names(fleet: LocalFleet, path: str) -> None:
    configure_commanded_fleet(fleet)
    source = fleet.nodes["source"]
    source.settings["operations"]["rotated_key_file"] = path
    operator = start_commanded_fleet(fleet)
    contents = (fleet.directory / path).read_bytes()
    operator.run_command("rotate-key", "source")
    assert (fleet.directory / path).read_bytes() == contents
    source.stop()
    source.start()
    operator.run_command("logs", "source")
