"""The timeouts of the `releases` commands for a file system call that hangs."""

import os
import signal
import subprocess
from pathlib import Path

import test_tenant_delivery
from clock_offset import make_clock_environment
from local_fleet import BINARY, TENANT, TIMEOUT_S, wait_until

site = test_tenant_delivery.site
# libfaketime does not shorten a wait for a condition variable, but a deadline before 1970 ends it at once.
FAST_CLOCK = make_clock_environment("@1969-01-01 00:00:00 x500") | {"FAKETIME_DONT_FAKE_MONOTONIC": "0"}
LIST_COMMAND = ["env", *(f"{name}={value}" for name, value in FAST_CLOCK.items()), BINARY, "releases", "list"]


def test_command_reports_a_store_that_hangs(tmp_path: Path) -> None:
    (tmp_path / ".crossflow").mkdir()
    os.mkfifo(tmp_path / ".crossflow/format")  # Blocks open(), as an unresponsive volume does.
    result = subprocess.run([*LIST_COMMAND, "--store", tmp_path], capture_output=True, text=True, timeout=TIMEOUT_S)
    assert result.returncode == 4 and "error: a file system call has not returned for 60 s" in result.stderr


def test_command_ends_if_a_sync_hangs(site: test_tenant_delivery.TenantFixture) -> None:
    site.send_file("scene")
    command = ["strace", "-f", "--seccomp-bpf", "-o", "/dev/null", "-e", "trace=fsync,fdatasync"]
    command += ["-e", "inject=fsync,fdatasync:delay_enter=600s"]
    command += [*LIST_COMMAND, "--store", "store", "--tenant", TENANT, "--cursor", "cursor"]
    error_path = site.directory / "errors"
    with error_path.open("w") as errors:
        process = subprocess.Popen(command, cwd=site.directory, stderr=errors, start_new_session=True)
    try:
        wait_until(lambda: "error:" in error_path.read_text())
    finally:
        os.killpg(process.pid, signal.SIGKILL)  # strace waits for the end of its delay.
        process.wait()
    assert "error: a file system call has not returned for 1800 s" in error_path.read_text()
