"""The files of each package, installed outside the checkout."""

import subprocess

import local_fleet
import pytest
from local_fleet import BINARY, REPOSITORY, link_nodes, run_crossflow

TESTBED_BINARY = BINARY.with_name("crossflow-testbed")


def install_component(component, prefix):
    command = ["cmake", "--install", REPOSITORY / "build/release", "--component", component, "--prefix", prefix]
    subprocess.run(command, check=True)
    return prefix / "bin/crossflow"


@pytest.fixture(scope="module")
def flight_binary(tmp_path_factory):
    return install_component("flight", tmp_path_factory.mktemp("flight"))


def test_flight_executable_delivers_a_file(fleet, flight_binary, monkeypatch):
    source = fleet.add_chain()
    fleet.nodes["station"].start()
    fleet.nodes["ground"].start()
    monkeypatch.setattr(local_fleet, "BINARY", flight_binary)
    source.start()
    path = fleet.directory / "image"
    path.write_bytes(bytes(range(256)) * 4000)
    assert fleet.get_release_path(source.send_files("--wait", path)[-1]).read_bytes() == path.read_bytes()


def test_flight_executable_refuses_ground_roles_and_emulation(fleet, flight_binary, monkeypatch):
    station = fleet.add_node("station", "station")
    emulated = fleet.add_node("first", "satellite")
    link_nodes(emulated, fleet.add_node("second", "satellite"), rate_mbps=10, loss=0.1)
    baseline = fleet.add_node("baseline", "satellite", routing="ecmp")
    monkeypatch.setattr(local_fleet, "BINARY", flight_binary)
    for node, expected in (station, "role station"), (baseline, "no baselines"), (emulated, "emulation: unknown key"):
        assert expected in run_crossflow("node", "--check", "--config", node.write_configuration(), exit_code=2).stderr


def test_only_the_testbed_runs_baselines_and_emulation(fleet, monkeypatch):
    emulated = fleet.add_node("first", "satellite")
    link_nodes(emulated, fleet.add_node("second", "satellite"), rate_mbps=10, loss=0.1)
    baseline = fleet.add_node("baseline", "satellite", routing="ecmp")
    for node, expected in (baseline, "no baselines"), (emulated, "emulation: unknown key"):
        assert expected in run_crossflow("node", "--check", "--config", node.write_configuration(), exit_code=2).stderr
    monkeypatch.setattr(local_fleet, "BINARY", TESTBED_BINARY)
    for node in baseline, emulated:
        assert "is valid" in run_crossflow("node", "--check", "--config", node.configuration_path).stdout


def test_testbed_commands_need_their_package(tmp_path, monkeypatch):
    monkeypatch.setattr(local_fleet, "BINARY", install_component("full", tmp_path))
    arguments = "simulate", tmp_path / "share/doc/crossflow/scenarios/minimal", "--output", tmp_path / "run"
    assert "needs the package crossflow-testbed" in run_crossflow(*arguments, exit_code=2).stderr
    install_component("testbed", tmp_path)
    run_crossflow(*arguments)
    assert (tmp_path / "run/summary.json").exists()


def test_help_lists_each_command_of_the_testbed():
    full_commands, testbed_commands = (
        {" ".join(line.split()) for line in subprocess.check_output([path, "--help"], text=True).splitlines()
         if line.startswith("  ")} for path in (BINARY, TESTBED_BINARY))
    assert any(line.startswith("simulate ") for line in testbed_commands) and testbed_commands <= full_commands


@pytest.mark.parametrize("class_name", ["S3Client", "CertificateAuthority", "GroundNode", "SimulatedDisk", "LinkModel"])
def test_executables_have_only_their_own_code(flight_binary, class_name):
    symbol_prefix = f"9crossflow{len(class_name)}{class_name}".encode()
    is_ground_class = class_name not in ("SimulatedDisk", "LinkModel")
    has_class = [symbol_prefix in path.read_bytes() for path in (TESTBED_BINARY, BINARY, flight_binary)]
    assert has_class == [True, is_ground_class, False]


def test_only_the_full_executable_links_libcurl(flight_binary):
    assert ["libcurl" in subprocess.check_output(["ldd", path], text=True) for path in (BINARY, flight_binary)] == [
        True, False]
