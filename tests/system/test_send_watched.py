"""`fleet send-watched` succeeds only once it covers every waiting file, durably."""

import shutil
import signal
from pathlib import Path

import pytest

from fleet_operator import Operator, configure_commanded_fleet, start_commanded_fleet
from local_fleet import TENANT, LocalFleet, Node, wait_until
from watching import wait_for_entries, wait_for_names


def start_with_waiting_files(fleet: LocalFleet, file_count: int) -> tuple[Operator, Node, Path]:
    configure_commanded_fleet(fleet)
    source, directory = fleet.nodes["source"], fleet.directory / "outgoing"
    directory.mkdir()
    for index in range(file_count):
        (directory / f"tile-{index}").write_text("pixels")
    source.settings["watch"] = [{"directory": directory, "tenant": TENANT, "completion": "marker"}]
    return start_commanded_fleet(fleet), source, directory


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_declaration_outlasts_a_restart(fleet: LocalFleet, signal_number: signal.Signals) -> None:
    operator, source, directory = start_with_waiting_files(fleet, 1)
    wait_for_entries(source, "waiting", ["tile-0"])
    with (directory / "tile-0").open("a"):  # The writer keeps the file from being sent before the restart.
        operator.run_command("send-watched", "source", directory)
        source.stop(signal_number)
    source.start()
    assert wait_for_names(source, 1) == ["tile-0"]


def restart_with_sync_fault(fleet: LocalFleet, fault: str) -> tuple[Operator, str, Path]:
    """Injects `fault` into each sync of the declarations. Returns a queued command's ID and the path of that index."""
    operator, source, directory = start_with_waiting_files(fleet, 1)
    wait_for_entries(source, "waiting", ["tile-0"])
    source.stop()
    [index_path] = fleet.directory.rglob("*.declared")
    source.command_prefix = ["strace", "-D", "-f", "-o", "/dev/null", "-P", str(index_path), "--seccomp-bpf"]
    source.command_prefix += ["-e", "trace=fdatasync", "-e", f"inject=fdatasync:{fault}"]
    command_id = operator.queue_command("send-watched", "source", directory)
    source.start()
    return operator, command_id, index_path


@pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")
def test_declaration_fails_if_it_cannot_be_synced(fleet: LocalFleet) -> None:
    operator, command_id, _ = restart_with_sync_fault(fleet, "error=EIO")
    assert "only until a restart" in operator.run_command("result", command_id, exit_code=1).stderr


@pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")
@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_declaration_during_a_stop_succeeds(fleet: LocalFleet, signal_number: signal.Signals) -> None:
    operator, command_id, index_path = restart_with_sync_fault(fleet, "delay_enter=1500000")
    source = fleet.nodes["source"]
    wait_until(lambda: index_path.stat().st_size > 0)
    source.stop(signal_number)
    source.command_prefix = []
    source.start()
    operator.run_command("result", command_id)
    assert wait_for_names(source, 1) == ["tile-0"]


@pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")
def test_resumed_declaration_without_its_record_reports_the_interruption(fleet: LocalFleet) -> None:
    operator, command_id, index_path = restart_with_sync_fault(fleet, "delay_enter=1500000")
    source = fleet.nodes["source"]
    wait_until(lambda: index_path.stat().st_size > 0)
    source.stop(signal.SIGKILL)
    for path in fleet.directory.rglob("send-watched-commands"):
        path.unlink()  # As if its write had failed.
    source.command_prefix = []
    source.start()
    assert "an interrupted attempt may have declared" in operator.run_command("result", command_id, exit_code=5).stderr


def test_declaration_that_awaits_the_start_covers_more_files_than_the_status_records(fleet: LocalFleet) -> None:
    operator, source, directory = start_with_waiting_files(fleet, 20_100)
    source.stop()
    command_id = operator.queue_command("send-watched", "source", directory)
    source.start()
    assert "treats 20100 files" in operator.run_command("result", command_id).stdout


def test_declaration_fails_while_the_directory_is_missing(fleet: LocalFleet) -> None:
    operator, source, directory = start_with_waiting_files(fleet, 0)
    directory.rmdir()
    wait_until(lambda: source.read_log_events("watch_directory_replaced"))
    assert "cannot watch" in operator.run_command("send-watched", "source", directory, exit_code=5).stderr
