"""The recovery steps of the manual, queued while the satellite has no contact."""

import shutil
from pathlib import Path

import pytest

from catalog_access import run_sql
from fleet_operator import Operator, configure_commanded_fleet, start_commanded_fleet
from local_fleet import LAST_RELEASE_BINARY, REPOSITORY, TENANT, LocalFleet, wait_until
from test_interrupted_commands import inject_fault

ORDER = f"{TENANT}/order"
UNGUARDED_BINARY = REPOSITORY / "build/released/eda05ab/crossflow"
CONTENTS = "second" * 1_000_000


def start_fleet_with_conflict(
    fleet: LocalFleet, *send_options: str, spool_bytes: int = 100_000_000, ground_binary: Path | None = None
) -> Operator:
    configure_commanded_fleet(fleet)
    fleet.nodes["ground"].binary = ground_binary
    source = fleet.nodes["source"]
    del source.settings["transmit_start"]
    source.settings["spool_bytes"] = spool_bytes
    operator = start_commanded_fleet(fleet)
    fleet.nodes["relay-0"].send_files("--wait", "--file-id", "order", "-", input="first")
    options = "--wait", "--file-id", "order", "--name", "scene", *send_options
    source.send_files(*options, "-", input=CONTENTS, exit_code=6)
    return operator


def get_state(fleet: LocalFleet) -> str:
    return str(fleet.nodes["source"].send_request("GET", f"/v1/transfers/{ORDER}").json["state"])


def start_outage(fleet: LocalFleet) -> Path:
    """Makes the store and the catalog's table of commands unreadable."""
    wait_until(lambda: "log_error" not in fleet.nodes["ground"].send_request("GET", "/v1/fleet/command-targets").json)
    run_sql(fleet, "ALTER TABLE documents RENAME TO hidden_documents")
    hidden_path = fleet.store_directory.rename(fleet.directory / "hidden-store")
    wait_until(lambda: "log_error" in fleet.nodes["ground"].send_request("GET", "/v1/fleet/command-targets").json)
    return hidden_path


def end_outage(fleet: LocalFleet, hidden_path: Path) -> None:
    hidden_path.rename(fleet.store_directory)
    run_sql(fleet, "ALTER TABLE hidden_documents RENAME TO documents")


def check_cancellation_after_its_conflict(fleet: LocalFleet, cancellation_id: str, exit_code: int = 0) -> None:
    """Starts the source. An earlier command must wait for it, so that its blocked journal delays the cancellation."""
    source, operator = fleet.nodes["source"], Operator(fleet)
    fleet.nodes["relay-0"].stop()
    del source.settings["transmit_start"]
    source.start()
    with inject_fault(source, fleet.directory / "source/commands.1", "fdatasync", "error=EIO"):
        fleet.start_nodes()
        wait_until(lambda: get_state(fleet) == "conflict")
    operator.run_command("result", cancellation_id, exit_code=exit_code)
    wait_until(lambda: get_state(fleet) == ("conflict" if exit_code else "cancelled"))


@pytest.mark.parametrize("step, name", [("resend", "scene"), ("export", "order.partial")])
def test_cancellation_waits_for_the_copy_during_a_store_outage(fleet: LocalFleet, step: str, name: str) -> None:
    operator = start_fleet_with_conflict(fleet)
    fleet.nodes["relay-0"].stop()
    copy_id = operator.queue_command(step, ORDER, "--node", "source", "--file-id", "copy")
    cancellation_id = operator.queue_command("cancel", ORDER, "--node", "source")
    hidden_path = start_outage(fleet)
    fleet.start_nodes()
    operator.run_command("logs", "source")
    assert get_state(fleet) == "conflict"
    end_outage(fleet, hidden_path)
    for command_id in copy_id, cancellation_id:
        operator.run_command("result", command_id)
    release_path = fleet.store_directory / TENANT / "copy" / name
    wait_until(release_path.exists)
    assert release_path.read_text() == CONTENTS


@pytest.mark.parametrize("step, name", [("resend", "scene"), ("export", "order.partial")])
def test_cancellation_keeps_the_copy_if_only_the_store_is_absent(fleet: LocalFleet, step: str, name: str) -> None:
    operator = start_fleet_with_conflict(fleet)
    fleet.nodes["relay-0"].stop()
    copy_id = operator.queue_command(step, ORDER, "--node", "source", "--file-id", "copy")
    cancellation_id = operator.queue_command("cancel", ORDER, "--node", "source")
    hidden_path = fleet.store_directory.rename(fleet.directory / "hidden-store")
    wait_until(lambda: "store" in operator.ground.get_faults())
    fleet.start_nodes()
    for command_id in copy_id, cancellation_id:
        operator.run_command("result", command_id)
    hidden_path.rename(fleet.store_directory)
    release_path = fleet.store_directory / TENANT / "copy" / name
    wait_until(release_path.exists)
    assert release_path.read_text() == CONTENTS


def test_deletions_after_a_refused_resend_fail_until_one_is_repeated(fleet: LocalFleet) -> None:
    operator = start_fleet_with_conflict(fleet, spool_bytes=10_000_000)
    fleet.nodes["relay-0"].stop()
    resend_id, *deletion_ids = (
        operator.queue_command(step, ORDER, "--node", "source") for step in ("resend", "cancel", "discard")
    )
    fleet.start_nodes()
    operator.run_command("result", resend_id, exit_code=3)
    for command_id in deletion_ids:
        assert resend_id in operator.run_command("result", command_id, exit_code=6).stderr
    assert get_state(fleet) == "conflict"
    operator.run_command("cancel", ORDER, "--node", "source")


@pytest.mark.skipif(not UNGUARDED_BINARY.exists(), reason="run scripts/build-released.sh")
def test_deletion_through_a_ground_node_of_an_earlier_release_keeps_the_only_copy(fleet: LocalFleet) -> None:
    operator = start_fleet_with_conflict(fleet, spool_bytes=10_000_000, ground_binary=UNGUARDED_BINARY)
    fleet.nodes["station"].stop()
    resend_id, deletion_id = (operator.queue_command(step, ORDER, "--node", "source") for step in ("resend", "cancel"))
    fleet.nodes["station"].start()
    operator.run_command("result", resend_id, exit_code=3)
    assert "upgraded ground node" in operator.run_command("result", deletion_id, exit_code=6).stderr
    assert get_state(fleet) == "conflict"


@pytest.mark.skipif(not UNGUARDED_BINARY.exists(), reason="run scripts/build-released.sh")
def test_deletion_that_an_earlier_release_has_queued_stays_guarded_after_the_upgrade(fleet: LocalFleet) -> None:
    operator = start_fleet_with_conflict(fleet, spool_bytes=10_000_000, ground_binary=LAST_RELEASE_BINARY)
    fleet.nodes["station"].stop()
    resend_id, deletion_id = (operator.queue_command(step, ORDER, "--node", "source") for step in ("resend", "cancel"))
    operator.ground.stop()
    operator.ground.binary = None
    fleet.start_nodes()
    wait_until(lambda: operator.get_command(deletion_id))
    operator.run_command("result", resend_id, exit_code=3)
    operator.run_command("result", deletion_id, exit_code=6)
    assert get_state(fleet) == "conflict"


def test_product_cancellation_keeps_the_resent_copy(fleet: LocalFleet) -> None:
    operator = start_fleet_with_conflict(fleet, "--product", "orbit")
    source = fleet.nodes["source"]
    source.send_files("--product", "other", "-", input="contents")
    fleet.nodes["relay-0"].stop()
    resend_id = operator.queue_command("resend", ORDER, "--node", "source", "--file-id", "copy")
    cancellation_id, unrelated_id = (
        operator.queue_command("cancel", "--product", f"{TENANT}/{product_id}", "--node", "source")
        for product_id in ("orbit", "other")
    )
    fleet.start_nodes()
    assert resend_id in operator.run_command("result", cancellation_id, exit_code=6).stderr
    operator.run_command("result", unrelated_id)
    wait_until(lambda: source.send_request("GET", f"/v1/transfers/{TENANT}/copy").json["state"] == "conflict")
    operator.run_command("resend", f"{TENANT}/copy", "--node", "source", "--file-id", "second-copy")
    operator.run_command("cancel", "--product", f"{TENANT}/orbit", "--node", "source")
    release_path = fleet.store_directory / TENANT / "second-copy/scene"
    wait_until(release_path.exists)
    assert release_path.read_text() == CONTENTS


@pytest.mark.skipif(not UNGUARDED_BINARY.exists(), reason="run scripts/build-released.sh")
def test_cancellation_through_an_earlier_release_keeps_a_conflict_of_any_age(fleet: LocalFleet) -> None:
    configure_commanded_fleet(fleet)
    fleet.nodes["ground"].binary = UNGUARDED_BINARY
    operator = start_commanded_fleet(fleet)
    fleet.nodes["source"].send_files("--file-id", "order", "-", input="contents")
    fleet.nodes["source"].stop()
    operator.queue_command("list-watched", "source")
    check_cancellation_after_its_conflict(fleet, operator.queue_command("cancel", ORDER, "--node", "source"), 6)
    operator.ground.stop()
    operator.ground.binary = None
    operator.ground.start()
    operator.run_command("cancel", ORDER, "--node", "source")
    wait_until(lambda: get_state(fleet) == "cancelled")


def test_cancellation_of_a_store_outage_deletes_the_conflict_that_it_causes(fleet: LocalFleet) -> None:
    operator = start_commanded_fleet(fleet)
    source = fleet.nodes["source"]
    source.send_files("--file-id", "order", "-", input="contents")
    source.stop()
    # The cancellation waits for this command, which the blocked journal delays until the conflict exists.
    operator.queue_command("list-watched", "source")
    hidden_path = start_outage(fleet)
    cancellation_id = operator.run_json("cancel", ORDER, "--node", "source", "--no-wait", exit_code=4)["id"]
    end_outage(fleet, hidden_path)
    wait_until(lambda: operator.get_command(cancellation_id)["is_confirmed"])
    check_cancellation_after_its_conflict(fleet, cancellation_id)


def test_removal_fails_after_a_failed_copy_of_unidentified_content(fleet: LocalFleet) -> None:
    operator = start_commanded_fleet(fleet)
    source = fleet.nodes["source"]
    source.send_files("-", input=CONTENTS)
    source.stop()
    [content_path] = fleet.directory.glob("source/spool/content/" + "?" * 16)
    for path in fleet.directory / "source/spool/index", *content_path.parent.glob("*.*"):
        path.unlink()
    operator.queue_command("send-unidentified", "source", content_path.name, "--tenant", "misspelled")
    removal_id = operator.queue_command("remove-unidentified", "source", content_path.name)
    source.start()
    operator.run_command("result", removal_id, exit_code=6)
    assert content_path.exists()
    operator.run_command("send-unidentified", "source", content_path.name, "--tenant", TENANT)
    operator.run_command("remove-unidentified", "source", content_path.name)


def test_ground_node_without_the_log_cannot_delete_an_undeliverable_copy(fleet: LocalFleet) -> None:
    operator = start_fleet_with_conflict(fleet)
    fleet.nodes["relay-0"].stop()
    resend_id = operator.queue_command("resend", ORDER, "--node", "source")
    hidden_path = start_outage(fleet)
    operator.ground.stop()
    start_commanded_fleet(fleet)
    operator.run_command("cancel", ORDER, "--node", "source", exit_code=6)
    end_outage(fleet, hidden_path)
    wait_until(lambda: operator.get_command(resend_id).get("finished_time"))
    operator.run_command("result", resend_id)


def test_status_keeps_a_conflict_after_the_contact(fleet: LocalFleet) -> None:
    operator = start_fleet_with_conflict(fleet)
    wait_until(lambda: "conflict" in operator.run_command("transfers").stdout)
    fleet.nodes["station"].stop()
    wait_until(lambda: min(operator.get_node(name)["age_s"] for name in ("source", "relay-0")) > 6)
    matches = operator.ground.send_request("GET", "/v1/fleet/transfers/order").json["transfers"]
    assert {match["node"]: match["state"] for match in matches} == {"relay-0": "acknowledged", "source": "conflict"}
    assert "--node" in operator.run_command("resend", ORDER, "--no-wait", exit_code=2).stderr


def test_deferred_cancellation_blocks_neither_an_upload_nor_the_adoption(fleet: LocalFleet) -> None:
    operator = start_commanded_fleet(fleet)
    source = fleet.nodes["source"]
    source.send_files("--file-id", "order", "-", input="contents")
    source.stop()
    shutil.rmtree(fleet.directory / "source/spool")
    cancellation_id = operator.queue_command("cancel", ORDER, "--node", "source")
    source.start()
    operator.run_command("upload", source.configuration_path, "source", "--timeout", "60")
    operator.queue_command("pause", ORDER, "--node", "source")
    operator.run_command("adopt-spool", "source", "--timeout", "60")
    operator.run_command("result", cancellation_id, exit_code=5)


def test_cancellation_that_waits_for_a_copy_blocks_no_upload(fleet: LocalFleet) -> None:
    operator = start_fleet_with_conflict(fleet)
    source = fleet.nodes["source"]
    source.stop()
    shutil.rmtree(fleet.directory / "source/spool")
    operator.queue_command("resend", ORDER, "--node", "source")
    cancellation_id = operator.queue_command("cancel", ORDER, "--node", "source")
    source.start()
    operator.run_command("upload", source.configuration_path, "source", "--timeout", "40")
    assert operator.get_command(cancellation_id)["state"] == "waiting"


def test_adoption_needs_no_state_volume(fleet: LocalFleet) -> None:
    configure_commanded_fleet(fleet)
    source, state_directory = fleet.nodes["source"], fleet.directory / "state"
    source.socket_path.parent.mkdir()
    source.settings |= {"state_directory": state_directory, "api": {"socket": source.socket_path}}
    operator = start_commanded_fleet(fleet)
    wait_until((fleet.directory / ".source.toml.binding").exists)
    source.stop()
    shutil.rmtree(state_directory)
    state_directory.mkdir()  # An empty mount point.
    source.settings["state_mount_point"] = state_directory
    source.start()
    wait_until(lambda: "no volume is mounted" in operator.run_command("status", "source").stdout)
    operator.run_command("adopt-spool", "source", exit_code=6)
    source.stop()
    del source.settings["state_mount_point"]
    source.start()
    wait_until(lambda: "no longer holds" in operator.run_command("status", "source").stdout)
    operator.run_command("adopt-spool", "source")
    wait_until(lambda: operator.get_node("source")["journal_id"])
    wait_until(lambda: not source.get_faults())


def test_command_that_needs_the_unreadable_log_exits_as_unavailable(fleet: LocalFleet) -> None:
    start_commanded_fleet(fleet)
    start_outage(fleet)
    for arguments in ["set", "source", "log.level=debug"], ["rotate-key", "source"]:
        assert "cannot be ordered" in Operator(fleet).run_command(*arguments, exit_code=4).stderr
