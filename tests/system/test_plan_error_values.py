"""`plan publish` refuses a row that starts with a spreadsheet's error value, instead of omitting its contact."""

import subprocess

import pytest
from local_fleet import BINARY, TIMEOUT_S

HEADER = "start_s;end_s;node_a;terminal_a;node_b;terminal_b;rate_mbps"
# Of Google Sheets, and of Excel in English, German and French.
ERROR_VALUES = ["#ERROR!", "#VALUE!", "#SPILL!", "#WERT!", "#VALEUR!"]


@pytest.mark.parametrize("value", ERROR_VALUES)
def test_error_value_in_the_first_column_is_refused(fleet, value):
    fleet.add_chain()
    ground = fleet.nodes["ground"]
    ground.start()
    rows = HEADER, "0;480;source;0;station;0;2,5", f"{value};6000;source;0;station;0;2,5"
    (fleet.directory / "links.csv").write_text("\n".join(rows))
    command = BINARY, "plan", "publish", "--socket", ground.socket_path, "--epoch", "now", "links.csv"
    result = subprocess.run(command, cwd=fleet.directory, capture_output=True, text=True, timeout=TIMEOUT_S)
    assert result.returncode == 2 and "row 3" in result.stderr, result.stdout + result.stderr
