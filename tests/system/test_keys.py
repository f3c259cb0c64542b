"""The key commands that need no running node."""

import subprocess
from pathlib import Path

import pytest
from local_fleet import BINARY, run_crossflow


@pytest.fixture
def key_directory(tmp_path):
    run_crossflow("keys", "init", "--keys", tmp_path / "keys")
    return tmp_path / "keys"


def read_files(directory: Path) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def test_keys_are_private_under_any_umask(tmp_path):
    run_crossflow("keys", "init", cwd=tmp_path, umask=0)
    run_crossflow("keys", "issue", "--role", "Satellite", "sat-1", cwd=tmp_path, umask=0)
    modes = {path.name: path.stat().st_mode & 0o777 for path in [tmp_path / "keys", *tmp_path.glob("keys/*.key")]}
    assert modes == {"keys": 0o700, "ca.key": 0o600, "operator.key": 0o600, "sat-1.key": 0o600}


def test_node_refuses_a_key_that_all_users_can_read(fleet):
    path = fleet.add_node("source", "satellite").write_configuration()
    (fleet.directory / "keys/source.key").chmod(0o604)
    assert "chmod 600" in run_crossflow("node", "--config", path, exit_code=2).stderr


@pytest.mark.parametrize(
    ("arguments", "exit_code", "cause"),
    [
        (["init"], 6, "never overwritten"),
        (["issue", "--role", "ground", "new", "operator"], 6, "never overwritten"),
        (["issue", "--role", "ground", "ca"], 6, "never overwritten"),
        (["issue", "--role", "ground", "new", "../outside"], 2, "ASCII letters"),
        (["issue", "--role", "ground", "new", "new"], 2, "repeated"),
        (["issue", "--role", "relay", "new"], 2, "satellite"),
        (["issue", "new"], 2, "--role"),
        (["revoke", "unknown"], 2, "0 certificates match"),
    ],
)
def test_refused_command_changes_no_file(key_directory, arguments, exit_code, cause):
    files = read_files(key_directory.parent)
    assert cause in run_crossflow("keys", *arguments, "--keys", key_directory, exit_code=exit_code).stderr
    assert read_files(key_directory.parent) == files


def test_concurrent_commands_assign_unique_ids(key_directory):
    command = [BINARY, "keys", "issue", "--keys", key_directory, "--role", "satellite"]
    processes = [subprocess.Popen(command + [f"{prefix}{index}" for index in range(10)]) for prefix in "abcd"]
    assert [process.wait() for process in processes] == [0] * 4
    rows = [line.split() for line in run_crossflow("keys", "list", "--keys", key_directory).stdout.splitlines()]
    assert [int(row[0]) for row in rows if row[1] == "satellite"] == list(range(1, 41))
