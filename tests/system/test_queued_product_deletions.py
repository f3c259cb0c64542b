"""Product cancellations that are queued behind several copy commands."""

import pytest
from local_fleet import TENANT, LocalFleet, wait_until
from test_queued_recovery import ORDER, get_state, start_fleet_with_conflict


@pytest.mark.parametrize("has_second_copy", [False, True])
def test_refusal_permits_no_deletion_that_was_queued_before_it(fleet: LocalFleet, has_second_copy: bool) -> None:
    operator = start_fleet_with_conflict(fleet, "--product", "orbit", spool_bytes=10_000_000)
    fleet.nodes["relay-0"].send_files("--wait", "--file-id", "other", "-", input="first")
    fleet.nodes["source"].send_files("--wait", "--file-id", "other", "-", input="second", exit_code=6)
    fleet.nodes["relay-0"].stop()
    cancellation = "cancel", "--product", f"{TENANT}/orbit", "--node", "source"
    resend_id = operator.queue_command("resend", ORDER, "--node", "source")
    operator.queue_command(*cancellation)
    if has_second_copy:
        operator.queue_command("export", f"{TENANT}/other", "--node", "source")
    last_id = operator.queue_command(*cancellation)
    fleet.start_nodes()
    operator.run_command("result", resend_id, exit_code=3)
    wait_until(lambda: operator.get_command(last_id)["finished_time"])
    assert get_state(fleet) == "conflict"
