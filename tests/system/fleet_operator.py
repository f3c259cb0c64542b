"""An operator who touches only a ground node, for the tests of telemetry and commands."""

import json
import subprocess
from pathlib import Path
from typing import Any

from local_fleet import LocalFleet, run_crossflow, wait_until


class Operator:
    def __init__(self, fleet: LocalFleet, ground_name: str = "ground") -> None:
        self.ground = fleet.nodes[ground_name]
        self.environment = {"CROSSFLOW_SOCKET": self.ground.socket_path, "CROSSFLOW_KEYS": fleet.directory / "keys"}

    def run_command(self, *arguments: str | Path, **options: Any) -> subprocess.CompletedProcess[str]:
        return run_crossflow("fleet", *arguments, env=self.environment, **options)

    def run_json(self, *arguments: str | Path, **options: Any) -> Any:
        return json.loads(self.run_command(*arguments, "--json", **options).stdout)

    def get_node(self, name: str) -> Any:
        """Returns an empty dictionary for a node that the ground has not heard from."""
        response = self.ground.send_request("GET", f"/v1/fleet/nodes/{name}")
        return response.json if response.status == 200 else {}

    def get_command(self, command_id: str) -> Any:
        return self.ground.send_request("GET", f"/v1/fleet/commands/{command_id}").json

    def list_transfers(self) -> Any:
        return self.ground.send_request("GET", "/v1/fleet/transfers").json

    def wait_for_nodes(self, *names: str) -> None:
        wait_until(lambda: all(map(self.get_node, names)))

    def queue_command(self, *arguments: str | Path) -> str:
        """Returns the ID of the confirmed command."""
        return str(self.run_json(*arguments, "--no-wait")["id"])


def configure_commanded_fleet(fleet: LocalFleet) -> None:
    """Adds a chain with one relay. The source accepts commands, but transmits no file."""
    source = fleet.add_chain(relay_count=1)
    for name in "archive", "source-uploads", "relay-uploads":
        (fleet.directory / name).mkdir()
    source.settings["transmit_start"] = 4e9
    source.settings["operations"] = {"send_directories": ["archive"], "upload_directory": "source-uploads"}
    fleet.nodes["relay-0"].settings["operations"] = {"upload_directory": "relay-uploads"}
    fleet.nodes["station"].settings["ports"][0]["rate_mbps"] = 8


def start_commanded_fleet(fleet: LocalFleet) -> Operator:
    if not fleet.nodes:
        configure_commanded_fleet(fleet)
    fleet.start_nodes()
    operator = Operator(fleet)
    operator.wait_for_nodes("source", "relay-0")
    return operator
