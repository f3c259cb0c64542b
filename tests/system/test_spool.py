"""A satellite whose spool is damaged, missing or replaced."""

import os
import signal

from local_fleet import TENANT, run_crossflow, wait_until


def list_spool_faults(node):
    return [fault["message"] for fault in node.get_report()["faults"] if fault["component"] == "spool"]


def test_files_are_delivered_without_the_index(fleet):
    source = fleet.add_chain()
    source.start()
    contents = {"empty": "", "small": os.urandom(500).hex(), "large": os.urandom(50_000).hex()}
    transfers = [source.send_files("--file-id", name, "-", input=text)[0] for name, text in contents.items()]
    for command in "pause", "cancel":
        source.send_files("--file-id", command, "-", input="withheld")
        source.run_client(command, command)
    source.stop(signal.SIGKILL)
    (fleet.directory / "source/spool/index").unlink()

    fleet.start_nodes()
    wait_until(lambda: source.get_report()["spool"]["files"] == 1)
    assert {item["file_id"]: fleet.get_release_path(item).read_text() for item in transfers} == contents
    assert {path.name for path in (fleet.store_directory / TENANT).iterdir()} == contents.keys()
    assert source.send_request("GET", f"/v1/transfers/{TENANT}/pause").json["state"] == "paused"
    wait_until(lambda: source.read_log_events("spool_repaired"))


def test_node_without_its_spool_relays_and_resumes_when_the_volume_returns(fleet):
    source = fleet.add_chain(1)
    relay = fleet.nodes["relay-0"]
    relay.start()
    [transfer] = relay.send_files("--file-id", "scene", "-", input="spooled")
    relay.stop()
    mount_point = fleet.directory / "relay-0/spool"
    volume = mount_point.rename(fleet.directory / "volume")
    mount_point.mkdir()

    fleet.start_nodes()
    source.send_files("--wait", "-", input="relayed")
    for method, target, body in ("POST", f"?tenant={TENANT}", b"new"), ("GET", f"/{TENANT}/scene", None):
        response = relay.send_request(method, "/v1/transfers" + target, body)
        assert response.status == 503 and "holds no spool" in response.text
    assert "holds no spool" in list_spool_faults(relay)[0]

    volume.rename(mount_point)
    wait_until(fleet.get_release_path(transfer).exists)
    assert list_spool_faults(relay) == []


def test_operator_adopts_a_new_spool_while_the_node_runs(fleet):
    source = fleet.add_chain()
    source.start()
    source.stop()
    (fleet.directory / "source/spool").rename(fleet.directory / "old-volume")
    fleet.start_nodes()
    assert "crossflow spool adopt" in list_spool_faults(source)[0]
    run_crossflow("spool", "adopt", "--config", source.configuration_path)
    source.send_files("--wait", source.configuration_path)
    assert list_spool_faults(source) == []
