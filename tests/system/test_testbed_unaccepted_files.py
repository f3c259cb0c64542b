"""Unaccepted and repeated submissions falsify neither a run's verdict nor its figures."""

import signal
import socket
import subprocess
from contextlib import contextmanager

import pytest
from emulation import read_summary, read_table, read_until, start_emulation, wait_for_exit, write_scenario
from local_fleet import BINARY, wait_until
from test_testbed_user_data import SATELLITE_ISOLATION, run_simulation

SETTINGS = "duration_s = 12\ndrain_s = 0\nmust_drain = false"
SEND_COMMAND = [BINARY, "send", "--socket", "api.sock", "--tenant", "imaging", "--file-id", "scene"]


def run_beside_sender(tmp_path, transfers, spool_bytes, *send_arguments):
    """Runs an emulation beside a user's unfinished `send`. Returns whether all of its refusals were checked."""
    scenario = write_scenario(tmp_path, transfers, SATELLITE_ISOLATION, f"{SETTINGS}\nspool_bytes = {spool_bytes}")
    output = tmp_path / "run"
    with start_emulation(scenario, output, "--warm-up", "0") as launcher:
        read_until(launcher, " files: ")
        with subprocess.Popen([*SEND_COMMAND, *send_arguments], cwd=output / "nodes/sat-0") as sender:
            try:
                launcher.communicate(timeout=120)
            finally:
                sender.kill()
    return has_checked_all_refusals(output)


def has_checked_all_refusals(output):
    summary = read_summary(output)
    assert summary["violations"] == []
    assert any(int(row["refusal_count"]) for row in read_table(output, "deliveries.csv"))
    return not any("not checked" in warning for warning in summary["warnings"])


def test_waiting_urgent_file_is_no_violation(tmp_path):
    (tmp_path / "scene").write_bytes(bytes(1_200_000))
    assert run_beside_sender(tmp_path, "0,sat-0,imaging,1000000,\n9,sat-0,imaging,100000,", 2_000_000,
                             "--retry", "--priority", "urgent", tmp_path / "scene")


@pytest.mark.parametrize("has_accepted_file", [True, False])
def test_unfinished_upload_is_no_violation(tmp_path, has_accepted_file):
    (tmp_path / "note").write_text("note")
    note_command = f"{BINARY} send --socket api.sock --tenant imaging {tmp_path}/note; " if has_accepted_file else ""
    # The producer ends when its parent does.
    producer = f"{note_command}head -c 15000000 /dev/urandom; while kill -0 $PPID; do sleep 0.2; done; exit 1"
    assert not run_beside_sender(tmp_path, "9,sat-0,imaging,8000000,", 20_000_000, "--name", "scene", "--exec", "--",
                                 "sh", "-c", producer)


@contextmanager
def run_until_refusal(tmp_path, faults=SATELLITE_ISOLATION):
    """Yields sat-0's directory in a run with --keep-running, which ends after the second refusal."""
    transfers = "".join(f"{start_s},sat-0,imaging,8000000,\n" for start_s in range(3, 50, 5))
    settings = "duration_s = 50\nmust_drain = false\nspool_bytes = 20000000"
    scenario = write_scenario(tmp_path, transfers, faults, settings)
    output = tmp_path / "run"
    with start_emulation(scenario, output, "--warm-up", "0", "--keep-running") as launcher:
        read_until(launcher, " send --socket ")
        yield output / "nodes/sat-0"
        wait_until(lambda: (output / "nodes/sat-0/node.log").read_text().count("transfer_refused") > 1, timeout_s=60)
        launcher.send_signal(signal.SIGINT)
        wait_for_exit(launcher)


def test_refusals_beside_an_upload_of_declared_size_are_checked_with_keep_running(tmp_path, monkeypatch):
    with socket.socket(socket.AF_UNIX) as connection, run_until_refusal(tmp_path) as directory:
        monkeypatch.chdir(directory)
        connection.connect("api.sock")
        connection.sendall(b"POST /v1/transfers?tenant=imaging HTTP/1.1\r\nHost: node\r\n"
                           b"Content-Length: 15000000\r\n\r\nstart")
    assert has_checked_all_refusals(tmp_path / "run")


def test_lowered_quota_is_no_violation(tmp_path):
    with run_until_refusal(tmp_path, faults="") as directory:
        subprocess.run([BINARY, "policy", "set", "imaging", "--spool-quota", "1MB", "--socket", "api.sock",
                        "--keys", "../.keys"], cwd=directory.parent / "ground-0", check=True, timeout=60)
    assert not has_checked_all_refusals(tmp_path / "run")


def test_repeated_file_keeps_its_start(tmp_path):
    scenario, output = write_scenario(tmp_path, "", settings="duration_s = 5"), tmp_path / "run"
    (tmp_path / "scene").write_bytes(bytes(10_000_000))
    with start_emulation(scenario, output, "--warm-up", "0", "--keep-running") as launcher:
        read_until(launcher, " send --socket ")
        for _ in range(2):
            subprocess.run([*SEND_COMMAND, "--wait", tmp_path / "scene"], cwd=output / "nodes/sat-0", check=True,
                           timeout=120)
        launcher.send_signal(signal.SIGINT)
        wait_for_exit(launcher)
    [file] = read_table(output, "user_files.csv")
    latency_s = float(file["finished_s"]) - float(file["start_s"])
    assert int(file["decoded_bytes"]) * 8 / latency_s <= 2 * 20e6, "the goodput exceeds the rate of both downlinks"


def test_upload_at_the_end_of_a_simulation_explains_a_refusal(tmp_path):
    transfers = "1,sat-0,imaging,300000000000,\n2,sat-0,imaging,300000000000,"
    scenario, output = write_scenario(tmp_path, transfers, SATELLITE_ISOLATION, SETTINGS), tmp_path / "run"
    assert run_simulation(scenario, output, "--no-payload") == 0
    first, second = read_table(output, "deliveries.csv")
    assert first["accepted_s"] == "" and int(second["refusal_count"]) > 0
    assert not any("not checked" in warning for warning in read_summary(output)["warnings"])
