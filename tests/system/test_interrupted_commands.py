"""Commands that a crash, a bad file or a blocked thread interrupts."""

import fcntl
import signal
import subprocess
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest

from fleet_operator import Operator, configure_commanded_fleet, start_commanded_fleet
from local_fleet import TENANT, LocalFleet, Node, link_nodes, run_crossflow, wait_until
from unix_users import needs_mounts
from watching import list_transfers

ORDER = f"{TENANT}/order"


@contextmanager
def inject_fault(node: Node, path: Path, calls: str, action: str) -> Iterator[Path]:
    """Applies strace's `action` to the node's `calls` on `path`. Yields the path of the trace."""
    assert node.process
    trace_path = node.log_path.with_suffix(".trace")
    options = ["-f", "-p", str(node.process.pid), "-P", str(path), "-e", f"trace={calls}"]
    with trace_path.open("w") as trace:
        tracer = subprocess.Popen(["strace", *options, "-e", f"inject={calls}:{action}"], stderr=trace)
    try:
        wait_until(lambda: "attached" in trace_path.read_text())
        yield trace_path
    finally:
        tracer.kill()
        tracer.wait()


@contextmanager
def block_watched_read(node: Node, path: Path) -> Iterator[None]:
    with inject_fault(node, path, "read,pread64,preadv,copy_file_range", "delay_enter=600s") as trace_path:
        unwatched_path = node.log_path.with_name(path.name)
        unwatched_path.write_text("contents")
        unwatched_path.rename(path)
        wait_until(lambda: "(" in trace_path.read_text())
        yield


def get_states(source: Node) -> list[str]:
    return [transfer["state"] for transfer in list_transfers(source)]


def test_pause_runs_after_a_crash_before_its_effect(fleet: LocalFleet) -> None:
    operator = start_commanded_fleet(fleet)
    source = fleet.nodes["source"]
    source.send_files("--file-id", "order", "-", input="contents")
    with inject_fault(source, fleet.directory / "source/commands.1", "fdatasync", "error=EIO") as trace_path:
        command_id = operator.queue_command("pause", ORDER, "--node", "source")
        wait_until(lambda: "INJECTED" in trace_path.read_text())
        source.stop(signal.SIGKILL)
    source.start()
    operator.run_command("result", command_id)
    assert get_states(source) == ["paused"]


def test_pause_does_not_run_again_after_a_crash_before_its_record(fleet: LocalFleet) -> None:
    operator = start_commanded_fleet(fleet)
    source = fleet.nodes["source"]
    source.send_files("--file-id", "order", "-", input="contents")
    with inject_fault(source, fleet.directory / "source/commands.1", "pwrite64", "delay_enter=8s"):
        command_id = operator.queue_command("pause", ORDER, "--node", "source")
        wait_until(lambda: get_states(source) == ["paused"])
        fleet.nodes["relay-0"].stop(signal.SIGKILL)
        assert source.process
        source.process.kill()
    source.stop()
    source.start()
    wait_until(lambda: source.send_request("POST", f"/v1/transfers/{ORDER}/resume").status == 200)
    fleet.start_nodes()
    wait_until(lambda: operator.get_command(command_id)["finished_time"])
    assert get_states(source) == ["queued"]


def test_directory_with_a_bad_entry_starts_no_product(fleet: LocalFleet) -> None:
    operator = start_commanded_fleet(fleet)
    directory = fleet.directory / "archive"
    (directory / "a").write_text("a")
    (directory / "b").symlink_to("absent")
    operator.run_command("send", "source", directory, "--tenant", TENANT, exit_code=2)
    assert not list_transfers(fleet.nodes["source"])


def start_incomplete_product(fleet: LocalFleet, operator: Operator) -> tuple[str | Path, ...]:
    """Sends the files b, c and d, of which the spool refuses c once. Returns the command's arguments."""
    source, directory = fleet.nodes["source"], fleet.directory / "archive"
    for name, size in ("b", 1), ("c", 6_000_000), ("d", 1):
        (directory / name).write_bytes(bytes(size))
    arguments = "send", "source", directory, "--tenant", TENANT, "--file-id", "orbit"
    source.stop()
    command_id = operator.queue_command(*arguments)
    source.start()
    wait_until(lambda: operator.get_command(command_id)["error"])
    assert sorted(transfer["name"] for transfer in list_transfers(source)) == ["b", "d"]
    (directory / "c").write_text("smaller")
    return arguments


def test_repeated_send_completes_its_product_without_later_files(fleet: LocalFleet) -> None:
    configure_commanded_fleet(fleet)
    source, directory = fleet.nodes["source"], fleet.directory / "archive"
    source.settings["spool_bytes"] = 5_000_000
    operator = start_commanded_fleet(fleet)
    arguments = start_incomplete_product(fleet, operator)
    operator.run_command("logs", "source")  # The next file gets a later timestamp.
    (directory / "a").write_text("added")
    assert "omits 1" in operator.run_command(*arguments, exit_code=6).stderr
    assert sorted(transfer["name"] for transfer in list_transfers(source)) == ["b", "c", "d"]


@pytest.mark.parametrize("has_listing", [True, False])
def test_repeated_send_replaces_no_member_by_a_later_file(fleet: LocalFleet, has_listing: bool) -> None:
    configure_commanded_fleet(fleet)
    source, directory = fleet.nodes["source"], fleet.directory / "archive"
    source.settings["spool_bytes"] = 5_000_000
    operator = start_commanded_fleet(fleet)
    arguments = start_incomplete_product(fleet, operator)
    (directory / "a").write_text("added")
    operator.run_command("logs", "source")  # The next file gets a later timestamp.
    (directory / "c.new").write_text("replaced")
    (directory / "c.new").rename(directory / "c")
    if not has_listing:
        for path in fleet.directory.glob("source/product-*"):
            path.unlink()
    operator.run_command(*arguments, exit_code=6 if has_listing else 5)
    assert sorted(transfer["name"] for transfer in list_transfers(source)) == list("bcd" if has_listing else "bd")
    assert not list(fleet.directory.glob("source/product-*"))


def test_change_is_refused_while_the_read_of_a_watched_file_hangs(fleet: LocalFleet) -> None:
    configure_commanded_fleet(fleet)
    source, path = fleet.nodes["source"], fleet.directory / "outgoing/scene"
    path.parent.mkdir()
    source.settings["watch"] = [{"directory": path.parent, "tenant": TENANT, "completion": "rename"}]
    operator = start_commanded_fleet(fleet)
    with block_watched_read(source, path):
        result = operator.run_command("set", "source", "log.level=debug", "--timeout", "90", exit_code=1)
    assert "nothing has changed" in result.stderr


def test_change_succeeds_although_a_thread_blocks_the_restart(fleet: LocalFleet) -> None:
    operator = start_commanded_fleet(fleet)
    source, leased_path = fleet.nodes["source"], fleet.directory / "source/fleet/policy.1.tmp"
    leased_path.parent.mkdir(exist_ok=True)
    leased_path.touch()
    with leased_path.open() as leased_file:
        fcntl.fcntl(leased_file, fcntl.F_SETSIG, signal.SIGURG)  # This signal is ignored by default.
        fcntl.fcntl(leased_file, fcntl.F_SETLEASE, fcntl.F_RDLCK)  # Blocks the node's open() for 45 s.
        run_crossflow("policy", "set", TENANT, "--weight", "2", env=operator.environment)
        wait_until(lambda: fcntl.fcntl(leased_file, fcntl.F_GETLEASE) != fcntl.F_RDLCK)
        command_id = operator.queue_command("set", "source", "spool_bytes=7000000")
        wait_until(lambda: len(source.read_log_events("node_started")) == 2, timeout_s=35)
    operator.run_command("result", command_id)
    assert source.read_log_events("process_restarting")
    assert source.get_report()["spool"]["capacity_bytes"] == 7_000_000


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no restart can end an uninterruptible wait")
def test_change_is_rolled_back_if_a_volume_hangs_during_its_trial(fleet: LocalFleet) -> None:
    configure_commanded_fleet(fleet)
    source, path = fleet.nodes["source"], fleet.directory / "outgoing/scene"
    path.parent.mkdir()
    source.settings["watch"] = [{"directory": path.parent, "tenant": TENANT, "completion": "rename"}]
    operator = start_commanded_fleet(fleet)
    command_id = operator.queue_command("set", "source", "ports=[]", "--rollback-after", "10")
    wait_until(lambda: len(source.read_log_events("node_started")) == 2)
    with block_watched_read(source, path):
        operator.run_command("result", command_id, "--timeout", "35", exit_code=1)


@pytest.mark.parametrize("has_new_port", [False, True])
def test_reload_during_a_trial_outlasts_the_rollback(fleet: LocalFleet, has_new_port: bool) -> None:
    source = fleet.add_chain()
    fleet.start_nodes()
    operator = Operator(fleet)
    operator.wait_for_nodes("source")
    if has_new_port:  # The trial's restart opens it, and the rollback closes it.
        peer = fleet.add_node("unused", "satellite")
        source.settings["ports"].append({"rate_mbps": 10, "peer": peer.settings["listen"]})
        source.write_configuration()
    command_id = operator.queue_command("set", "source", "mtu=1200", "--rollback-after", "10")
    wait_until(lambda: len(source.read_log_events("node_started")) == 2)
    source.settings["transmit_start"] = 4e9
    assert source.reload().status == 200
    operator.run_command("result", command_id, "--timeout", "35", exit_code=1)
    source.send_files("--file-id", "order", "-", input="x")
    assert source.send_request("GET", f"/v1/transfers/{ORDER}").json["wait_reason"] == "transmit_start"


@contextmanager
def start_with_full_state_volume(fleet: LocalFleet) -> Iterator[Operator]:
    """The file source/filler takes the free space of the satellite's volume."""
    configure_commanded_fleet(fleet)
    directory = fleet.directory / "source"
    directory.mkdir(exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m,mode=700", "none", directory], check=True)
    try:
        operator = start_commanded_fleet(fleet)
        fleet.nodes["source"].send_files("-", input="x")
        subprocess.run(["cp", "/dev/zero", directory / "filler"])
        yield operator
    finally:
        subprocess.run(["umount", "--lazy", directory], check=True)


@needs_mounts
def test_key_is_rotated_on_a_full_state_volume(fleet: LocalFleet) -> None:
    with start_with_full_state_volume(fleet) as operator:
        operator.run_command("rotate-key", "source", "--timeout", "25")


@needs_mounts
@pytest.mark.xfail(strict=False, raises=AssertionError, reason="the writer takes the released reserve, in a race")
def test_key_is_rotated_beside_a_writer_that_retries(fleet: LocalFleet) -> None:
    stop_event = threading.Event()

    def append_until_stopped() -> None:
        with open(fleet.directory / "source/filler", "ab", buffering=0) as file:
            while not stop_event.wait(0.0002):
                with suppress(OSError):
                    file.write(bytes(1 << 20))

    with start_with_full_state_volume(fleet) as operator:
        writer = threading.Thread(target=append_until_stopped)
        writer.start()
        try:
            for _ in range(5):
                operator.run_command("rotate-key", "source", "--timeout", "15")
        finally:
            stop_event.set()
            writer.join()


def test_repeated_send_omits_an_older_file_of_a_moved_directory(fleet: LocalFleet) -> None:
    configure_commanded_fleet(fleet)
    source, directory = fleet.nodes["source"], fleet.directory / "archive"
    (fleet.directory / "later").mkdir()
    (fleet.directory / "later/added").write_text("added")
    source.settings["spool_bytes"] = 5_000_000
    operator = start_commanded_fleet(fleet)
    arguments = start_incomplete_product(fleet, operator)
    (fleet.directory / "later").rename(directory / "later")
    operator.run_command(*arguments, exit_code=6)
    assert sorted(transfer["name"] for transfer in list_transfers(source)) == ["b", "c", "d"]


def test_contacts_of_a_reload_outlast_a_rollback_that_closes_a_port(fleet: LocalFleet) -> None:
    source = fleet.add_chain()
    fleet.start_nodes()
    operator = Operator(fleet)
    operator.wait_for_nodes("source")
    link_nodes(source, fleet.add_node("unused", "satellite"), 10)
    source.write_configuration()
    operator.queue_command("set", "source", "mtu=1200", "--rollback-after", "10")
    wait_until(lambda: len(source.read_log_events("node_started")) == 2)
    contact = {"peer_name": "station", "start": 0, "end": 4e9, "receive_rate_mbps": 0}
    source.settings["contacts"] = [contact | {"port": port} for port in range(2)]
    assert source.reload().status == 200
    wait_until(lambda: len(source.read_log_events("node_started")) == 3, 35)
    wait_until(lambda: "station is receive-only" in source.get_faults().get("port 0", ""), 20)
