"""`crossflow simulate`, `simulate-faults` and `simulate-fleets`, as a user runs them."""

from pathlib import Path

from emulation import read_summary, read_table, write_scenario
from local_fleet import run_crossflow

TRANSFERS = "0,sat-0,imaging,20000000,\n1,sat-0,weather,0,\n2.5,sat-1,weather,3000000,\n9,sat-0,imaging,20000000,0\n"
FAULTS = """1,sat-0,power_loss,1
2,sat-1,disk_full,2
2,sat-2,clock_skew,5
3,ground-0,wipe,1
4,gs-0,pause,1
4,sat-2,kill,1
5,ground-1,isolate,1
"""


def test_run_with_every_fault_is_reproducible(tmp_path: Path) -> None:
    scenario = write_scenario(tmp_path, TRANSFERS, FAULTS)
    for name, seed in ("first", "5"), ("repeated", "5"), ("other", "6"):
        assert "PASSED" in run_crossflow("simulate", scenario, "--output", tmp_path / name, "--seed", seed).stdout

    deliveries = read_table(tmp_path / "first", "deliveries.csv")
    assert [float(row["released_s"]) <= float(row["acknowledged_s"]) for row in deliveries] == [True] * 4
    assert int(deliveries[2]["refusal_count"]) > 0
    progress = read_table(tmp_path / "first", "progress.csv")
    assert sum(int(row["decoded_bytes"]) for row in progress) == 23_000_000
    assert read_table(tmp_path / "repeated", "deliveries.csv") == deliveries
    assert read_table(tmp_path / "repeated", "progress.csv") == progress
    assert read_table(tmp_path / "other", "progress.csv") != progress


def test_run_without_payload_says_so_and_has_the_same_goodput(tmp_path: Path) -> None:
    settings = "duration_s = 10\ndrain_s = 0\nmust_drain = false"
    scenario = write_scenario(tmp_path, "0,sat-0,imaging,100000000,\n", settings=settings)
    run_crossflow("simulate", scenario, "--output", tmp_path / "with")
    assert "skipped" in run_crossflow("simulate", scenario, "--output", tmp_path / "without", "--no-payload").stdout

    with_payload, without_payload = read_summary(tmp_path / "with"), read_summary(tmp_path / "without")
    assert with_payload["has_payload"] and not without_payload["has_payload"]
    assert abs(with_payload["efficiency"] - without_payload["efficiency"]) < 0.01
    assert 0.95 < without_payload["downlink_utilization"] < 1.01
    assert 0 < without_payload["mean_control_core_fraction"] < 1


def test_exit_code_is_1_for_a_violation_and_2_for_bad_input(tmp_path: Path) -> None:
    scenario = write_scenario(tmp_path, "0,sat-0,imaging,1000,\n", "0,sat-0,isolate,999\n")
    run_crossflow("simulate", scenario, "--output", tmp_path / "run", exit_code=1)
    assert not read_summary(tmp_path / "run")["passed"]
    assert "absent" in run_crossflow("simulate", tmp_path / "absent", "--output", tmp_path / "run", exit_code=2).stderr
    run_crossflow("simulate", scenario, "--output", tmp_path / "run", "--threads", "0", exit_code=2)
    run_crossflow("simulate-faults", "--count", "0", exit_code=2)


def test_fault_seed_gives_the_same_log_alone_and_among_others() -> None:
    alone = run_crossflow("simulate-faults", "--seed", "3", "--verbose").stdout
    among_others = run_crossflow("simulate-faults", "--count", "4", "--threads", "2", "--verbose").stdout
    log = alone.partition("Fault or recovery path")[0]
    assert "\nfault " in log and log in among_others
    assert "4 of 4 seeds passed" in among_others


def test_written_fleet_repeats_the_run_of_its_seed(tmp_path: Path) -> None:
    arguments = ["--routing", "shortest-path"]
    output = run_crossflow("simulate-fleets", *arguments, "--seed", "117", "-v", "-o", tmp_path, exit_code=1).stdout
    assert "The worst window" in output
    assert "crossflow simulate-fleets --routing shortest-path --seed 117 --verbose" in output
    scenario = tmp_path / "seed-117" / "fleet"
    run_crossflow("simulate", scenario, *arguments, "--no-payload", "--output", tmp_path / "repeated")
    assert read_table(tmp_path / "repeated", "progress.csv") == read_table(scenario / "run", "progress.csv")


def test_fleets_command_refuses_an_empty_selection_and_an_unusable_output(tmp_path: Path) -> None:
    assert "excludes every seed" in run_crossflow("simulate-fleets", "--max-satellites", "1", exit_code=2).stderr
    (tmp_path / "file").touch()
    assert "cannot create" in run_crossflow("simulate-fleets", "--output", tmp_path / "file", exit_code=2).stderr
