"""Several stores, and the fault `slow`, under `crossflow emulate`. A busy machine can only make a run slower."""

import pytest
from emulation import check_complete_record, read_summary, run_emulation, write_scenario
from local_fleet import run_crossflow

# 2 MB, which the links deliver within a second.
TRANSFERS = "0,sat-1,imaging,100000\n" * 20
FAULT_HEADER = "at_s,node,action,duration_s,rate_mbps,sync_ms,receive_rate_mbps\n"


@pytest.mark.parametrize(("stores", "faults", "min_time_s"), [
    ("east,1\nwest,1", "", 8),
    ("east\nwest", "0,east,slow,6,0.001\n0,west,slow,6,0.001", 6),
    ("east,,100", "0,east,slow,1,,6000", 6),
    ("east", "0,ground-0,slow,99,1\n0,ground-1,slow,99,1", 8),
    ("east", "0,gs-0,slow,99,,,1\n0,gs-1,slow,99,,,1", 8),
])  # fmt: skip
def test_limit_delays_the_last_receipt(tmp_path, stores, faults, min_time_s):
    scenario, output = write_scenario(tmp_path, TRANSFERS), tmp_path / "run"
    (scenario / "stores.csv").write_text(f"store,rate_mbps,sync_ms\n{stores}")
    (scenario / "faults.csv").write_text(FAULT_HEADER + faults)
    run_emulation(scenario, output)
    check_complete_record(output)
    assert read_summary(output)["last_receipt_s"] >= min_time_s
    assert not (output / "store").exists()
    run_crossflow("report", output)


def test_each_store_keeps_its_files_until_the_next_run(tmp_path):
    scenario, output = write_scenario(tmp_path, TRANSFERS), tmp_path / "run"
    (scenario / "stores.csv").write_text("store\neast\nwest")
    for _ in range(2):
        run_emulation(scenario, output, "--keep-files")
        paths = [row["path"] for row in check_complete_record(output)]
        assert {path.split("/")[1] for path in paths} == {"east", "west"}
        assert all((output / path).exists() for path in paths)


@pytest.mark.parametrize(("location", "cause"), [("store", "expected once for each"), ("s3://a", "need a directory")])
def test_stores_that_cannot_have_the_limits_are_refused(tmp_path, location, cause):
    scenario = write_scenario(tmp_path, TRANSFERS)
    (scenario / "stores.csv").write_text("store,rate_mbps\neast,1\nwest,1")
    assert cause in run_emulation(scenario, tmp_path / "run", "--store", location, exit_code=2, cwd=tmp_path)


def test_slow_store_that_new_files_avoid_is_a_fault(tmp_path):
    transfers = "".join(f"{index / 4},sat-1,imaging,10000\n" for index in range(220))
    scenario, output = write_scenario(tmp_path, transfers, settings="duration_s = 58"), tmp_path / "run"
    (scenario / "stores.csv").write_text("store\neast\nwest")
    (scenario / "faults.csv").write_text(FAULT_HEADER + "3,west,slow,99,,500")
    run_emulation(scenario, output)
    logs = "".join(path.read_text() for path in output.rglob("*.log"))
    faults = [line for line in logs.splitlines() if "fault_raised" in line and "slow store" in line]
    assert any("west: a write takes" in line and "so new files avoid it" in line for line in faults), logs[-4000:]
    assert not any("slow store 0" in line for line in faults)
