"""A user's own file causes no violation in a finite run of `emulate`."""

import pytest
from emulation import read_summary, read_until, start_emulation, write_scenario
from test_testbed_user_data import SATELLITE_ISOLATION, move_user_file

SETTINGS = "duration_s = 12\ndrain_s = 0\nmust_drain = false\nspool_bytes = 2000000"
LATE_TRANSFER = "10,sat-0,imaging,1000000,"


def mark_defect(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@pytest.mark.parametrize("transfers, faults, send_options", [
    pytest.param(LATE_TRANSFER, "", ["--wait"], id="no_fault"),
    pytest.param("", "10,sat-0,kill,900", ["--wait"], id="killed_source",
                 marks=mark_defect("a finite run lists the satellites' files only at its end")),
    pytest.param(LATE_TRANSFER, SATELLITE_ISOLATION, [], id="waiting_file"),
])
def test_user_file_is_no_violation(tmp_path, transfers, faults, send_options):
    scenario, output = write_scenario(tmp_path, transfers, faults, SETTINGS), tmp_path / "run"
    with start_emulation(scenario, output, "--warm-up", "0") as process:
        read_until(process, " files: ")
        move_user_file(output, *send_options)
        process.communicate(timeout=120)
    assert read_summary(output)["violations"] == []
