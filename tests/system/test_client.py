"""The client commands and the examples, against a satellite, a station and a ground node."""

import json
import os
import pty
import re
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from local_fleet import BINARY, REPOSITORY, TENANT, TIMEOUT_S, LocalFleet, run_crossflow, wait_until


def write_file(path: Path, size: int) -> Path:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(os.urandom(size))
    return path


def test_directory_is_moved_and_delivered(fleet: LocalFleet) -> None:
    source = fleet.add_chain(1, loss=0.1, corrupt=0.01, delay_ms=5)
    fleet.start_nodes()
    sizes = {"orbit/empty": 0, "orbit/a b/ü.tif": 3_000_000, "orbit/.hidden": 65_537}
    expected = {name: write_file(fleet.directory / name, size).read_bytes() for name, size in sizes.items()}
    transfers = source.send_files("--wait", "--move", "--metadata", "orbit=7", f"{fleet.directory}/orbit/")
    assert {transfer["name"]: fleet.get_release_path(transfer).read_bytes() for transfer in transfers} == expected
    assert not any((fleet.directory / name).exists() for name in sizes)


def test_large_file_frees_its_disk_space_after_the_acknowledgement(fleet: LocalFleet) -> None:
    source = fleet.add_chain(rate_mbps=1000)
    fleet.start_nodes()
    source.send_files("--wait", write_file(fleet.directory / "large.tif", 64 << 20))
    assert not any((fleet.directory / "source/spool/content").iterdir())
    assert source.process
    descriptors = Path(f"/proc/{source.process.pid}/fd")
    command = ["find", str(descriptors), "-lname", "*/spool/content/*"]
    wait_until(lambda: not subprocess.run(command, capture_output=True).stdout)


def test_send_takes_a_file_that_an_interrupted_move_has_left(fleet: LocalFleet) -> None:
    source = fleet.add_node("source", "satellite")
    source.start()
    path = write_file(fleet.directory / "outgoing/.crossflow-removing.scene", 100)
    assert [transfer["name"] for transfer in source.send_files("--move", path.parent)] == ["outgoing/scene"]
    assert not path.exists()


def test_move_refuses_a_file_that_is_open_for_writing(fleet: LocalFleet) -> None:
    source = fleet.add_node("source", "satellite")
    source.start()
    path = fleet.directory / "scene.tif"
    with path.open("wb", buffering=0) as writer:
        writer.write(b"first half")
        [refusal] = source.send_files("--move", path, exit_code=6)
    assert "open for writing" in refusal["error"]["message"]
    assert path.exists() and source.get_report()["spool"]["files"] == 0


def test_send_warns_of_empty_directories_and_open_files(fleet: LocalFleet) -> None:
    source = fleet.add_node("source", "satellite")
    source.start()
    (fleet.directory / "product/AUX_DATA").mkdir(parents=True)
    with write_file(fleet.directory / "product/log", 100_000).open("ab"):
        result = source.run_client("send", "--tenant", TENANT, fleet.directory / "product")
    assert "AUX_DATA is not sent" in result.stderr and "log is open for writing" in result.stderr
    assert "accepted" in result.stdout


def test_standard_input_and_python_example(fleet: LocalFleet) -> None:
    source = fleet.add_chain()
    fleet.start_nodes()
    [transfer] = source.send_files("--wait", "--name", "log.txt", "-", input="line\n" * 100_000)
    assert fleet.get_release_path(transfer).read_text() == "line\n" * 100_000

    path = write_file(fleet.directory / "scene.tif", 100_000)
    command = [sys.executable, f"{REPOSITORY}/examples/send_file.py", str(source.socket_path), TENANT, str(path)]
    file_id = subprocess.check_output(command, text=True, timeout=TIMEOUT_S).split()[1]
    assert (fleet.store_directory / TENANT / file_id / path.name).read_bytes() == path.read_bytes()


def test_output_of_a_failed_producer_is_not_accepted(fleet: LocalFleet) -> None:
    source = fleet.add_chain()
    fleet.start_nodes()
    options = ["--tenant", TENANT, "--file-id", "scene"]
    for ending, expected in ("exit 3", "exited with code 3"), ("kill -9 $$", "killed by signal 9"):
        producer = ["sh", "-c", f"head -c 2000000 /dev/zero; {ending}"]
        assert expected in source.run_client("send", *options, "--exec", "--", *producer, exit_code=1).stderr
    for script in 'false | "$@" -', 'false | gzip | "$@" /dev/stdin', '"$@" <(echo first half; false)':
        command = ["bash", "-c", script, "bash", str(BINARY), "send", "-s", str(source.socket_path), *options]
        result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
        assert result.returncode == 2 and "--exec" in result.stderr
    source.run_client("send", *options, "--wait", "--exec", "false", exit_code=1)
    source.run_client("send", *options, "--exec", fleet.directory / "absent", exit_code=2)
    assert source.send_request("GET", "/v1/transfers").json["transfers"] == []
    [transfer] = source.send_files("--file-id", "scene", "--wait", "--exec", "--", "echo", "-n", "$HOME", "--json")
    assert fleet.get_release_path(transfer).read_text() == "$HOME --json"


def test_repeated_move_keeps_the_file_count_of_its_product(fleet: LocalFleet) -> None:
    source = fleet.add_chain()
    source.settings["spool_bytes"] = 250_000
    source.start()
    for index in range(3):
        write_file(fleet.directory / f"scene/{index}", 100_000)
    arguments = "--move", "--product", "order", fleet.directory / "scene"
    source.send_files(*arguments, exit_code=3)
    fleet.start_nodes()
    wait_until(lambda: source.get_report()["sender"]["acknowledged_files"] == 2)
    source.stop(signal.SIGKILL)
    source.start()
    assert [transfer["product_file_count"] for transfer in source.send_files(*arguments)] == [3]
    write_file(fleet.directory / "scene/surplus", 1)
    source.send_files(*arguments, exit_code=6)


def test_wait_reports_a_receipt_that_the_node_has_forgotten(fleet: LocalFleet) -> None:
    source = fleet.add_chain()
    source.settings["tenants"][0]["spool_quota_bytes"] = 1000
    fleet.start_nodes()
    paths = [write_file(fleet.directory / str(size), size) for size in (1, 2000)]
    with ThreadPoolExecutor() as executor:
        sending = executor.submit(source.send_files, "--wait", *paths)
        wait_until(lambda: source.get_report()["sender"]["acknowledged_files"] == 1)
        refusal_count = source.get_report()["intake"]["refused_files"]
        wait_until(lambda: source.get_report()["intake"]["refused_files"] > refusal_count + 2)
        source.stop()
        (fleet.directory / "source/spool/index").unlink()
        del source.settings["tenants"][0]["spool_quota_bytes"]
        source.start()
        assert [transfer["state"] for transfer in sending.result()] == ["acknowledged"] * 2


def test_unusual_text_stays_text(fleet: LocalFleet) -> None:
    source = fleet.add_chain()
    fleet.start_nodes()
    path, other = (write_file(fleet.directory / name, 10) for name in ("[a&b=%41+#]", "a&b=%41+#"))
    source.send_files("--metadata", os.fsdecode(b"note=\xe9"), path, exit_code=2)
    options = ["--wait", "--move", "--file-id", "[1,2]", "--metadata", '[a&b="1",\n=2]']
    [transfer] = source.send_files(*options, path.name, cwd=fleet.directory)
    assert other.exists() and not path.exists()
    assert (transfer["file_id"], transfer["name"]) == ("[1,2]", path.name)
    release = json.loads(run_crossflow("releases", "list", "--json", "--store", fleet.store_directory).stdout)
    assert release["metadata"] == {"[a&b": '"1",\n=2]'}


def test_example_alerts_use_existing_metrics(fleet: LocalFleet) -> None:
    source = fleet.add_chain()
    source.settings["watch"] = [{"directory": "absent", "tenant": TENANT}]  # One metric exists only during a fault.
    fleet.start_nodes()
    source.send_files("--wait", "-", input="x")  # Others exist only for a tenant that has had a file.
    wait_until(source.get_faults)
    wait_until(lambda: "telemetry" in fleet.nodes["ground"].send_request("GET", "/metrics/fleet").text)
    metrics = "".join(node.send_request("GET", "/metrics").text for node in fleet.nodes.values())
    metrics += fleet.nodes["ground"].send_request("GET", "/metrics/fleet").text
    used_names = set(re.findall(r"crossflow_\w+", (REPOSITORY / "examples/alerts.yml").read_text()))
    assert used_names and used_names <= set(re.findall(r"crossflow_\w+", metrics))


def test_exit_codes(fleet: LocalFleet) -> None:
    source = fleet.add_node("source", "satellite", spool_bytes=1_500_000)
    first, second = (write_file(fleet.directory / name, 1_000_000) for name in ("first", "second"))
    source.send_files("--wait", first, exit_code=4)
    source.start()
    source.send_files("--file-id", "one", first, second, exit_code=2)
    missing, accepted = source.send_files(fleet.directory / "absent", first, exit_code=2)
    assert "absent" in missing["error"]["message"] and first.exists()
    [refusal] = source.send_files("--move", second, exit_code=3)
    assert refusal["error"]["code"] == "no_space" and second.exists()
    source.run_client("cancel", "absent", exit_code=5)
    other = write_file(fleet.directory / "other", 10)
    source.send_files("--move", "--file-id", accepted["file_id"], other, exit_code=6)
    assert other.exists()
    result = source.run_client("status", "--wait", "--timeout", "0.2", accepted["file_id"], exit_code=4)
    assert "no path" in result.stderr


def test_refused_files_are_accepted_as_the_spool_drains(fleet: LocalFleet) -> None:
    source = fleet.add_chain()
    source.settings["spool_bytes"] = 10_000_000
    source.start()
    paths = [write_file(fleet.directory / f"{index}.bin", 1_000_000) for index in range(20)]
    with ThreadPoolExecutor() as executor:
        sending = executor.submit(source.send_files, "--wait", *paths)
        wait_until(lambda: source.get_report()["intake"]["refused_files"] >= 10)
        fleet.start_nodes()
        released = {transfer["name"]: fleet.get_release_path(transfer).read_bytes() for transfer in sending.result()}
    assert released == {path.name: path.read_bytes() for path in paths}


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_wait_survives_a_restart(fleet: LocalFleet, signal_number: int) -> None:
    source = fleet.add_chain()
    source.start()
    with ThreadPoolExecutor() as executor:
        sending = executor.submit(source.send_files, "--wait", write_file(fleet.directory / "scene", 100_000))
        wait_until(lambda: source.get_report()["sender"]["open_transfers"] == 1)
        source.stop(signal_number)
        fleet.start_nodes()
        assert [transfer["state"] for transfer in sending.result()] == ["acknowledged"]


def test_pause_priority_and_cancel(fleet: LocalFleet) -> None:
    source = fleet.add_chain()
    source.start()
    for file_id in "paused", "cancelled", "normal":
        source.send_files("--file-id", file_id, write_file(fleet.directory / file_id, 100_000))
    source.run_client("pause", "paused")
    source.run_client("priority", "urgent", f"{TENANT}/paused")
    assert "cancelling" in source.run_client("cancel", "--tenant", TENANT, "cancelled").stdout
    source.stop(signal.SIGKILL)
    fleet.start_nodes()
    source.run_client("status", "--wait", "normal")
    source.run_client("status", "--wait", "cancelled", exit_code=1)
    [paused] = json.loads(source.run_client("status", "--json", "--state", "paused").stdout)["transfers"]
    assert (paused["priority"], paused["sent_bytes"]) == ("urgent", 0)
    source.run_client("resume", "paused")
    source.run_client("status", "--wait", "paused")
    source.run_client("cancel", "normal", exit_code=6)
    assert sorted(os.listdir(fleet.store_directory / TENANT)) == ["normal", "paused"]

    # A file ID that will never be released must not cost the user's copy.
    source.send_files("--move", "--file-id", "cancelled", fleet.directory / "cancelled", exit_code=6)
    assert (fleet.directory / "cancelled").exists()


def test_status_lists_several_pages(fleet: LocalFleet) -> None:
    source = fleet.add_node("source", "satellite")
    source.start()
    for index in range(1001):
        write_file(fleet.directory / "input" / str(index), 1)
    file_ids = sorted(transfer["file_id"] for transfer in source.send_files(fleet.directory / "input"))
    listed = json.loads(source.run_client("status", "--json").stdout)["transfers"]
    assert [transfer["file_id"] for transfer in listed] == file_ids


def test_progress_bar_gives_the_wait_reason(fleet: LocalFleet) -> None:
    source = fleet.add_node("source", "satellite")
    source.start()
    path = write_file(fleet.directory / "scene", 1_500_000)
    controller, terminal = pty.openpty()
    command = [str(BINARY), "send", "-s", str(source.socket_path), "-t", TENANT, "--wait", "--timeout", "60", str(path)]
    with subprocess.Popen(command, stderr=terminal) as process, open(controller, "rb", buffering=0) as screen:
        os.close(terminal)
        output = b""
        while b"no path" not in output:
            output += screen.read(4096)
        process.terminate()
    assert b"]   0% of 1.50 MB" in output


def test_cancelled_file_without_a_link_has_no_sent_bytes(fleet: LocalFleet) -> None:
    source = fleet.add_chain()
    source.start()
    source.send_files("--file-id", "scene", write_file(fleet.directory / "scene", 10_000_000))
    assert json.loads(source.run_client("cancel", "--json", "scene").stdout)["sent_bytes"] == 0
