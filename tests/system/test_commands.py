"""Signed commands and uploads, from a ground node's socket."""

import hashlib
import json
import os
import random
import shutil
import signal
from typing import Any

import pytest

from catalog_access import read_documents, refuse_rows
from fleet_operator import Operator, configure_commanded_fleet, start_commanded_fleet
from local_fleet import PREVIOUS_BINARY, TENANT, LocalFleet, Node, run_crossflow, wait_until
from watching import wait_for_entries, wait_for_names

ORDER = f"{TENANT}/order"


@pytest.fixture
def operator(fleet: LocalFleet, request: pytest.FixtureRequest) -> Operator:
    """The optional parameter names a node that runs the previous release."""
    configure_commanded_fleet(fleet)
    if name := getattr(request, "param", None):
        if not PREVIOUS_BINARY.exists():
            pytest.skip("run scripts/build-released.sh")
        fleet.nodes[name].binary = PREVIOUS_BINARY
    return start_commanded_fleet(fleet)


def get_order(source: Node) -> Any:
    return source.send_request("GET", f"/v1/transfers/{ORDER}").json


def test_commands_change_transfers_and_wait_for_contact(fleet: LocalFleet, operator: Operator) -> None:
    source, relay = fleet.nodes["source"], fleet.nodes["relay-0"]
    source.send_files("--file-id", "order", "-", input="contents")
    wait_until(lambda: operator.list_transfers()["transfers"])
    assert operator.run_command("priority", ORDER, "urgent").stdout == f"source: {ORDER} is queued, priority urgent\n"
    operator.run_command("pause", ORDER)
    assert (get_order(source)["state"], get_order(source)["priority"]) == ("paused", "urgent")
    assert "failed" in operator.run_command("pause", f"{TENANT}/absent", "--node", "source", exit_code=5).stderr
    assert f"pause {ORDER}" in operator.run_command("logs", "source").stdout

    relay.stop()
    changes = [("priority", ORDER, "bulk"), ("priority", ORDER, "normal"), ("resume", ORDER), ("cancel", ORDER)]
    bulk, withdrawn, resumption, cancellation = (
        operator.run_json(*arguments, "--node", "source", "--no-wait")["id"] for arguments in changes
    )
    operator.run_command("withdraw", withdrawn)
    assert "still waiting" in operator.run_command("result", bulk, "--timeout", "0", exit_code=4).stderr
    wait_until(lambda: any(b"source" in path.read_bytes() for path in fleet.directory.glob("ground/telemetry.1")))
    for node in operator.ground, source:
        node.stop(signal.SIGKILL)
        node.start()
    assert operator.get_node("source")["journal_id"]
    relay.start()
    operator.run_command("result", cancellation)
    states = [operator.get_command(command_id)["state"] for command_id in (bulk, withdrawn, resumption)]
    assert states == ["succeeded", "withdrawn", "succeeded"]
    wait_until(lambda: get_order(source)["state"] == "cancelled")
    assert get_order(source)["priority"] == "bulk"
    assert operator.run_command("commands").stdout.splitlines()[1].endswith(f"cancel {ORDER}")

    source.send_files("--file-id", "cloudy", "-", input="contents")
    operator.run_command("discard", f"{TENANT}/cloudy", "--node", "source")
    wait_until(lambda: source.get_report()["spool"]["used_bytes"] == 0)


def test_only_current_operator_commands_run(fleet: LocalFleet, operator: Operator) -> None:
    source, keys = fleet.nodes["source"], fleet.directory / "keys"
    run_crossflow("keys", "init", "--keys", fleet.directory / "other-keys")
    operator.run_command("logs", "source", "--keys", fleet.directory / "other-keys", exit_code=1)
    assert "expected operator" in operator.run_command("logs", "source", "--operator", "ground", exit_code=1).stderr
    assert operator.ground.send_request("POST", "/v1/fleet/commands", b"\xff").status == 400
    assert operator.run_json("commands")["commands"] == []

    source.stop()
    fleet.issue_keys("operator", "former")
    revoked = operator.run_json("logs", "source", "--operator", "former", "--no-wait")["id"]
    outdated = operator.run_json("pause", ORDER, "--node", "source", "--no-wait")["id"]
    run_crossflow("keys", "revoke", "former", "--keys", keys, "--socket", operator.ground.socket_path)
    shutil.rmtree(fleet.directory / "source")
    source.start()
    assert "revoked" in operator.run_command("result", revoked, exit_code=1).stderr
    assert "replaced its state directory" in operator.run_command("result", outdated, exit_code=6).stderr
    assert source.read_log_events("command_started") == []


def test_satellite_sends_only_from_allowed_directories(fleet: LocalFleet, operator: Operator) -> None:
    archive = fleet.directory / "archive"
    (archive / "orbit").mkdir()
    (archive / "orbit/scene.tif").write_text("scene")
    (fleet.directory / "outside").write_text("outside")
    (archive / "link").symlink_to(fleet.directory / "outside")
    os.link(fleet.directory / "keys/source.key", archive / "key")
    os.mkfifo(archive / "pipe")
    reasons = {"../outside": "send_directories", "link": "send_directories", "key": "protected path", "pipe": "regular"}
    for name, reason in reasons.items():
        assert reason in operator.run_command("send", "source", archive / name, "-t", TENANT, exit_code=2).stderr
    operator.run_command("send", "relay-0", archive / "orbit/scene.tif", "-t", TENANT, exit_code=2)

    operator.run_command("send", "source", archive / "orbit/scene.tif", "-t", TENANT, "--file-id", "order")
    operator.run_command("set", "source", "transmit_start=0")
    wait_until(lambda: get_order(fleet.nodes["source"]).get("state") == "acknowledged")
    assert (fleet.store_directory / ORDER / "orbit/scene.tif").read_text() == "scene"


def test_settings_persist_only_if_contact_returns(fleet: LocalFleet, operator: Operator) -> None:
    source = fleet.nodes["source"]
    reasons = {'operations.send_directories=["/"]': "cannot be set", "mtu=1": "mtu", "mtu=1500\nwatch=[]": "one line"}
    for setting, reason in reasons.items():
        assert reason in operator.run_command("set", "source", setting, exit_code=2).stderr
    operator.run_command("set", "source", "spool_bytes=7000000", "log.level=debug")

    result = operator.run_command("set", "source", "mtu=9000", "spool_bytes=1", "--rollback-after", "1", exit_code=1)
    assert "rolled back" in result.stderr
    assert source.get_report()["spool"]["capacity_bytes"] == 7_000_000

    start_count = len(source.read_log_events("node_started"))
    interrupted = operator.run_json("set", "source", "mtu=9000", "--no-wait")["id"]
    wait_until(lambda: len(source.read_log_events("node_started")) > start_count)
    source.stop(signal.SIGKILL)
    source.start()
    assert "rolled back" in operator.run_command("result", interrupted, exit_code=1).stderr
    assert source.get_report()["spool"]["capacity_bytes"] == 7_000_000
    assert source.reload().status == 200
    operator.run_command("set", "source", "spool_bytes=")
    assert source.get_report()["spool"]["capacity_bytes"] > 7_000_000


def test_rotated_key_stays_on_the_satellite(fleet: LocalFleet, operator: Operator) -> None:
    source = fleet.nodes["source"]
    source.send_files("--file-id", "order", "-", input="contents")
    old_id = source.get_report()["id"]
    assert f"Revoked source (ID {old_id})" in operator.run_command("rotate-key", "source").stdout
    wait_until(lambda: fleet.nodes["relay-0"].get_report()["fleet"]["revocations"] == 1)
    source.stop(signal.SIGKILL)
    del source.settings["transmit_start"]
    (fleet.directory / "keys/source.key.rotated").unlink()
    listing = run_crossflow("keys", "list", "--keys", fleet.directory / "keys").stdout.splitlines()
    assert [int(row.split()[0]) for row in listing if "revoked" in row] == [old_id]
    source.start()
    wait_until(lambda: get_order(source).get("state") == "acknowledged")
    new_id = source.get_report()["id"]
    assert new_id != old_id
    wait_until(lambda: operator.get_node("source").get("id") == new_id)

    rotated_path = fleet.directory / "keys/source.key.rotated"
    secret = rotated_path.read_bytes().partition(b"PRIVATE KEY-----\n")[2][:128]
    holders = {path.name for path in fleet.directory.rglob("*") if path.is_file() and secret in path.read_bytes()}
    assert holders <= {rotated_path.name, f"{rotated_path.name}.pending"} and rotated_path.stat().st_mode & 0o77 == 0

    source.stop()
    for suffix in "key", "crt":
        (fleet.directory / f"keys/source.{suffix}").unlink()
    fleet.issue_keys("satellite", "source")
    source.start()
    assert source.get_report()["id"] == new_id + 1


def test_upload_follows_no_link_at_its_temporary_name(fleet: LocalFleet, operator: Operator) -> None:
    path, other_path = fleet.directory / "model.bin", fleet.directory / "other"
    path.write_bytes(b"weights")
    other_path.write_bytes(b"unrelated")
    digest = hashlib.sha256(hashlib.sha256(b"weights").digest() + b"model.bin").digest()
    link_path = fleet.directory / f"source-uploads/.crossflow-upload.{int.from_bytes(digest[:8], 'big'):016x}"
    link_path.symlink_to(other_path)
    assert link_path.name in operator.run_command("upload", path, "source", exit_code=1).stderr
    assert other_path.read_bytes() == b"unrelated"


def test_upload_resumes_after_restarts(fleet: LocalFleet, operator: Operator) -> None:
    path, uploaded_path = fleet.directory / "model.bin", fleet.directory / "source-uploads/model.bin"
    path.write_bytes(random.Random(1).randbytes(2_000_001))
    command_id = operator.run_json("upload", path, "source", "--no-wait")["id"]
    wait_until(lambda: operator.get_command(command_id)["uploaded_bytes"] > 1_400_000)
    for node in operator.ground, fleet.nodes["source"]:
        node.stop(signal.SIGKILL)
    assert not uploaded_path.exists() or uploaded_path.read_bytes() == path.read_bytes()
    fleet.start_nodes()
    assert operator.run_command("result", command_id).stdout == f"source: {uploaded_path}\n"
    assert uploaded_path.read_bytes() == path.read_bytes()
    assert fleet.nodes["source"].get_report()["network"]["received_bytes"] < 1_900_000

    path.write_bytes(b"")
    assert "--replace" in operator.run_command("upload", path, "source", exit_code=6).stderr
    operator.run_command("upload", path, "source", "--name", "../source.toml", exit_code=2)
    operator.run_command("upload", path, "--all", "--replace")
    for directory in fleet.directory.glob("*-uploads"):
        assert {entry.name: entry.read_bytes() for entry in directory.iterdir()} == {"model.bin": b""}
    wait_until(lambda: not any((fleet.directory / "ground/uploads.1").iterdir()))


@pytest.mark.parametrize("operator, max_copies", [(None, 1.3), ("station", 1.3), ("relay-0", 2.4), ("source", 2.4)],
                         indirect=["operator"])
def test_upload_to_all_crosses_the_uplink_once(fleet: LocalFleet, operator: Operator, max_copies: float) -> None:
    path = fleet.directory / "model.bin"
    path.write_bytes(random.Random(1).randbytes(2_000_001))
    operator.run_command("upload", path, "--all")
    assert [copy.read_bytes() for copy in fleet.directory.glob("*-uploads/model.bin")] == [path.read_bytes()] * 2
    assert fleet.nodes["relay-0"].get_report()["network"]["received_bytes"] < max_copies * path.stat().st_size


def test_directory_is_sent_and_changed_as_one_product(fleet: LocalFleet, operator: Operator) -> None:
    for band in "red", "green":
        (fleet.directory / "archive" / band).write_text(band)
    operator.run_command("send", "source", fleet.directory / "archive", "-t", TENANT, "--file-id", "order")
    wait_until(lambda: len(operator.run_json("transfers", "--contains", "order")["transfers"]) == 2)
    assert "2 paused" in operator.run_command("pause", "--product", ORDER).stdout
    operator.run_command("discard", "--product", ORDER)
    wait_until(lambda: fleet.nodes["source"].get_report()["spool"]["used_bytes"] == 0)


def test_cancellation_is_in_the_ledger_before_the_contact(fleet: LocalFleet, operator: Operator) -> None:
    source = fleet.nodes["source"]
    source.send_files("--file-id", "order", "-", input="contents")
    source.stop()
    command_id = operator.run_json("cancel", ORDER, "--node", "source", "--no-wait")["id"]
    operator.run_command("withdraw", command_id, exit_code=6)
    wait_until(lambda: "cancelled" in operator.ground.run_client("status", ORDER).stdout)
    del source.settings["transmit_start"]
    source.start()
    wait_until(lambda: get_order(source).get("state") == "cancelled")
    assert not (fleet.store_directory / ORDER).exists()


def test_cancelled_product_is_not_released_before_its_satellite_has_the_command(
    fleet: LocalFleet, operator: Operator
) -> None:
    archive, relay = fleet.directory / "archive", fleet.nodes["relay-0"]
    (archive / "red").write_text("red")
    fleet.nodes["source"].stop()
    status = operator.run_json("cancel", "--product", ORDER, "--node", "source", "--no-wait")
    assert status["is_confirmed"] and status["ledger_outcome"] == "cancelled"
    for product in "order", "other":
        relay.send_files("--product", product, archive)

    def list_states() -> list[str]:
        return sorted(transfer["state"] for transfer in relay.send_request("GET", "/v1/transfers").json["transfers"])

    wait_until(lambda: list_states() == ["acknowledged", "conflict"])  # Only a command deletes the copy.
    operator.run_command("cancel", "--product", ORDER, "--node", "relay-0")
    wait_until(lambda: list_states() == ["acknowledged", "cancelled"])
    listing = run_crossflow("releases", "list", "--json", "--store", fleet.store_directory).stdout
    assert [json.loads(line)["metadata"]["crossflow.product"] for line in listing.splitlines()] == ["other"]
    run_crossflow("releases", "verify", "--store", fleet.store_directory, "--ca", fleet.directory / "keys/ca.crt")


def test_cancellation_is_unconfirmed_until_the_ledger_has_it(fleet: LocalFleet, operator: Operator) -> None:
    operator.ground.stop()
    with refuse_rows(fleet, "claims", "INSERT", "tenant", TENANT):  # The command log still works.
        operator.ground.start()
        operator.wait_for_nodes("source")
        fleet.nodes["source"].stop()
        status = operator.run_json("cancel", ORDER, "--node", "source", "--no-wait", exit_code=4)
        assert not status["is_confirmed"] and not operator.get_command(status["id"])["is_confirmed"]
        wait_until(lambda: read_documents(fleet, "commands/log.1/"))
        operator.ground.stop(signal.SIGKILL)
    operator.ground.start()
    wait_until(lambda: operator.get_command(status["id"]).get("is_confirmed"))
    assert "cancelled" in operator.ground.run_client("status", ORDER).stdout


def test_cancellation_of_a_released_file_says_so(fleet: LocalFleet, operator: Operator) -> None:
    fleet.nodes["relay-0"].send_files("--wait", "--file-id", "order", "-", input="contents")
    fleet.nodes["relay-0"].stop()
    assert "already been released" in operator.run_command("cancel", ORDER, "--node", "relay-0", "--no-wait").stderr


def test_cancellation_that_the_satellite_refuses_names_its_effect(fleet: LocalFleet, operator: Operator) -> None:
    fleet.nodes["source"].stop()
    command_id = operator.run_json("cancel", ORDER, "--node", "source", "--no-wait")["id"]
    fleet.start_nodes()
    assert "the ledger has cancelled the file ID" in operator.run_command("result", command_id, exit_code=5).stderr


def test_status_of_a_cancelled_file_keeps_the_last_report(fleet: LocalFleet, operator: Operator) -> None:
    fleet.nodes["source"].send_files("--file-id", "order", "--name", "scene.tif", "-", input="contents")
    wait_until(lambda: operator.run_json("transfers")["transfers"])
    fleet.nodes["source"].stop()
    operator.run_json("cancel", ORDER, "--no-wait")
    wait_until(lambda: "cancelled" in operator.ground.run_client("status", ORDER).stdout)
    output = operator.ground.run_client("status", ORDER).stdout
    assert "source" in output and "scene.tif" in output


def test_spool_recovers_without_a_shell(fleet: LocalFleet, operator: Operator) -> None:
    source = fleet.nodes["source"]
    source.stop()
    shutil.rmtree(fleet.directory / "source/spool")
    del source.settings["transmit_start"]
    source.start()
    wait_until(lambda: "spool" in source.get_faults())
    operator.run_command("adopt-spool", "source")
    wait_until(lambda: not source.get_faults())

    fleet.nodes["relay-0"].send_files("--wait", "--file-id", "order", "-", input="first")
    source.send_files("--wait", "--file-id", "order", "--name", "scene", "-", input="second", exit_code=6)
    operator.run_command("resend", ORDER, "--node", "source", "--file-id", "copy")
    wait_until((fleet.store_directory / TENANT / "copy/scene").exists)
    assert (fleet.store_directory / TENANT / "copy/scene").read_text() == "second"


@pytest.mark.parametrize("damaged", [b"b" + b"a" * 1_499_999, b"a" * 1_234_567], ids=["changed", "truncated"])
def test_damaged_copy_is_exported_and_replaced_without_a_shell(
    fleet: LocalFleet, operator: Operator, damaged: bytes
) -> None:
    source, original_path = fleet.nodes["source"], fleet.directory / "archive/original"
    original_path.write_bytes(b"a" * 1_500_000)
    source.send_files("--file-id", "order", "--name", "scene.tif", "--metadata", "orbit=7", original_path)
    source.stop()
    [content_path] = fleet.directory.glob("source/spool/content/" + "?" * 16)
    content_path.write_bytes(damaged)
    del source.settings["transmit_start"]
    source.start()
    wait_until(lambda: get_order(source).get("state") == "failed")

    assert "fleet export" in operator.run_command("resend", ORDER, "--node", "source", exit_code=1).stderr
    output = operator.run_command("export", ORDER, "--node", "source", "--file-id", "copy").stdout
    assert ("the last 265433 are missing" in output) == ("zeros" in output) == (len(damaged) < 1_500_000)
    exported_path = fleet.store_directory / TENANT / "copy/order.partial"
    wait_until(exported_path.exists)
    assert exported_path.read_bytes() == damaged

    operator.run_command("send", "source", original_path, "-t", TENANT, "--file-id", "order")
    wait_until(lambda: get_order(source)["state"] == "acknowledged")
    assert (fleet.store_directory / ORDER / "scene.tif").read_bytes() == original_path.read_bytes()


@pytest.mark.parametrize("completion", ["observed", "marker"])
def test_watched_file_without_its_declaration_is_sent_without_a_shell(
    fleet: LocalFleet, operator: Operator, completion: str
) -> None:
    source, directory = fleet.nodes["source"], fleet.directory / "outgoing"
    source.stop()
    (directory / "orbit").mkdir(parents=True)
    names = ["orbit/green", "orbit/red", "orbit-2", "single"]
    for name in names:
        (directory / name).write_text(name)
    source.settings["watch"] = [{"directory": directory, "tenant": TENANT, "completion": completion}]
    source.start()
    wait_for_entries(source, "waiting", names)
    assert f"source: waiting {directory}/single: " in operator.run_command("list-watched", "source").stdout

    for path in fleet.directory, directory / "absent":
        operator.run_command("send-watched", "source", path, exit_code=5)
    assert "2 files" in operator.run_command("send-watched", "source", directory / "orbit").stdout
    operator.run_command("send-watched", "source", directory / "single")
    assert wait_for_names(source, 3) == ["orbit/green", "orbit/red", "single"]
    wait_for_entries(source, "waiting", ["orbit-2"])
    (directory / "single").touch()
    wait_for_entries(source, "waiting", ["orbit-2", "single"])
    assert len(wait_for_names(source, 3)) == 3


def test_declaration_of_a_directory_omits_files_that_change_before_the_contact(
    fleet: LocalFleet, operator: Operator
) -> None:
    """The file `finished` directly precedes the signature, which the satellite dates early by the links' delay.

    A stalled process can therefore make one command refuse all files. Only that outcome gets another attempt.
    """
    source, relay = fleet.nodes["source"], fleet.nodes["relay-0"]
    for attempt_index in range(2):
        for node in source, relay:
            node.stop()
        directory = fleet.directory / f"outgoing-{attempt_index}"
        directory.mkdir()
        for name in "finished", "rewritten":
            (directory / name).write_text(name)
        command_id = operator.run_json("send-watched", "source", directory, "--no-wait")["id"]
        source.settings["watch"] = [{"directory": directory, "tenant": TENANT, "move": True}]
        source.start()
        for name in "new", "rewritten":
            (directory / name).write_text("first half")
        wait_for_entries(source, "waiting", ["finished", "new", "rewritten"])
        relay.start()
        wait_until(lambda: operator.get_command(command_id)["state"] in ("succeeded", "failed"), 60)
        if operator.get_command(command_id)["state"] == "succeeded":
            break
        refusal = operator.run_command("result", command_id, exit_code=6)
        assert "treats 0 files as finished, and omits 3" in refusal.stdout + refusal.stderr
        wait_for_entries(source, "waiting", ["finished", "new", "rewritten"])

    output = operator.run_command("result", command_id).stdout
    assert "treats 1 files" in output and "omits 2" in output
    assert wait_for_names(source, 1) == ["finished"]
    operator.run_command("send-watched", "source", directory / "new")
    assert wait_for_names(source, 2) == ["finished", "new"]
    wait_for_entries(source, "waiting", ["rewritten"])


def test_restart_of_the_ground_node_keeps_a_cancellation_behind_earlier_commands(
    fleet: LocalFleet, operator: Operator
) -> None:
    source, relay = fleet.nodes["source"], fleet.nodes["relay-0"]
    wait_until(lambda: any(b"source" in path.read_bytes() for path in fleet.directory.glob("ground/telemetry.1")))
    for index in range(5):
        source.send_files("--file-id", f"order-{index}", "-", input="contents")
        relay.stop()
        pause, cancellation = (
            operator.run_json(change, f"{ORDER}-{index}", "--node", "source", "--no-wait")["id"]
            for change in ("pause", "cancel")
        )
        operator.ground.stop(signal.SIGKILL)
        relay.start()
        operator.ground.start()
        wait_until(lambda: source.send_request("GET", f"/v1/transfers/{ORDER}-{index}").json["state"] != "queued")
        operator.run_command("result", cancellation)
        assert operator.get_command(pause)["state"] == "succeeded"
