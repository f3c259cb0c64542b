"""`crossflow emulate` on one host."""

import json
import os
import resource
import shlex
import shutil
import signal
import subprocess
import urllib.request
from pathlib import Path

import pytest
from emulation import (
    PROCESS_COUNT,
    check_complete_record,
    check_kept_files,
    find_node_processes,
    read_summary,
    read_table,
    read_until,
    run_emulation,
    start_emulation,
    wait_for_exit,
    write_scenario,
)
from local_fleet import LAST_RELEASE_BINARY, REPOSITORY, wait_until

# Row 0 needs more than 8 s on these links, so it is in transit during every fault.
LONG_TRANSFER = "0,sat-0,imaging,40000000\n"
FAULT_TRANSFERS = (
    LONG_TRANSFER
    + "0,sat-0,weather,0\n0,sat-1,weather,1\n"
    + "".join(f"{index / 4},sat-{index % 3},weather,{index * 9001}\n" for index in range(1, 33))
    + "3,sat-0,imaging,40000000,0\n8,sat-1,weather,1,2\n"
)
KILL_FAULTS = "2,sat-0,kill,1\n4,sat-1,kill,1\n5,gs-1,kill,1\n6,ground-0,kill,1\n7.5,ground-1,kill,0\n"
MIXED_FAULTS = (
    "1,sat-0,pause,3\n2,sat-0,kill,1\n4,sat-2,isolate,2\n5,gs-0,wipe,1\n6,ground-0,pause,3\n7,ground-1,wipe,1\n"
)


@pytest.mark.parametrize("keeps_files", [True, False])
def test_files_are_released_once_although_every_role_is_killed(tmp_path: Path, keeps_files: bool) -> None:
    """Kept files are hashed here. Removed files let a second release appear."""
    output = tmp_path / "run"
    run_emulation(write_scenario(tmp_path, FAULT_TRANSFERS, KILL_FAULTS), output, *["--keep-files"] * keeps_files)
    deliveries = check_complete_record(output)
    assert float(deliveries[0]["accepted_s"]) < 0 and float(deliveries[0]["released_s"]) > 7.5
    for node in "sat-0", "sat-1", "gs-1", "ground-0", "ground-1":
        assert (output / "nodes" / node / "node.log").read_text().count("node_started") == 2
    if keeps_files:
        check_kept_files(output, deliveries)
    assert (output / "store").exists() == keeps_files
    assert not list(output.glob("nodes/*/state")) and not list(output.rglob("*.key"))
    assert not find_node_processes(output)


def test_restarted_node_inherits_no_descriptors(tmp_path: Path) -> None:
    output = tmp_path / "run"
    run_emulation(write_scenario(tmp_path, "6,sat-0,imaging,1\n", "2.5,gs-0,kill,0.2\n"), output)
    rows = [row for row in read_table(output, "resources.csv") if row["node"] == "gs-0"]
    assert (output / "nodes/gs-0/node.log").read_text().count("node_started") == 2
    # An inherited descriptor is in every sample, unlike that of a file which the node is just writing.
    counts_after_restart = [int(row["open_descriptors"]) for row in rows if float(row["time_s"]) > 2.7]
    assert min(counts_after_restart[-3:]) <= int(rows[0]["open_descriptors"])


def test_overlapping_pauses_isolations_and_wipes_lose_nothing(tmp_path: Path) -> None:
    output = tmp_path / ("a directory with a long name " * 6) / 'and "quotes"'
    run_emulation(write_scenario(tmp_path, FAULT_TRANSFERS, MIXED_FAULTS), output)
    check_complete_record(output)


def test_refused_files_are_retried_until_the_spool_drains(tmp_path: Path) -> None:
    transfers = "0,sat-0,imaging,1000000\n0,sat-0,weather,500000\n" * 4
    scenario = write_scenario(tmp_path, transfers, settings="duration_s = 50\nspool_bytes = 3_000_000")
    run_emulation(scenario, tmp_path / "run", "--store", tmp_path / "first", "--store", tmp_path / "second")
    deliveries = check_complete_record(tmp_path / "run")
    assert sum(int(row["refusal_count"]) > 0 for row in deliveries) >= 3
    assert not list(tmp_path.glob("first/*"))


def test_unacknowledged_file_fails_a_run_that_must_drain(tmp_path: Path) -> None:
    scenario = write_scenario(tmp_path, LONG_TRANSFER)
    assert "FAILED" in run_emulation(scenario, tmp_path / "run", "--duration", "1", "--drain", "0", exit_code=1)
    assert [violation["promise"] for violation in read_summary(tmp_path / "run")["violations"]] == ["must_drain"]


def test_checker_catches_a_damaged_spool_and_a_false_release(tmp_path: Path) -> None:
    scenario = write_scenario(tmp_path, LONG_TRANSFER, "0,sat-0,isolate,99", "duration_s = 5\nmust_drain = false")
    output = tmp_path / "run"
    (tmp_path / "row-0").mkdir()
    (tmp_path / "row-0/row-0.bin").write_bytes(bytes(40_000_000))
    with start_emulation(scenario, output, "--warm-up", "0", "--drain", "0") as process:
        read_until(process, "Establishing links")
        spooled_path = max(output.glob("nodes/sat-0/state/**/*"), key=lambda path: path.stat().st_size)
        with spooled_path.open("r+b") as file:
            file.seek(39_000_000)
            file.write(bytes(16))
        (tmp_path / "row-0").rename(output / "store/imaging/row-0")
        wait_for_exit(process, 1)
    assert [violation["promise"] for violation in read_summary(output)["violations"]] == [2, 3]


def test_node_that_exits_by_itself_is_restarted_and_reported(tmp_path: Path) -> None:
    scenario = write_scenario(tmp_path, "0,sat-0,imaging,20000000", "0,sat-2,pause,0")
    with start_emulation(scenario, tmp_path / "run", "--warm-up", "0") as process:
        read_until(process, "fault: pause")
        os.kill(find_node_processes(tmp_path / "run")["sat-0"], signal.SIGKILL)
        assert "Warning: node sat-0 exited by itself" in wait_for_exit(process)


@pytest.mark.parametrize("number, exit_code", [(signal.SIGINT, 130), (signal.SIGKILL, -signal.SIGKILL)])
def test_no_node_outlives_the_launcher(tmp_path: Path, number: int, exit_code: int) -> None:
    output = tmp_path / "run"
    scenario = write_scenario(tmp_path, LONG_TRANSFER, "0,sat-0,pause,99")
    with start_emulation(scenario, output, "--warm-up", "0") as process:
        read_until(process, "fault: pause")
        assert len(find_node_processes(output)) == PROCESS_COUNT
        process.send_signal(number)
        wait_for_exit(process, exit_code)
    wait_until(lambda: not find_node_processes(output))


def test_printed_command_sends_a_file_through_a_running_constellation(tmp_path: Path) -> None:
    output = tmp_path / ("long path " * 12)
    (tmp_path / "FILE").write_bytes(os.urandom(3_000_000))
    arguments = ["--keep-running", "--warm-up", "0"]
    with start_emulation(REPOSITORY / "scenarios/minimal", output, *arguments) as process:
        url = read_until(process, "Live report: http://127.0.0.1:").split()[-1]
        subprocess.run(shlex.split(read_until(process, " send --socket ")), cwd=tmp_path, check=True, timeout=120)
        released_path = Path(read_until(process, "Delivered: ").removeprefix("Delivered: ").rstrip("\n"))
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url + "data.json") as response:
            assert json.load(response)["summary"]["scenario"] == "minimal"
        assert "another run is using" in run_emulation(REPOSITORY / "scenarios/minimal", output, exit_code=2)
        process.send_signal(signal.SIGINT)
        wait_for_exit(process)
    assert released_path.read_bytes() == (tmp_path / "FILE").read_bytes()


def test_bad_input_exits_with_2_and_names_the_cause(tmp_path: Path) -> None:
    output = tmp_path / "run"
    assert "scenario.toml: No such file" in run_emulation(tmp_path / "absent", output, exit_code=2)
    scenario = write_scenario(tmp_path / "fault", "", "1,sat-0,power_loss,1")
    assert "power_loss" in run_emulation(scenario, output, exit_code=2)
    assert not output.exists()

    scenario = write_scenario(tmp_path, LONG_TRANSFER)
    assert "not the output of an earlier run" in run_emulation(scenario, scenario, exit_code=2)
    assert "bargaining" in run_emulation(scenario, output, "--routing", "flooding", exit_code=2)
    assert "ulimit" in run_emulation(
        scenario, output, exit_code=2, preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (64, 64))
    )

    file_count = shutil.disk_usage(tmp_path).total // 10**12 + 1
    settings = "duration_s = 50\nspool_bytes = 9e15"
    scenario = write_scenario(tmp_path / "large", "0,sat-0,imaging,1e12\n" * file_count, settings=settings)
    assert "are free; lower --scale" in run_emulation(scenario, output, exit_code=2)


@pytest.mark.skipif(not LAST_RELEASE_BINARY.exists(), reason="the last release is not built")
def test_nodes_of_the_last_release_run_under_this_launcher(tmp_path: Path) -> None:
    output = tmp_path / "run"
    scenario = write_scenario(tmp_path, "0,sat-0,imaging,9000000\n")
    with start_emulation(scenario, output, "--node-executable", LAST_RELEASE_BINARY) as process:
        read_until(process, "Establishing links")
        executables = {Path(f"/proc/{process_id}/exe").resolve() for process_id in find_node_processes(output).values()}
        assert executables == {LAST_RELEASE_BINARY.resolve()}
        wait_for_exit(process)
    check_complete_record(output)
    assert read_summary(output)["mean_hop_count"] >= 2  # From the nodes' own reports.
