"""A node restarts by executing its program again, and passes the values that it runs with in memory."""

import os
import shutil
from pathlib import Path

from fleet_operator import configure_commanded_fleet, start_commanded_fleet
from local_fleet import BINARY, wait_until
from unix_users import needs_other_users, use_service_account


def read_image_identity(node):
    """The auxiliary vector has addresses that the kernel draws at each exec."""
    return Path(f"/proc/{node.process.pid}/auxv").read_bytes()


def test_rollback_needs_neither_the_configuration_nor_the_keys_on_the_disk(fleet):
    operator = start_commanded_fleet(fleet)
    source = fleet.nodes["source"]
    operator.run_command("set", "source", "spool_bytes=7000000")
    command_id = operator.queue_command("set", "source", "ports=[]", "spool_bytes=1", "--rollback-after", "3")
    wait_until(lambda: len(source.read_log_events("node_started")) == 3)
    source.configuration_path.write_text("not TOML")
    (fleet.directory / "keys/source.key").unlink()
    assert "rolled back" in operator.run_command("result", command_id, exit_code=1).stderr
    assert source.get_report()["spool"]["capacity_bytes"] == 7_000_000
    assert "change_rolled_back" in operator.run_command("logs", "source").stdout


def test_logs_have_the_lines_of_a_trial_after_its_rollback(fleet):
    operator = start_commanded_fleet(fleet)
    operator.run_command("set", "source", "ports=[]", "--rollback-after", "1", exit_code=1)
    logs = operator.run_command("logs", "source", "--level", "info").stdout
    assert logs.count("node_started") == 3 and "change_rolled_back" in logs


def test_restarts_keep_the_process_and_leak_no_descriptor_after_an_upgrade_of_the_executable(fleet):
    configure_commanded_fleet(fleet)
    source = fleet.nodes["source"]
    source.binary = Path(shutil.copy(BINARY, fleet.directory))
    operator = start_commanded_fleet(fleet)
    source.binary.unlink()
    identities = {read_image_identity(source)}
    for byte_count in 7_000_000, 8_000_000:
        operator.run_command("set", "source", f"spool_bytes={byte_count}")
        assert source.get_report()["spool"]["capacity_bytes"] == byte_count
        identities.add(read_image_identity(source))
    assert len(identities) == 3
    targets = [os.path.realpath(path) for path in Path(f"/proc/{source.process.pid}/fd").iterdir()]
    assert not any("memfd" in target for target in targets)
    assert sum(target.endswith("node.lock") for target in targets) == 1


@needs_other_users
def test_service_account_restarts_with_its_capability(fleet):
    configure_commanded_fleet(fleet)
    use_service_account(fleet)
    operator = start_commanded_fleet(fleet)
    operator.run_command("set", "source", "spool_bytes=7000000")
    assert "CapEff:\t0000000010000000" in Path(f"/proc/{fleet.nodes['source'].process.pid}/status").read_text()
