"""Submissions, resends and exports that involve a cancelled, conflicting or failed transfer."""

import os

import pytest

from fleet_operator import Operator
from local_fleet import TENANT, wait_until

SCENE = f"{TENANT}/scene"
SUBMISSION_TARGET = f"/v1/transfers?tenant={TENANT}&file_id=scene&name=scene.tif&metadata.orbit=7"
TWO_SEGMENTS = os.urandom(9 << 20)


def wait_for_state(node, file_id, state):
    wait_until(lambda: node.send_request("GET", f"/v1/transfers/{TENANT}/{file_id}").json.get("state") == state)


@pytest.fixture
def conflicting_source(fleet):
    """A satellite whose transfer `scene` has TWO_SEGMENTS and the state `conflict`."""
    source = fleet.add_chain(relay_count=1)
    fleet.start_nodes()
    fleet.nodes["relay-0"].send_files("--file-id", "scene", "--wait", "-", input="other contents")
    assert source.send_request("POST", SUBMISSION_TARGET, TWO_SEGMENTS).status == 201
    wait_for_state(source, "scene", "conflict")
    Operator(fleet).wait_for_nodes("source")
    return source


def test_resend_keeps_the_contents_and_metadata_of_several_segments(fleet, conflicting_source):
    Operator(fleet).run_command("resend", SCENE, "--node", "source", "--file-id", "copy")
    wait_for_state(conflicting_source, "copy", "acknowledged")
    assert (fleet.store_directory / TENANT / "copy/scene.tif").read_bytes() == TWO_SEGMENTS
    # Other metadata would be a conflict.
    repetition_target = SUBMISSION_TARGET.replace("file_id=scene", "file_id=copy")
    assert conflicting_source.send_request("POST", repetition_target, TWO_SEGMENTS).status == 200


def test_conflicting_file_id_takes_no_further_copy(fleet, conflicting_source):
    assert conflicting_source.send_request("POST", SUBMISSION_TARGET, TWO_SEGMENTS).status == 409
    for command in "resend", "export":
        result = Operator(fleet).run_command(command, SCENE, "--node", "source", "--file-id", "scene", exit_code=2)
        assert "must differ" in result.stderr


def test_submission_of_a_cancelled_file_id_is_refused(fleet):
    source = fleet.add_chain()
    source.start()
    assert source.send_request("POST", SUBMISSION_TARGET, b"contents").status == 201
    source.run_client("cancel", "--discard", "scene")
    for state in "cancelling", "cancelled":
        wait_for_state(source, "scene", state)
        response = source.send_request("POST", SUBMISSION_TARGET, b"contents")
        assert response.status == 409 and state in response.text
        fleet.start_nodes()


def test_resend_releases_a_file_of_a_cancelled_product(fleet):
    source = fleet.add_chain(relay_count=1)
    fleet.start_nodes()
    operator = Operator(fleet)
    operator.wait_for_nodes("source", "relay-0")
    (fleet.directory / "bands").mkdir()
    (fleet.directory / "bands/red").write_text("red")
    operator.run_command("cancel", f"{TENANT}/orbit", "--product", "--node", "relay-0", exit_code=5)
    [transfer] = source.send_files("--product", "orbit", fleet.directory / "bands")
    wait_for_state(source, transfer["file_id"], "conflict")
    operator.run_command("resend", f"{TENANT}/{transfer['file_id']}", "--node", "source", "--file-id", "copy")
    source.run_client("status", "--wait", "copy")


def test_node_stops_during_the_export_of_bad_blocks(fleet):
    source = fleet.add_chain()
    source.start()
    assert source.send_request("POST", SUBMISSION_TARGET, bytes(64 << 20)).status == 201
    source.stop()
    [content_path] = (path for path in (fleet.directory / "source/spool/content").iterdir() if not path.suffix)
    trace_path = fleet.directory / "reads.trace"
    source.command_prefix = ["strace", "-D", "-f", "-qq", "-o", trace_path, "-P", content_path]
    source.command_prefix += ["-e", "trace=pread64", "-e", "inject=pread64:error=EIO"]
    fleet.start_nodes()
    wait_until(lambda: source.read_log_events("transfer_failed"), timeout_s=90)
    operator = Operator(fleet)
    operator.wait_for_nodes("source")
    trace_bytes = trace_path.stat().st_size
    operator.run_command("export", SCENE, "--node", "source", "--no-wait")
    wait_until(lambda: trace_path.stat().st_size > trace_bytes + 100_000, timeout_s=60)
    source.process.terminate()
    wait_until(lambda: source.process.poll() is not None, timeout_s=30)
