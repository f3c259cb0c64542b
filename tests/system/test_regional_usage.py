"""`usage` covers the satellites of all ground nodes that share a store."""

import json
import re
import socket
import time

import pytest
from local_fleet import TENANT, LocalFleet, link_nodes, run_crossflow, wait_until


@pytest.mark.parametrize("is_linked", [False, True])
def test_entitlements_of_two_regions_count_once(fleet: LocalFleet, is_linked: bool, request) -> None:
    def read_sampled_bytes(ground):
        match = re.search(r"tenant_entitled_bytes_total\{.*\} (.*)", ground.send_request("GET", "/metrics/fleet").text)
        return float(match[1]) if match else 0

    def read_recorded_bytes():
        output = run_crossflow("usage", "--json", "--store", fleet.store_directory, "--tenant", TENANT).stdout
        return json.loads(output)["entitled_bytes"] or 0

    roles = "satellite", "station", "ground"
    regions = [[fleet.add_node(f"{role}-{index}", role) for role in roles] for index in range(2)]
    for satellite, station, ground in regions:
        link_nodes(satellite, station, 8)
        link_nodes(station, ground, 100)
    if not is_linked:
        request.addfinalizer((silent_socket := socket.socket(type=socket.SOCK_DGRAM)).close)
        silent_socket.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{silent_socket.getsockname()[1]}"
        ground.settings["backhaul"] = {"seeds": [], "rate_mbps": 100, "advertise": address}
    combine_samples = max if is_linked else sum  # A linked node samples both regions.
    fleet.start_nodes()
    for satellite, _, _ in regions:
        satellite.send_files("--wait", "-", input="x")
        satellite.send_files("-", input="x" * 50_000_000)
    wait_until(lambda: all(read_sampled_bytes(ground) > 4_000_000 for _, _, ground in regions))
    for satellite, _, _ in regions:
        satellite.stop()
    time.sleep(6)  # The last reports expire, so the sums stop growing.
    expected_bytes = 0.9 * combine_samples(read_sampled_bytes(ground) for _, _, ground in regions)
    wait_until(lambda: read_recorded_bytes() > expected_bytes, timeout_s=12)  # A node writes every 10 s.
    recorded_bytes = read_recorded_bytes()  # First, because the sampled sums can only grow.
    assert recorded_bytes < 1.1 * combine_samples(read_sampled_bytes(ground) for _, _, ground in regions)
