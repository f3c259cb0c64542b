"""The verdict of `simulate` on a spool's refusals."""

from pathlib import Path

from emulation import read_summary, write_scenario
from local_fleet import run_crossflow


def test_original_row_after_its_duplicate_occupies_the_spool(tmp_path: Path) -> None:
    transfers = "10,sat-1,imaging,7500000,\n1,sat-1,imaging,7500000,0\n9.5,sat-1,imaging,7500000,\n"
    scenario = write_scenario(tmp_path, transfers, settings="duration_s = 30\nspool_bytes = 10000000")
    run_crossflow("simulate", scenario, "--no-payload", "--output", tmp_path / "run")
    assert read_summary(tmp_path / "run")["refusal_count"] > 0
