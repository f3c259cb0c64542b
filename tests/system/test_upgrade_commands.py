"""Commands and uploads that the last release left in progress."""

import random
import shutil
import signal

import pytest

from fleet_operator import Operator
from local_fleet import BINARY, PREVIOUS_BINARY, LocalFleet, wait_until


@pytest.mark.skipif(not PREVIOUS_BINARY.exists(), reason="run scripts/build-released.sh")
@pytest.mark.parametrize("upgrades_satellite", [False, True])
def test_waiting_commands_finish_after_an_upgrade(fleet: LocalFleet, upgrades_satellite: bool) -> None:
    source = fleet.add_chain(rate_mbps=8)
    (fleet.directory / "uploads").mkdir()
    source.settings["operations"] = {"upload_directory": "uploads"}
    for node in fleet.nodes.values():
        node.binary = PREVIOUS_BINARY
    fleet.start_nodes()
    operator = Operator(fleet)
    operator.wait_for_nodes("source")
    path = fleet.directory / "model.bin"
    path.write_bytes(random.Random(1).randbytes(4_000_000))
    command_ids = [operator.run_json("logs", "source")["id"]]
    command_ids.append(operator.run_json("upload", path, "source", "--no-wait")["id"])
    wait_until(lambda: operator.get_command(command_ids[1])["uploaded_bytes"] > 2_000_000)
    source.stop(signal.SIGKILL)
    command_ids.append(operator.run_json("set", "source", "spool_bytes=7000000", "--no-wait")["id"])

    operator.ground.stop(signal.SIGKILL)
    operator.ground.binary = BINARY
    operator.ground.start()
    wait_until(lambda: not (fleet.directory / "ground/command-queue.1").exists())
    operator.ground.stop(signal.SIGKILL)
    shutil.rmtree(fleet.directory / "ground/uploads.1")
    source.binary = BINARY if upgrades_satellite else PREVIOUS_BINARY
    fleet.start_nodes()
    for command_id in command_ids:
        operator.run_command("result", command_id)
    assert [entry.read_bytes() for entry in (fleet.directory / "uploads").iterdir()] == [path.read_bytes()]
    assert source.get_report()["spool"]["capacity_bytes"] == 7_000_000
    operator.run_command("set", "source", "spool_bytes=")
