"""The files of the flight package, installed outside the checkout."""

import subprocess

import local_fleet
import pytest
from local_fleet import BINARY, REPOSITORY, link_nodes, run_crossflow


@pytest.fixture(scope="module")
def flight_binary(tmp_path_factory):
    prefix = tmp_path_factory.mktemp("flight")
    command = ["cmake", "--install", REPOSITORY / "build/release", "--component", "flight", "--prefix", prefix]
    subprocess.run(command, check=True)
    return prefix / "bin/crossflow"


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


@pytest.mark.parametrize("class_name", ["S3Client", "CertificateAuthority", "GroundNode", "SimulatedDisk", "LinkModel"])
def test_only_the_full_executable_has_ground_and_testbed_code(flight_binary, class_name):
    symbol_prefix = f"9crossflow{len(class_name)}{class_name}".encode()
    assert [symbol_prefix in path.read_bytes() for path in (BINARY, flight_binary)] == [True, False]


def test_only_the_full_executable_links_libcurl(flight_binary):
    assert ["libcurl" in subprocess.check_output(["ldd", path], text=True) for path in (BINARY, flight_binary)] == [
        True, False]
