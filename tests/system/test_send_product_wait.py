"""`send --wait --product` reports the members of earlier commands, and their replacements."""

import pytest

from local_fleet import TENANT


@pytest.mark.parametrize("original_id, replacement_id", [("a", "b"), ("b", "a")])
@pytest.mark.parametrize("cancels_original", [True, False])
def test_wait_reports_the_replacement_of_a_member(fleet, original_id, replacement_id, cancels_original):
    source = fleet.add_chain()
    path, empty_directory = fleet.directory / "scene", fleet.directory / "empty"
    path.write_text("pixels")
    empty_directory.mkdir()
    source.start()
    source.send_files("--product", "pass", "--file-id", original_id, path)
    source.send_files("--product", "pass", "--file-id", replacement_id, "--replaces", original_id, path)
    source.run_client("cancel", f"{TENANT}/{original_id if cancels_original else replacement_id}")
    fleet.start_nodes()
    exit_code = 0 if cancels_original else 1
    source.run_client("send", "--tenant", TENANT, "--wait", "--product", "pass", empty_directory, exit_code=exit_code)
