"""What a ground node knows about the fleet."""

import json
import re
import shutil
import socket
import subprocess
import urllib.request

import pytest
import yaml

from catalog_access import read_documents, run_sql
from fleet_operator import Operator
from local_fleet import (BINARY, LAST_RELEASE_BINARY, REPOSITORY, TENANT, LocalFleet, find_free_port, link_nodes,
                         run_crossflow, wait_until)

SCHEMAS = yaml.safe_load((REPOSITORY / "docs/openapi.yaml").read_text())["components"]["schemas"]


def test_every_ground_node_shows_the_satellites(fleet: LocalFleet) -> None:
    source = fleet.add_chain(relay_count=1)
    link_nodes(fleet.nodes["station"], fleet.add_node("other", "ground"), 200)
    source.settings |= {"transmit_start": 4e9, "spool_bytes": 10**7, "watch": [{"directory": "no", "tenant": TENANT}]}
    address = f"127.0.0.1:{find_free_port(socket.SOCK_STREAM)}"
    fleet.nodes["ground"].settings["api"] = {"metrics_listen": address}
    fleet.start_nodes()
    Operator(fleet).wait_for_nodes("source")
    name = 'caf\u00e9 "1".tif'
    source.send_files("--file-id", "order", "--name", name, "-", input="x" * 1_000_000)

    for operator in Operator(fleet), Operator(fleet, "other"):
        operator.wait_for_nodes(*fleet.nodes)
        wait_until(lambda: operator.list_transfers()["transfers"] and operator.get_node("source")["open_transfers"])
        node = operator.run_json("status", "source")
        assert set(node) == set(SCHEMAS["FleetNode"]["properties"])
        assert [(entry["tenant"], entry["spool_bytes"]) for entry in node["tenants"]] == [(TENANT, 1_000_000)]
        assert node["seconds_until_full"] > 0 and not node["is_stale"]
        assert [fault["component"] for fault in node["faults"]] == ["watch"]
        # A report can precede the log line of its fault.
        wait_until(lambda: any("fault_raised" in line for line in operator.run_json("status", "source")["errors"]))
        [transfer] = operator.run_json("transfers", "--contains", "caf")["transfers"]
        assert set(transfer) == set(SCHEMAS["FleetTransfer"]["properties"])
        assert (transfer["node"], transfer["name"], transfer["wait_reason"]) == ("source", name, "transmit_start")

    wait_until(lambda: re.search(r"0 +relay-0 +up", operator.run_command("status", "source").stdout))
    table = operator.run_command("status").stdout
    assert re.search(r"source +satellite .* 1\.\d\d MB +1\d%", table) and "FAULT source watch" in table
    assert re.search(rf"{TENANT} +1.00 MB", operator.run_command("tenants").stdout)
    assert name in operator.run_command("transfers", "--node", "source", "--state", "QUEUED").stdout
    assert operator.run_json("transfers", "--tenant", "absent")["transfers"] == []
    assert "source, as of" in operator.ground.run_client("status", "order").stdout
    assert "has not heard" in operator.run_command("status", "absent", exit_code=5).stderr
    assert "not the socket of" in run_crossflow("fleet", "status", "-s", source.socket_path, exit_code=2).stderr

    # The catalog's record of the file can follow its telemetry.
    wait_until(lambda: "tenant_open_files" in fleet.nodes["ground"].send_request("GET", "/metrics/fleet").text)
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{address}/metrics/fleet") as reply:
        metrics = reply.read().decode()
    assert 'crossflow_component_faults{instance="source",component="watch"} 1' in metrics
    alert_metrics = set(re.findall(r"crossflow_\w+", (REPOSITORY / "examples/alerts.yml").read_text()))
    assert len(alert_metrics) > 10 and [metric for metric in alert_metrics if f"\n{metric}{{" not in metrics] == []


@pytest.mark.parametrize("reports_acceptances", [False, True])
def test_status_finds_a_file_that_telemetry_has_no_room_for(fleet: LocalFleet, reports_acceptances: bool) -> None:
    source = fleet.add_chain()
    if not reports_acceptances and not LAST_RELEASE_BINARY.exists():
        pytest.skip("run scripts/build-released.sh")
    source.binary = None if reports_acceptances else LAST_RELEASE_BINARY
    source.settings["transmit_start"] = 4e9
    fleet.start_nodes()
    operator = Operator(fleet)
    file_ids = [f"{index:0120}" for index in range(60)]
    for file_id in file_ids:
        source.send_request("POST", f"/v1/transfers?tenant={TENANT}&file_id={file_id}&name={'n' * 250}", b"x")
    wait_until(lambda: (listing := operator.list_transfers())["match_count"] + listing["unlisted_count"] == 60)
    if reports_acceptances:
        wait_until(lambda: sorted(row["file_id"] for row in operator.list_transfers()["transfers"]) == file_ids)
        assert "no room" not in operator.run_command("transfers").stdout
    else:
        assert file_ids[-1] not in [transfer["file_id"] for transfer in operator.list_transfers()["transfers"]]
        assert "no room" in operator.run_command("transfers").stdout
        assert "of all tenants and states" in operator.run_command("transfers", "--tenant", TENANT).stdout
    assert operator.run_json("transfers", "--tenant", "other")["unlisted_count"] == 0
    source.send_files("--product", "order-7", "--name", "band", "-", input="x")
    assert [row["name"] for row in operator.run_json("transfers", "--contains", "order-7")["transfers"]] == ["band"]
    assert len(operator.run_json("transfers", "--contains", file_ids[0])["transfers"]) == 1
    assert "1 queued" in operator.run_command("priority", "--product", f"{TENANT}/order-7", "bulk").stdout

    wait_until(lambda: operator.ground.send_request("GET", f"/v1/fleet/transfers/{file_ids[-1]}").json["transfers"])
    assert "no satellite" in operator.ground.run_client("status", f"other/{file_ids[-1]}", exit_code=5).stderr
    del source.settings["transmit_start"]
    source.reload()
    result = operator.ground.run_client("status", "--wait", "--json", f"{TENANT}/{file_ids[0]}")
    assert json.loads(result.stdout)["state"] == "acknowledged"


def test_status_answers_from_the_ledger_without_the_satellite(fleet: LocalFleet) -> None:
    source = fleet.add_chain()
    fleet.start_nodes()
    source.send_files("--wait", "--file-id", "order", "-", input="contents")
    for node in fleet.nodes.values():
        node.stop()
    replacement = fleet.add_node("replacement", "ground")
    link_nodes(fleet.nodes["station"], replacement, 200)
    fleet.nodes["station"].start()
    replacement.start()
    wait_until(lambda: replacement.send_request("GET", "/v1/fleet/transfers/order").status == 200)
    assert json.loads(replacement.run_client("status", "--json", "order").stdout)["state"] == "acknowledged"


def read_stored_telemetry(fleet: LocalFleet) -> bytes:
    return b"".join(read_documents(fleet, "commands/telemetry.1/ground"))


def replace_ground_node(fleet: LocalFleet, silent_name: str) -> None:
    """Stops the node `silent_name`, and restarts the ground node without its state directory."""
    ground = fleet.nodes["ground"]
    wait_until(lambda: all(name.encode() in read_stored_telemetry(fleet) for name in fleet.nodes))
    for node in fleet.nodes[silent_name], ground:
        node.stop()
    shutil.rmtree(fleet.directory / "ground")
    ground.start()


def test_procedure_for_a_new_ca_leaves_no_report_with_an_old_id(fleet: LocalFleet) -> None:
    fleet.add_chain()
    fleet.start_nodes()
    ground, operator = fleet.nodes["ground"], Operator(fleet)
    fleet.nodes["source"].send_files("--wait", "-", input="x")  # An empty store cannot be adopted.
    local_path = fleet.directory / "ground/telemetry.1"
    wait_until(lambda: local_path.exists() and b"source" in local_path.read_bytes(), 30)
    wait_until(lambda: b"source" in read_stored_telemetry(fleet), 30)
    operator.run_command("logs", "source")  # The command log now has the satellite's ID.
    for node in fleet.nodes.values():
        node.stop()
    shutil.rmtree(fleet.directory / "keys")
    run_crossflow("keys", "init", "--keys", fleet.directory / "keys")
    for name in "station", "ground":
        fleet.issue_keys(name, name)
        shutil.rmtree(fleet.directory / name / "fleet", ignore_errors=True)
    # The paths come from the manual.
    procedure = (REPOSITORY / "docs/recovery.md").read_text().split("For `ca.key`:")[1].split("\n\n")[0]
    if "`STATE_DIRECTORY/telemetry.1`" in procedure:
        (fleet.directory / "ground/telemetry.1").unlink()
    for statement in re.findall("`(DELETE [^`]*)`", procedure):
        run_sql(fleet, statement)
    old_record = read_stored_telemetry(fleet)
    for name in "station", "ground":
        fleet.nodes[name].start()
    adoption = [BINARY, "store", "adopt", "--socket", ground.socket_path]

    def has_new_record() -> bool:
        """The node writes its record only after it has read the previous one."""
        subprocess.run(adoption, capture_output=True)  # It fails until the node has refused the store.
        return read_stored_telemetry(fleet) != old_record

    wait_until(has_new_record, 30)
    assert "source" not in operator.run_command("status").stdout.split()
    upload = subprocess.run([BINARY, "fleet", "upload", local_path, "--all", "--no-wait"], env=operator.environment,
                            capture_output=True, text=True)
    assert "has not heard from any satellite" in upload.stderr, upload


def test_replaced_ground_node_counts_the_transfers_that_it_cannot_list(fleet: LocalFleet) -> None:
    source = fleet.add_chain()
    source.settings["transmit_start"] = 4e9
    link_nodes(fleet.nodes["station"], fleet.add_node("other", "ground"), 200)
    for name in "source", "station", "ground":
        fleet.nodes[name].start()
    operator = Operator(fleet)
    source.send_files("-", input="x")
    wait_until(lambda: operator.get_node("source").get("open_transfers") == 1, 30)
    fleet.nodes["other"].start()  # A new node makes the ground node store its reports at once.
    replace_ground_node(fleet, "source")
    wait_until(lambda: operator.get_node("source").get("open_transfers") == 1, 30)
    listing = operator.run_json("transfers")
    assert listing["match_count"] + listing["unlisted_count"] == 1


def test_ground_node_does_not_report_another_region_as_stale(fleet: LocalFleet) -> None:
    fleet.add_chain()
    other = fleet.add_node("other", "ground")
    fleet.start_nodes()
    Operator(fleet).wait_for_nodes("source")
    Operator(fleet).run_command("logs", "source")  # The command log now names the satellite.
    Operator(fleet, "other").run_command("commands")  # The node reads the log.
    assert 'instance="source"' not in other.send_request("GET", "/metrics/fleet").text


@pytest.mark.parametrize("name", ["source", "station", "other"])
def test_replaced_ground_node_reports_a_silent_node_as_stale(fleet: LocalFleet, name: str) -> None:
    fleet.add_chain()
    link_nodes(fleet.nodes["station"], fleet.add_node("other", "ground"), 200)
    fleet.start_nodes()
    operator = Operator(fleet)
    replace_ground_node(fleet, name)
    wait_until(lambda: re.search(f"(?m)^{name} .*STALE", operator.run_command("status").stdout), 30)
    metrics = operator.ground.send_request("GET", "/metrics/fleet").text
    assert f'crossflow_telemetry_is_stale{{instance="{name}"}} 1' in metrics
    run_crossflow("keys", "revoke", name, "--keys", fleet.directory / "keys", "-s", operator.ground.socket_path)
    assert name not in operator.run_command("status").stdout
