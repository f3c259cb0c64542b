"""A ground node's `status` of a released file whose content has changed."""

import subprocess

from local_fleet import BINARY, TENANT, LocalFleet, wait_until
from test_store_identity import replace_store_with_copy, send_file
from test_unresolved_releases import remove_saved_reports


def is_acknowledged_after_a_change(fleet: LocalFleet, content: str, is_restored: bool) -> bool:
    """Replaces the content of a release, which was "scene", and returns whether the ledger answers for that file."""
    fleet.add_chain()
    fleet.start_nodes()
    ground = fleet.nodes["ground"]
    transfer = send_file(fleet, "scene", "--wait")
    for node in fleet.nodes.values():
        node.stop()
    remove_saved_reports(fleet)
    if is_restored:
        replace_store_with_copy(fleet)
    fleet.get_release_path(transfer).write_text(content)
    ground.start()
    wait_until(lambda: ground.send_request("GET", "/v1/stores").json["stores"][0].get("id"))
    result = subprocess.run([BINARY, "status", "--socket", ground.socket_path, f"{TENANT}/scene"], capture_output=True)
    assert result.returncode in (0, 5), result.stderr
    return b"acknowledged" in result.stdout


def test_truncated_restored_file_is_not_acknowledged(fleet: LocalFleet) -> None:
    assert not is_acknowledged_after_a_change(fleet, "sc", is_restored=True)


def test_file_that_its_tenant_has_truncated_stays_acknowledged(fleet: LocalFleet) -> None:
    assert is_acknowledged_after_a_change(fleet, "sc", is_restored=False)


def test_damaged_restored_file_of_the_right_size_is_not_acknowledged(fleet: LocalFleet) -> None:
    assert not is_acknowledged_after_a_change(fleet, "xxxxx", is_restored=True)
