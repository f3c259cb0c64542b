"""A tenant's user reaches only that tenant's transfers."""

import json
import shutil
import subprocess
from pathlib import Path

import pytest

from local_fleet import BINARY, TENANT, TIMEOUT_S, LocalFleet, Node
from unix_users import PRODUCER_ID, SERVICE_ID, get_user_prefix, needs_mounts, needs_other_users, use_service_account

OWN_TENANT = "Wetter & Meer"  # Not a valid group name.
REQUEST_SCRIPT = """
import socket, sys
connection = socket.socket(socket.AF_UNIX)
connection.connect(sys.argv[1])
connection.sendall(f"{sys.argv[2]} HTTP/1.0\\r\\nContent-Length: 0\\r\\n\\r\\n".encode())
print(connection.makefile().read())
"""


class Host:
    """Runs programs with a private copy of the user database, which has the user `analyst`."""

    def __init__(self, fleet: LocalFleet, source: Node) -> None:
        directory = fleet.directory / "etc"
        directory.mkdir(0o755)
        for name in "ld.so.cache", "login.defs":
            shutil.copy(Path("/etc", name), directory)
        (directory / "passwd").write_text(f"root:x:0:0::/:/bin/sh\nanalyst:x:{PRODUCER_ID}:{PRODUCER_ID}::/:/bin/sh\n")
        (directory / "group").write_text("root:x:0:\n")
        self.prefix = ["unshare", "--mount", "sh", "-ec", 'mount --bind "$0" /etc; exec "$@"', str(directory)]
        self.source = source

    def run(self, *command: str | Path, exit_code: int = 0) -> str:
        environment = {"CROSSFLOW_SOCKET": str(self.source.socket_path), "PATH": "/usr/sbin:/usr/bin"}
        result = subprocess.run(
            [*self.prefix, *command], env=environment, input="data", capture_output=True, text=True, timeout=TIMEOUT_S
        )
        assert result.returncode == exit_code, result.stderr
        return result.stdout + result.stderr

    def run_as_analyst(self, *arguments: str, exit_code: int = 0) -> str:
        return self.run(*get_user_prefix(PRODUCER_ID), BINARY, *arguments, exit_code=exit_code)

    def send_analyst_request(self, request: str) -> str:
        command = ["/usr/bin/python3", "-I", "-S", "-c", REQUEST_SCRIPT, str(self.source.socket_path), request]
        return self.run(*get_user_prefix(PRODUCER_ID), *command)


@pytest.fixture
def host(fleet: LocalFleet) -> Host:
    source = fleet.add_chain()
    source.socket_path = fleet.directory / "api.sock"
    source.settings["api"] = {"socket": source.socket_path}
    source.settings["tenants"] += [{"name": OWN_TENANT}, {"name": "Agriculture"}]
    (fleet.directory / "source").mkdir(0o755)  # As a mount point usually is.
    use_service_account(fleet)
    created = Host(fleet, source)
    source.command_prefix = created.prefix + source.command_prefix
    return created


@needs_mounts
@needs_other_users
def test_granted_user_reaches_only_its_tenant(fleet: LocalFleet, host: Host) -> None:
    source = host.source
    source.start()
    for tenant in TENANT, "Agriculture":
        source.run_client("send", "--tenant", tenant, "--file-id", "secret", "-", input="x" * 200_000)
    assert "acts for no tenant" in host.run_as_analyst("status", exit_code=1)
    for _ in range(2):
        host.run(BINARY, "tenant", "grant", OWN_TENANT, "analyst")
    host.run_as_analyst("send", "--tenant", OWN_TENANT, "--file-id", "forecast", "--assume-finished", "-")
    host.run_as_analyst("priority", "urgent", "forecast")
    host.run_as_analyst("cancel", "secret", exit_code=5)
    host.run_as_analyst("status", "secret", exit_code=5)
    for request in [
        *(f"{method} /v1/transfers?tenant={TENANT}" for method in ("GET", "POST")),
        *(f"GET /v1/transfers/{TENANT}/{path}" for path in ("secret", "secret/content", "absent")),
        *(f"POST /v1/transfers/{TENANT}/secret/{action}" for action in ("cancel", "pause", "resume", "priority")),
        *("POST /v1/reload", "GET /metrics", "GET /v1/fleet", "POST /v1/fleet/plan-chunks"),
    ]:
        assert host.send_analyst_request(request).startswith("HTTP/1.1 403"), request
    assert "denied" in host.run(*get_user_prefix(PRODUCER_ID), "ls", fleet.directory / "source/spool", exit_code=2)

    fleet.start_nodes()
    source.run_client("status", "--wait", f"{TENANT}/secret", "Agriculture/secret", "forecast")
    for output in host.run_as_analyst("status", "--json"), host.send_analyst_request("GET /v1/events"):
        assert "forecast" in output and not any(text in output for text in ("secret", TENANT, "Agriculture"))
    host.run(BINARY, "tenant", "revoke", OWN_TENANT, "analyst")
    host.run_as_analyst("status", exit_code=1)


@needs_mounts
@needs_other_users
@pytest.mark.parametrize("allows_group", [False, True])
def test_group_of_the_node_operates_it_only_if_configured(host: Host, allows_group: bool) -> None:
    host.source.settings["api"]["allow_group"] = allows_group
    host.source.start()
    host.run(*get_user_prefix(PRODUCER_ID, SERVICE_ID), BINARY, "status", exit_code=0 if allows_group else 1)
    assert "does not exist" in host.run(BINARY, "tenant", "grant", TENANT, "absent", exit_code=2)


def test_change_needs_the_tenant_on_a_node_with_several(fleet: LocalFleet) -> None:
    source = fleet.add_node("source", "satellite", tenants=[{"name": TENANT}, {"name": "weather"}])
    source.start()
    source.send_files("--file-id", "scene", "-", input="contents")
    for command in "cancel", "pause":
        assert "TENANT/scene" in source.run_client(command, "scene", exit_code=2).stderr
    assert json.loads(source.run_client("status", "--json", "scene").stdout)["state"] == "queued"
