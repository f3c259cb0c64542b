"""`simulate` and `emulate` delete only data that a run has generated."""

import os
import signal
import subprocess
from pathlib import Path

import pytest
from emulation import read_summary, read_until, run_emulation, start_emulation, wait_for_exit, write_scenario
from local_fleet import BINARY

SATELLITE_ISOLATION = "0,sat-0,isolate,900"


def run_simulation(scenario: Path, output: Path, *arguments: str) -> int:
    return subprocess.run([BINARY, "simulate", scenario, "--output", output, *arguments], check=False,
                          timeout=120).returncode


def move_user_file(output: Path, *arguments: str) -> bytes:
    """Sends a new file from sat-0 with --move, and returns its content."""
    content = os.urandom(1_500_000)
    path = output.parent / "scene.tif"
    path.write_bytes(content)
    subprocess.run([BINARY, "send", "--socket", "api.sock", "--tenant", "imaging", "--file-id", "scene", "--move",
                    *arguments, path], cwd=output / "nodes/sat-0", check=True, timeout=120)
    return content


@pytest.mark.parametrize("name", ["store/imaging/scene/scene.tif", "nodes/sat-1.toml", "nodes.csv", "heap.csv"])
def test_second_simulation_refuses_to_replace_a_foreign_file(tmp_path: Path, name: str) -> None:
    scenario, output = write_scenario(tmp_path, "0,sat-0,imaging,1000", settings="duration_s = 2"), tmp_path / "run"
    assert run_simulation(scenario, output) == 0
    subprocess.run([BINARY, "report", output], check=True, timeout=120)
    assert run_simulation(scenario, output) == 0
    (output / name).parent.mkdir(parents=True, exist_ok=True)
    (output / name).write_text("user data")
    assert run_simulation(scenario, output) == 2
    assert (output / name).read_text() == "user data"


def test_interrupted_emulation_preserves_an_unacknowledged_file(tmp_path: Path) -> None:
    scenario, output = write_scenario(tmp_path, "", SATELLITE_ISOLATION), tmp_path / "run"
    with start_emulation(scenario, output, "--keep-running", "--warm-up", "0") as process:
        read_until(process, " send --socket ")
        content = move_user_file(output)
        process.send_signal(signal.SIGINT)
        text = wait_for_exit(process)
    assert run_simulation(scenario, output) == 0
    copies = list(output.glob("undelivered-*/scene.tif"))
    assert [path.read_bytes() == content and str(path) in text for path in copies] == [True]


def test_next_emulation_preserves_a_delivered_file(tmp_path: Path) -> None:
    scenario, output = write_scenario(tmp_path, "", settings="duration_s = 1"), tmp_path / "run"
    with start_emulation(scenario, output, "--keep-running", "--warm-up", "0") as process:
        read_until(process, " send --socket ")
        content = move_user_file(output, "--wait")
        process.send_signal(signal.SIGINT)
        wait_for_exit(process)
    assert "would replace its entry store" in run_emulation(scenario, output, exit_code=2)
    assert (output / "store/imaging/scene/scene.tif").read_bytes() == content


def test_user_file_in_a_finite_run_is_kept_and_is_no_violation(tmp_path: Path) -> None:
    scenario, output = write_scenario(tmp_path, "", settings="duration_s = 900"), tmp_path / "run"
    with start_emulation(scenario, output, "--warm-up", "0") as process:
        read_until(process, " files: ")
        content = move_user_file(output, "--wait")
        process.send_signal(signal.SIGINT)
        process.communicate(timeout=120)
    assert read_summary(output)["violations"] == []
    assert (output / "store/imaging/scene/scene.tif").read_bytes() == content


def test_next_run_preserves_a_file_in_a_node_directory(tmp_path: Path) -> None:
    scenario, output = write_scenario(tmp_path, ""), tmp_path / "run"
    path = output / "nodes/sat-0/notes.txt"
    with start_emulation(scenario, output, "--keep-running", "--warm-up", "0") as process:
        read_until(process, " send --socket ")
        path.write_text("user data")
        process.send_signal(signal.SIGINT)
        wait_for_exit(process)
    assert run_simulation(scenario, output) == 2
    assert path.exists()
