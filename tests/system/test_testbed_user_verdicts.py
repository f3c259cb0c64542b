"""A user's own file causes no violation in a finite run of `emulate`."""

import pytest
from emulation import read_summary, read_table, read_until, start_emulation, write_scenario
from test_testbed_user_data import SATELLITE_ISOLATION, move_user_file

SETTINGS = "duration_s = 12\ndrain_s = 0\nmust_drain = false\nspool_bytes = 2000000"
LATE_TRANSFER = "10,sat-0,imaging,1000000,"


@pytest.mark.parametrize("transfers, faults, send_options", [
    pytest.param(LATE_TRANSFER, "", ["--wait"], id="no_fault"),
    pytest.param("", "10,sat-0,kill,900", ["--wait"], id="killed_source"),
    pytest.param(LATE_TRANSFER, SATELLITE_ISOLATION, [], id="waiting_file"),
    pytest.param(LATE_TRANSFER, SATELLITE_ISOLATION + "\n11,sat-0,kill,900", [], id="waiting_file_of_killed_source"),
])
def test_user_file_is_no_violation(tmp_path, transfers, faults, send_options):
    scenario, output = write_scenario(tmp_path, transfers, faults, SETTINGS), tmp_path / "run"
    with start_emulation(scenario, output, "--warm-up", "0") as process:
        read_until(process, " files: ")
        move_user_file(output, *send_options)
        process.communicate(timeout=120)
    summary = read_summary(output)
    assert summary["violations"] == []
    assert [row["file_id"] for row in read_table(output, "user_files.csv")] == ["scene"]
    assert not any("not checked" in warning for warning in summary["warnings"])
    assert (summary["promises"][4]["checked_count"] > 0) == bool(transfers)
