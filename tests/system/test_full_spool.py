"""Evictions, expiries and reserves on real processes."""

import json
import os
import shutil
import signal
import subprocess
import sys
import time
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

import pytest

from browser import Browser
from catalog_access import adopt_store, remove_catalog, run_sql
from clock_offset import make_clock_environment
from fleet_operator import Operator
from local_fleet import LAST_RELEASE_BINARY, REPOSITORY, TENANT, TIMEOUT_S, LocalFleet, Node, run_crossflow, wait_until
from operations_page import serve_page
from unix_users import needs_mounts
from watching import list_transfers, start_watch, wait_for_entries, wait_for_names, wait_for_watch, write_and_rename

EVICTABLE = "--priority", "bulk", "--evictable"


def add_source(fleet: LocalFleet) -> Node:
    """Its tenant may spool 9 MB."""
    source = fleet.add_chain()
    source.settings["spool_bytes"] = 10_000_000
    return source


def send_file(fleet: LocalFleet, file_id: str, size: int, *options: str, exit_code: int = 0) -> Any:
    path = fleet.directory / f"{file_id}.tif"
    path.write_bytes(os.urandom(size))
    arguments = "--tenant", TENANT, "--file-id", file_id, *options, path
    return fleet.nodes["source"].run_client("send", *arguments, exit_code=exit_code)


def get_states(source: Node) -> dict[str, str]:
    return {transfer["file_id"]: transfer["state"] for transfer in list_transfers(source)}


def format_time(delay_s: float) -> str:
    return (datetime.now(UTC) + timedelta(seconds=delay_s)).isoformat()


def wait_for_ground_clock(source: Node) -> None:
    """Only then does the node refuse the time ahead of the tenant."""
    target = "/v1/transfers?tenant=unknown&expire=2020-01-01T00:00:00Z"
    wait_until(lambda: "has passed" in source.send_request("POST", target, "x").text)


def test_eviction_without_contact_reaches_the_sender_the_catalog_and_the_page(
    fleet: LocalFleet, browser: Browser
) -> None:
    source = add_source(fleet)
    source.start()
    send_file(fleet, "kept", 3_000_000, "--priority", "bulk")
    for file_id in "old", "new":
        send_file(fleet, file_id, 3_000_000, *EVICTABLE)
    send_file(fleet, "bulk", 1000, *EVICTABLE, exit_code=3)
    send_file(fleet, "huge", 6_000_001, "--priority", "urgent", exit_code=3)
    assert set(get_states(source).values()) == {"queued"}
    send_file(fleet, "alert", 2_000_000, "--priority", "urgent")
    assert "evicted for a file of higher priority" in source.run_client("status", f"{TENANT}/old").stdout
    source.stop(signal.SIGKILL)

    fleet.start_nodes()
    assert "state evicted" in source.run_client("status", "--wait", f"{TENANT}/old", exit_code=1).stderr
    expected = dict.fromkeys(("kept", "new", "alert"), "acknowledged") | {"old": "evicted"}
    wait_until(lambda: get_states(source) == expected)
    assert source.get_report()["sender"]["evicted_files"] == 1
    source.stop()
    ground = fleet.nodes["ground"]
    ground.stop()
    remove_catalog(fleet)  # The store's journal has the outcome too.
    adopt_store(fleet)
    query = "SELECT reason || ' ' || name || ' ' || size || ' ' || satellite FROM files WHERE outcome = 'cancel'"
    wait_until(lambda: run_sql(fleet, query) == ["evicted old.tif 3000000 source"])
    status = json.loads(ground.run_client("status", "--json", f"{TENANT}/old").stdout)
    assert [status[key] for key in ("state", "name", "size_bytes")] == ["evicted", "old.tif", 3_000_000]
    with serve_page(ground.socket_path) as url:
        browser.load_page(url)
        browser.fill_field("#search-text", "old\n")
        browser.wait_for_text("transfers", "Evicted")


def test_stream_evicts_only_if_it_ends_and_fits(fleet: LocalFleet) -> None:
    source = add_source(fleet)
    source.start()
    send_file(fleet, "kept", 5_000_000)
    send_file(fleet, "old", 4_000_000, *EVICTABLE)
    source.send_files("--exec", "--", "sh", "-c", "head -c 3000000 /dev/zero; exit 1", exit_code=1)
    source.send_files("--exec", "--", "head", "-c", "4000001", "/dev/zero", exit_code=3)
    assert get_states(source) == {"kept": "queued", "old": "queued"}
    source.send_files("--file-id", "stream", "--exec", "--", "head", "-c", "4000000", "/dev/zero")
    assert get_states(source) == {"kept": "queued", "old": "cancelling", "stream": "queued"}


def start_on_volume(fleet: LocalFleet, mount_arguments: str = "-t tmpfs -o size=48m volume") -> tuple[Node, Path]:
    """Returns the source, and the path of its private volume."""
    source = fleet.add_chain()
    volume = fleet.directory / "volume"
    volume.mkdir()
    source.socket_path = fleet.directory / "api.sock"
    source.settings |= {"state_directory": volume / "state", "api": {"socket": source.socket_path}}
    script = f'mount {mount_arguments} "$0"; exec "$@"'
    source.command_prefix = ["unshare", "--mount", "sh", "-ec", script, str(volume)]
    source.start()
    assert source.process
    return source, Path(f"/proc/{source.process.pid}/root{volume}")


@needs_mounts
def test_full_volume_evicts_only_for_a_file_of_known_size_that_then_fits(fleet: LocalFleet) -> None:
    source, volume = start_on_volume(fleet)
    send_file(fleet, "kept", 9_000_000)
    for file_id in "old", "new":
        send_file(fleet, file_id, 9_000_000, *EVICTABLE)
    assert "volume is full" in send_file(fleet, "huge", 25_000_000, exit_code=3).stderr
    source.send_files("--exec", "--", "head", "-c", "8000000", "/dev/zero", exit_code=3)
    foreign_path = volume / "foreign"
    foreign_path.write_bytes(bytes(8_000_000))
    source.send_files("--exec", "--", "echo", exit_code=3)
    foreign_path.unlink()
    assert set(get_states(source).values()) == {"queued"}
    send_file(fleet, "alert", 8_000_000)
    fleet.start_nodes()
    expected = dict.fromkeys(("kept", "new", "alert"), "acknowledged") | {"old": "evicted"}
    wait_until(lambda: get_states(source) == expected)


@needs_mounts
def test_retries_evict_nothing_until_the_last_eviction_has_freed_its_blocks(fleet: LocalFleet) -> None:
    source, volume = start_on_volume(fleet)
    for index in range(9):
        send_file(fleet, f"bulk-{index}", 3_000_000, *EVICTABLE)
    (volume / "foreign").write_bytes(bytes(3_000_000))
    subprocess.run(["cp", "-al", volume / "state/spool/content", volume / "snapshot"], check=True)

    def count_evictions() -> int:
        return list(get_states(source).values()).count("cancelling")

    send_file(fleet, "first", 4_000_000)  # It fits into the volume's margin.
    eviction_count = count_evictions()
    assert eviction_count > 0
    for _ in range(3):
        assert "a snapshot" in send_file(fleet, "second", 8_000_000, exit_code=3).stderr
    assert count_evictions() == eviction_count
    shutil.rmtree(volume / "snapshot")
    send_file(fleet, "second", 8_000_000)
    assert count_evictions() > eviction_count


@needs_mounts
@pytest.mark.skipif(not shutil.which("mkfs.xfs"), reason="needs xfsprogs")
@pytest.mark.parametrize("mount_options", ["loop", "loop,allocsize=16m"])
def test_volume_that_frees_blocks_late_evicts_for_each_file(fleet: LocalFleet, mount_options: str) -> None:
    image = fleet.directory / "image"
    subprocess.run(["mkfs.xfs", "-q", "-d", f"file,name={image},size=300m"], check=True)
    source, volume = start_on_volume(fleet, f"-o {mount_options} {image}")
    for index in range(4):
        send_file(fleet, f"bulk-{index}", 9_000_000, *EVICTABLE)
    with open(volume / "foreign", "wb") as foreign:
        os.posix_fallocate(foreign.fileno(), 0, shutil.disk_usage(volume).free - 23_000_000)
    for index in range(3):
        send_file(fleet, f"alert-{index}", 9_000_000, "--retry")
    assert list(get_states(source).values()).count("cancelling") == 3


def test_duration_expires_without_contact_and_a_wrong_clock_expires_nothing(fleet: LocalFleet) -> None:
    source = add_source(fleet)
    source.start()
    send_file(fleet, "long", 1000, "--expire", "1h")
    send_file(fleet, "timed", 1000, "--expire", format_time(3600))
    for file_id in "long", "timed":
        source.run_client("pause", f"{TENANT}/{file_id}")
    source.stop()
    source.environment = make_clock_environment("+2d")
    source.start()
    start_time = time.monotonic()
    send_file(fleet, "short", 1000, "--expire", "2s")
    wait_until(lambda: get_states(source)["short"] == "cancelling")
    assert time.monotonic() - start_time >= 2 and source.get_report()["spool"]["used_bytes"] == 2000

    fleet.start_nodes()
    wait_for_ground_clock(source)
    wait_until(lambda: get_states(source)["short"] == "expired")
    assert [get_states(source)[file_id] for file_id in ("long", "timed")] == ["paused", "paused"]


def test_time_expires_after_the_contact_has_ended(fleet: LocalFleet) -> None:
    source = add_source(fleet)
    fleet.start_nodes()
    wait_for_ground_clock(source)
    assert "has passed" in send_file(fleet, "past", 1000, "--expire", format_time(-60), exit_code=2).stderr
    fleet.nodes["station"].stop()
    send_file(fleet, "timed", 1000, "--expire", format_time(5))
    wait_until(lambda: get_states(source)["timed"] == "cancelling")


def test_duration_passes_while_the_node_is_stopped(fleet: LocalFleet) -> None:
    source = add_source(fleet)
    for node in fleet.nodes.values():
        node.settings["mtu"] = 576
    source.settings["transmit_start"] = 4e9
    fleet.start_nodes()
    wait_for_ground_clock(source)
    name = "/".join(["n" * 255] * 4)
    for file_id, duration in ("short", "1h"), ("long", "3h"):
        send_file(fleet, file_id, 1000, "--expire", duration, "--name", name)
    for node in fleet.nodes.values():
        node.stop()
        node.environment = make_clock_environment("+2h")
    fleet.start_nodes()
    wait_until(lambda: get_states(source)["short"] == "expired")
    assert get_states(source)["long"] == "queued"
    assert run_sql(fleet, "SELECT name FROM files WHERE reason = 'expired'") == [name]


@pytest.mark.parametrize("query", ["expire=48", "expire=", "expire=-1h", "expire=2027-03-01", "evictable=maybe"])
def test_bad_terms_are_refused(fleet: LocalFleet, query: str) -> None:
    source = fleet.add_node("source", "satellite")
    source.start()
    response = source.send_request("POST", f"/v1/transfers?tenant={TENANT}&{query}", "x")
    assert response.status == 400 and query.split("=")[0] in response.json["error"]["message"]
    assert list_transfers(source) == []


def test_example_client_reports_an_expiry(fleet: LocalFleet) -> None:
    source = add_source(fleet)
    source.settings["transmit_start"] = 4e9
    fleet.start_nodes()
    command: list[str | Path] = [sys.executable, REPOSITORY / "examples/send_file.py", source.socket_path, TENANT]
    command += [__file__, *EVICTABLE, "--expire", "1s"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
    assert (result.returncode, result.stdout.split()[0]) == (1, "expired")
    (transfer,) = list_transfers(source)
    assert (transfer["priority"], transfer["is_evictable"], transfer["expire"]) == ("bulk", True, "1s")


def test_watch_marks_its_files_and_does_not_submit_an_evicted_one_again(fleet: LocalFleet) -> None:
    source, directory = start_watch(fleet, priority="bulk", evictable=True, expire="48h")
    source.stop()
    source.settings["spool_bytes"] = 10_000_000
    source.start()
    write_and_rename(directory / "scene.tif", os.urandom(8_000_000))
    wait_for_names(source, 1)
    assert list_transfers(source)[0]["expire"] == "2d"
    send_file(fleet, "alert", 2_000_000)
    source.stop()
    fleet.start_nodes()
    wait_for_watch(source, directory)
    wait_until(lambda: sorted(get_states(source).values()) == ["acknowledged", "evicted"])
    assert (directory / "scene.tif").exists()

    source.settings["watch"][0]["expire"] = format_time(60)
    result = run_crossflow("node", "--check", "--config", source.write_configuration(), exit_code=2)
    assert "a duration" in result.stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the spool does not know which files a marker lists")
def test_marker_of_an_evicted_file_is_not_delivered(fleet: LocalFleet) -> None:
    source, directory = start_watch(fleet, "marker", priority="bulk", evictable=True)
    source.stop()
    source.settings["spool_bytes"] = 10_000_000
    source.start()
    (directory / "scene.tif").write_bytes(bytes(8_000_000))
    (directory / "scene.tif.done").write_text("finished")
    wait_for_names(source, 2)
    send_file(fleet, "alert", 2_000_000)
    fleet.start_nodes()
    wait_until(lambda: set(get_states(source).values()) <= {"acknowledged", "evicted"})
    assert not list(fleet.store_directory.glob(f"{TENANT}/*/scene.tif.done"))


def test_sidecar_overrides_each_term_of_its_watch(fleet: LocalFleet) -> None:
    source, directory = start_watch(fleet, sidecar=".json", evictable=True, expire="1h")
    sidecars = {"kept": {"evictable": False}, "long": {"expire": "2d"}, "default": {}}
    sidecars |= {"unitless": {"expire": 48}, "text": {"evictable": "false"}}
    for name, sidecar in sidecars.items():
        write_and_rename(directory / f"{name}.json", json.dumps(sidecar).encode())
        write_and_rename(directory / name, b"x")
    wait_for_names(source, 3)
    reasons = wait_for_entries(source, "waiting", ["unitless", "text"])
    assert "with the unit" in reasons["unitless"] and "a boolean named evictable" in reasons["text"]
    terms = {transfer["name"]: (transfer["is_evictable"], transfer["expire"]) for transfer in list_transfers(source)}
    assert terms == {"kept": (False, "1h"), "long": (True, "2d"), "default": (True, "1h")}


def test_fleet_send_sets_the_terms(fleet: LocalFleet) -> None:
    source = add_source(fleet)
    path = fleet.directory / "archive/scene.tif"
    path.parent.mkdir()
    path.write_text("scene")
    source.settings |= {"transmit_start": 4e9, "operations": {"send_directories": [str(path.parent)]}}
    fleet.start_nodes()
    operator = Operator(fleet)
    assert "unit" in operator.run_command("send", "source", path, "-t", TENANT, "--expire", "48", exit_code=2).stderr
    operator.run_command("send", "source", path, "-t", TENANT, "--evictable", "--expire", "48h")
    (transfer,) = list_transfers(source)
    assert (transfer["is_evictable"], transfer["expire"]) == (True, "2d")


def test_published_reserve_keeps_space_for_its_tenant(fleet: LocalFleet) -> None:
    source = add_source(fleet)
    fleet.start_nodes()
    environment = Operator(fleet).environment
    run_crossflow("policy", "set", "defence", "--spool-reserve", "4MB", env=environment)
    run_crossflow("policy", "set", "defence", "--spool-reserve", "-1", env=environment, exit_code=2)
    wait_until(lambda: "defence" in source.get_report()["tenants"])
    fleet.nodes["station"].stop()
    assert "4000000 bytes are reserved" in send_file(fleet, "large", 5_400_001, exit_code=3).stderr
    send_file(fleet, "largest", 5_400_000)
    source.run_client("send", "--tenant", "defence", "-", input="x" * 4_000_000)


@pytest.mark.skipif(not LAST_RELEASE_BINARY.exists(), reason="needs scripts/build-released.sh")
def test_rollback_delivers_marked_files_and_cancels_evicted_ones(fleet: LocalFleet) -> None:
    source = add_source(fleet)
    source.start()
    for file_id in "old", "new":
        send_file(fleet, file_id, 4_000_000, *EVICTABLE, "--expire", "1h")
    send_file(fleet, "alert", 2_000_000)
    source.stop()
    source.binary = LAST_RELEASE_BINARY
    fleet.start_nodes()
    wait_until(lambda: get_states(source) == {"old": "cancelled", "new": "acknowledged", "alert": "acknowledged"})
    assert source.get_faults() == {}
    assert "spool_reserve_bytes" in run_crossflow("policy", "show", "--socket", source.socket_path).stdout


def test_status_prints_what_its_help_says_and_a_cancellation_sends_nothing(fleet: LocalFleet) -> None:
    source = fleet.add_node("source", "satellite")
    source.start()
    for file_id in "cancelled", "queued":
        send_file(fleet, file_id, 10_000_000)
    assert json.loads(source.run_client("cancel", "--json", f"{TENANT}/cancelled").stdout)["sent_bytes"] == 0
    assert "one JSON object with the node and its transfers" in " ".join(run_crossflow("status", "-h").stdout.split())
    listing = json.loads(source.run_client("status", "--state", "queued", "--json").stdout)
    assert [transfer["file_id"] for transfer in listing["transfers"]] == ["queued"]
