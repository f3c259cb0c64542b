"""A satellite whose spool is damaged, missing or replaced."""

import os
import shutil
import signal
import subprocess
from contextlib import suppress

import pytest

from local_fleet import BINARY, REPOSITORY, TENANT, run_crossflow, wait_until
from unix_users import needs_mounts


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


def test_receipts_reach_the_index_of_a_volume_that_was_mounted_again(fleet):
    source = fleet.add_chain()
    fleet.start_nodes()
    source.send_files("--wait", "-", input="first")
    mount_point = fleet.directory / "source/spool"
    shutil.copytree(mount_point, fleet.directory / "new-mount")
    mount_point.rename(fleet.directory / "old-mount")
    (fleet.directory / "new-mount").rename(mount_point)
    source.send_files("--wait", "--file-id", "second", source.configuration_path)
    source.stop()
    source.start()
    assert source.send_request("GET", f"/v1/transfers/{TENANT}/second").json.get("state") == "acknowledged"


@needs_mounts
def test_running_node_reports_a_spool_that_fails_writes(fleet):
    source = fleet.add_chain()
    source.command_prefix = ["unshare", "--mount"]
    source.start()
    directory = fleet.directory / "source/spool/content"
    mount_command = ["mount", "-o", "bind,ro", directory, directory]
    subprocess.run(["nsenter", "--mount", f"--target={source.process.pid}", *mount_command], check=True)
    assert source.send_request("POST", f"/v1/transfers?tenant={TENANT}", b"new").status >= 500
    wait_until(lambda: list_spool_faults(source), timeout_s=60)


def test_moved_file_that_the_spool_cannot_confirm_has_a_status_at_once(fleet):
    source = fleet.add_chain()
    index_path = fleet.directory / "source/spool/index"
    source.command_prefix = ["strace", "-D", "-f", "-o", "/dev/null", "-P", index_path]
    source.command_prefix += ["-e", "trace=fdatasync", "-e", "inject=fdatasync:error=EIO"]
    source.start()
    # The spool's periodic check also finds such a file, but cannot run after each of these.
    for file_id in "first", "second", "third":
        path = fleet.directory / file_id
        path.write_bytes(os.urandom(2 << 20))
        command = [BINARY, "send", "--socket", source.socket_path, "--tenant", TENANT, "--move"]
        subprocess.run([*command, "--file-id", file_id, path], capture_output=True, check=False)
        assert not path.exists()
        assert source.send_request("GET", f"/v1/transfers/{TENANT}/{file_id}").json.get("state") == "queued"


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


def test_operator_adopts_a_spool_that_was_replaced_while_it_was_open(fleet):
    source = fleet.add_chain()
    fleet.start_nodes()
    source.send_files("--wait", source.configuration_path)
    (fleet.directory / "source/spool").rename(fleet.directory / "old-volume")
    run_crossflow("spool", "adopt", "--config", source.configuration_path)
    wait_until((fleet.directory / "source/spool/lock").exists)
    source.send_files("--wait", "--retry", source.configuration_path)
    assert list_spool_faults(source) == []


def test_adoption_applies_only_to_the_volume_that_was_mounted(fleet):
    source = fleet.add_chain()
    source.start()
    source.stop()
    run_crossflow("spool", "adopt", "--config", source.configuration_path)
    (fleet.directory / "source/spool").rename(fleet.directory / "volume")
    (fleet.directory / "source/spool").mkdir()
    source.start()
    assert "holds no spool" in list_spool_faults(source)[0]


def test_ground_tells_delivered_from_lost_files_after_an_old_index_is_restored(fleet):
    source = fleet.add_chain()
    source.start()
    for file_id in "delivered", "lost":
        source.send_files("--file-id", file_id, "-", input=file_id)
    source.run_client("pause", "lost")
    index_path = fleet.directory / "source/spool/index"
    old_index = index_path.read_bytes()
    fleet.start_nodes()
    source.run_client("status", "--wait", "delivered")
    source.stop()
    index_path.write_bytes(old_index)
    for path in (fleet.directory / "source/spool/content").iterdir():
        path.unlink()

    source.start()
    wait_until(lambda: source.send_request("GET", f"/v1/transfers/{TENANT}/delivered").json["state"] == "acknowledged")
    assert source.send_request("GET", f"/v1/transfers/{TENANT}/lost").json["state"] == "failed"


def test_node_reports_a_state_directory_that_was_moved_away(fleet):
    source = fleet.add_chain()
    source.start()
    source.stop()
    (fleet.directory / "source").rename(fleet.directory / "old-state")
    source.start()
    wait_until(lambda: "had other state" in source.get_faults().get("state_directory", ""))


def test_node_reports_a_spool_that_was_removed_with_its_id_file(fleet):
    source = fleet.add_chain()
    source.start()
    source.stop()
    shutil.rmtree(fleet.directory / "source/spool")
    (fleet.directory / "source/spool.id").unlink()
    source.start()
    wait_until(lambda: "had other state" in source.get_faults().get("state_directory", ""))


@pytest.mark.parametrize("commit", ["1357db8", "eda05ab", "a541ae8"])
def test_upgraded_and_downgraded_satellite_recognizes_its_state(fleet, commit):
    source = fleet.add_chain()
    first_binary, last_binary = (REPOSITORY / "build/released" / name / "crossflow" for name in (commit, "a541ae8"))
    if not first_binary.exists() or not last_binary.exists():
        pytest.skip("the release is not built; run scripts/build-released.sh")
    for binary in first_binary, BINARY, last_binary, BINARY:
        source.binary = binary
        source.start()
        assert source.get_faults() == {}
        source.stop()


def test_empty_mount_point_of_the_state_directory_accepts_no_file_until_it_is_adopted(fleet):
    source = fleet.add_chain()
    source.start()
    source.stop()
    (fleet.directory / "source").rename(fleet.directory / "volume")
    (fleet.directory / "source").mkdir()
    source.start()
    assert source.send_request("POST", f"/v1/transfers?tenant={TENANT}", b"new").status == 503
    assert "mount its volume" in source.get_faults()["state_directory"]
    run_crossflow("spool", "adopt", "--config", source.configuration_path)
    source.send_files("--retry", source.configuration_path)
    assert source.get_faults() == {}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The node loads returned state by restarting itself.")
def test_returning_state_directory_interrupts_no_other_component(fleet):
    source = fleet.add_chain()
    source.socket_path = fleet.directory / "api.sock"
    source.settings["api"] = {"socket": source.socket_path}
    source.start()
    source.stop()
    (fleet.directory / "source").rename(fleet.directory / "volume")
    (fleet.directory / "source").mkdir()
    source.start()
    with source.connect() as connection:
        # An unfinished request keeps the connection from becoming idle.
        connection.sendall(b"GET /v1/node HTTP/1.1\r\n")
        (fleet.directory / "source").rename(fleet.directory / "mount-point")
        (fleet.directory / "volume").rename(fleet.directory / "source")
        source.send_files("--retry", source.configuration_path)
        response = b""
        with suppress(ConnectionError):
            connection.sendall(b"Host: node\r\n\r\n")
            response = connection.recv(12)
    assert response == b"HTTP/1.1 200"


@needs_mounts
def test_node_learns_its_mount_point_and_accepts_no_file_on_another_volume(fleet):
    source = fleet.add_chain()
    source.start()
    source.stop()
    script = 'mount -t tmpfs volume "$0"; mkdir "$0/spool"; exec "$@"'
    source.command_prefix = ["unshare", "--mount", "sh", "-ec", script, str(fleet.directory / "source")]
    source.socket_path = fleet.directory / "api.sock"
    source.settings["api"] = {"socket": source.socket_path}
    # Each start mounts a new volume. The first covers the state, and the second replaces the adopted volume.
    for _ in range(2):
        source.start()
        assert source.send_request("POST", f"/v1/transfers?tenant={TENANT}", b"new").status == 503
        assert "mount its volume" in source.get_faults()["state_directory"]
        adoption = [BINARY.resolve(), "spool", "adopt", "--config", source.configuration_path]
        subprocess.run(["nsenter", "--mount", f"--target={source.process.pid}", *adoption], check=True)
        source.send_files("--retry", source.configuration_path)
        assert source.get_faults() == {}
        source.stop()

    source.command_prefix = []
    source.start()
    assert "mount its volume" in source.get_faults()["state_directory"]


@needs_mounts
@pytest.mark.parametrize("first_source, second_source", [("right", "wrong"), ("right", None), (None, "wrong")])
@pytest.mark.parametrize("has_statx", [True, False])
def test_node_accepts_no_file_under_another_bind_mount_of_the_same_device(
    fleet, first_source, second_source, has_statx
):
    """Without the system call, the C library's `statx` reports no mount's root, as on Linux before 5.8."""
    source = fleet.add_chain()
    for name in "right", "wrong", "mount":
        (fleet.directory / name).mkdir()
    source.socket_path = fleet.directory / "api.sock"
    source.settings |= {"api": {"socket": source.socket_path}, "state_directory": fleet.directory / "mount/state"}
    script = 'mount --bind "$0" "$1"; shift; exec "$@"'
    for name, expected_status in (first_source, 201), (second_source, 503), (first_source, 201):
        paths = [str(fleet.directory / str(name)), str(fleet.directory / "mount")]
        source.command_prefix = ["unshare", "--mount", "sh", "-ec", script, *paths] if name else []
        if not has_statx:
            source.command_prefix += ["strace", "-D", "-f", "-qq", "-o", "/dev/null", "-e", "trace=statx",
                                      "-P", paths[1], "-e", "inject=statx:error=ENOSYS"]
        source.start()
        assert source.send_request("POST", f"/v1/transfers?tenant={TENANT}", b"new").status == expected_status
        source.stop()
