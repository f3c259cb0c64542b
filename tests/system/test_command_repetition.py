"""Commands that a satellite receives late or again, because the command log has returned to an earlier state."""

import shutil
from collections.abc import Iterator
from contextlib import contextmanager

import pytest

from catalog_access import adopt_store, back_up_catalog, back_up_store, restore_catalog, restore_store
from fleet_operator import configure_commanded_fleet, start_commanded_fleet
from local_fleet import TENANT, LocalFleet, wait_until
from test_interrupted_commands import ORDER, get_states


@contextmanager
def forget_later_log_entries(fleet: LocalFleet) -> Iterator[None]:
    """Restores the store too, because its journal has the withdrawals."""
    ground = fleet.nodes["ground"]
    ground.stop()
    back_up_catalog(fleet)
    back_up_store(fleet)
    ground.start()
    yield
    ground.stop()
    restore_catalog(fleet)
    restore_store(fleet)
    adopt_store(fleet)


@pytest.mark.parametrize("product_id, exit_code, state", [("orbit", 6, "queued"), ("other", 0, "paused")])
def test_only_its_own_product_supersedes_a_late_command(
    fleet: LocalFleet, product_id: str, exit_code: int, state: str
) -> None:
    operator = start_commanded_fleet(fleet)
    source = fleet.nodes["source"]
    source.send_files("--file-id", "order", "--product", "orbit", "-", input="contents")
    source.send_files("--file-id", "second", "--product", "other", "-", input="contents")
    source.stop()
    command_id = operator.queue_command("pause", ORDER, "--node", "source")
    with forget_later_log_entries(fleet):
        operator.run_command("withdraw", command_id)
        source.start()
        operator.run_command("resume", "--product", f"{TENANT}/{product_id}", "--node", "source")
    operator.run_command("result", command_id, exit_code=exit_code)
    assert get_states(source) == [state, "queued"]


def test_adoption_without_a_journal_succeeds_although_its_reply_was_lost(fleet: LocalFleet) -> None:
    configure_commanded_fleet(fleet)
    source, state_directory = fleet.nodes["source"], fleet.directory / "state"
    source.socket_path.parent.mkdir()
    source.settings |= {"state_directory": state_directory, "api": {"socket": source.socket_path}}
    operator = start_commanded_fleet(fleet)
    wait_until((fleet.directory / ".source.toml.binding").exists)
    source.stop()
    shutil.rmtree(state_directory)
    state_directory.mkdir()  # An empty mount point.
    source.start()
    wait_until(lambda: "no longer holds" in operator.run_command("status", "source").stdout)
    source.stop()
    command_id, unneeded_id = (operator.queue_command("adopt-spool", "source") for _ in range(2))
    with forget_later_log_entries(fleet):
        operator.run_command("withdraw", unneeded_id)
        source.start()
        operator.run_command("result", command_id)
        wait_until((state_directory / "commands.1").exists)
    operator.run_command("result", command_id)
    operator.run_command("result", unneeded_id, exit_code=6)
