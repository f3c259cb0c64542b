"""One inventory file configures a whole fleet, and extends it while it runs."""

import signal
import tomllib
from pathlib import Path

import pytest

from fleet_operator import Operator
from local_fleet import REPOSITORY, TENANT, LocalFleet, Node, find_free_port, run_crossflow, wait_until

EXAMPLE = (REPOSITORY / "examples/inventory.toml").read_text()


class GeneratedNode(Node):
    def write_configuration(self) -> Path:
        return self.configuration_path


def generate_configurations(directory: Path, text: str, *arguments: str | Path, exit_code: int = 0) -> str:
    """Returns the command's output and errors."""
    (directory / "inventory").write_text(text)
    result = run_crossflow(
        "inventory", "generate", "inventory", "--output", ".", *arguments, cwd=directory, exit_code=exit_code
    )
    return result.stdout + result.stderr


def format_node(fleet: LocalFleet, name: str, role: str) -> str:
    fleet.issue_keys(role, name)
    fleet.nodes[name] = GeneratedNode(fleet.directory, name, {})
    text = f'[[nodes]]\nname = "{name}"\nrole = "{role}"\naddress = "127.0.2.{len(fleet.nodes)}:{find_free_port()}"\n'
    return text + (f'[[links]]\nnodes = ["sat", "{name}"]\nrate_mbps = 100\n' if name == "station" else "")


@pytest.mark.parametrize(
    "old, new, message",
    [
        ("settings.spool_bytes = 800_000_000_000", "settings.mtu = 1400", "sat-2: mtu: it must equal that of sat-1"),
        ("settings.spool_bytes = 800_000_000_000", "settings.tenants = []", "node sat-2: tenants: it must equal"),
        ("settings.spool_bytes", "settings.spool_size", "node sat-2: spool_size: unknown key"),
        ('name = "sat-2"', 'name = "sat-1"', "nodes[1].name: an earlier node"),
        ("192.0.2.2", "192.0.2.1", "nodes[1].address: an earlier node"),
        ('["sat-1", "sat-2"]', '["sat-1", "sat-3"]', "no node is named sat-3"),
        ('[[links]]\nnodes = ["sat-1", "sat-2"]\nrate_mbps = 1000', "", "node sat-2: it has neither a link"),
        ('["sat-1", "station-1"]', '["sat-1", "ground-1"]', "the backhaul needs no entry"),
        ("store.locations", "# store.locations", "node ground-1: store: a ground node needs"),
        ('2.2:7400"', '2.1:7401"\nsettings.api.socket = "/run/crossflow/sat-1.sock"', "sat-1 on the same host"),
    ],
)
def test_mistake_changes_no_file(tmp_path: Path, old: str, new: str, message: str) -> None:
    assert message in generate_configurations(tmp_path, EXAMPLE.replace(old, new), exit_code=2)
    assert [path.name for path in tmp_path.iterdir()] == ["inventory"]


def test_only_generated_files_are_replaced(fleet: LocalFleet) -> None:
    assert "keys issue --role satellite sat-1" in generate_configurations(
        fleet.directory, EXAMPLE, "--keys", "keys", exit_code=2
    )
    assert generate_configurations(fleet.directory, EXAMPLE).count("new; start") == 4
    assert "up to date" in generate_configurations(fleet.directory, EXAMPLE)
    output = generate_configurations(fleet.directory, EXAMPLE.replace("800_", "900_"))
    assert output == "./sat-2.toml: restart the node, because of spool_bytes\n"
    (fleet.directory / "ground-1.toml").write_text("manual")
    generate_configurations(fleet.directory, EXAMPLE, exit_code=6)
    assert (fleet.directory / "ground-1.toml").read_text() == "manual"
    assert "900000000000" in (fleet.directory / "sat-2.toml").read_text()


def test_new_station_and_ground_node_restart_nothing(fleet: LocalFleet) -> None:
    def apply_inventory() -> None:
        assert "restart" not in generate_configurations(fleet.directory, text, "--keys", "keys")
        for node in fleet.nodes.values():
            node.settings = tomllib.loads(node.configuration_path.read_text())
            assert not node.process or node.send_request("POST", "/v1/reload").status == 200
        fleet.start_nodes()

    fleet.store_directory.mkdir()
    terminal, antenna = (f"127.0.3.{index}:{find_free_port()}" for index in (1, 2))
    text = f"""backhaul_rate_mbps = 100
        defaults.all = {{ state_directory = "{{name}}", log.format = "json", tenants = [{{ name = "{TENANT}" }}] }}
        defaults.ground.store.locations = ["store"]
        defaults.satellite.ports = [{{ listen = "{terminal}", peer = "{antenna}", rate_mbps = 100 }}]
    """
    text += "".join(format_node(fleet, name, name.replace("sat", "satellite")) for name in ("sat", "station", "ground"))
    apply_inventory()
    fleet.nodes["sat"].send_files("--wait", "-", input="first")

    text += format_node(fleet, "ground-2", "ground") + format_node(fleet, "station-2", "station")
    text += f'settings.ports = [{{ listen = "{antenna}", peer = "{terminal}", rate_mbps = 100 }}]\n'
    apply_inventory()
    for node in fleet.nodes.values():
        port_count = len(node.settings["ports"]) + ("store" in node.settings)  # The ground nodes dial each other.
        wait_until(lambda: sum(port["is_usable"] for port in node.get_report()["ports"]) == port_count)
        assert len(node.read_log_events("node_started")) == 1
    Operator(fleet, "ground-2").wait_for_nodes(*fleet.nodes)

    # Each of these paths uses a port that a reload has added.
    for stopped_names in ("station-2", "ground"), ("station", "ground-2"):
        for name in stopped_names:
            fleet.nodes[name].process.send_signal(signal.SIGSTOP)
        [transfer] = fleet.nodes["sat"].send_files("--wait", "-", input="x" * 500_000)[-1:]
        assert fleet.get_release_path(transfer).stat().st_size == 500_000
        for name in stopped_names:
            fleet.nodes[name].process.send_signal(signal.SIGCONT)
