"""Real nodes in network namespaces, joined by veth pairs and a router with a kernel shaper. Nothing is emulated."""

import os
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass

import pytest

from local_fleet import BINARY, LocalFleet, Node, wait_until


@dataclass
class Namespace:
    process_id: int

    @property
    def command_prefix(self) -> list[str]:
        return ["nsenter", f"--target={self.process_id}", "--user", "--net", "--preserve-credentials"]

    def run_script(self, script: str) -> str:
        environment = os.environ | {"PATH": os.environ["PATH"] + ":/usr/sbin"}
        return subprocess.check_output([*self.command_prefix, "sh", "-ec", script], text=True, env=environment)

    def start_node(self, node: Node) -> None:
        command = [*self.command_prefix, BINARY, "node", "--config", node.write_configuration()]
        with node.log_path.open("ab") as log:
            node.process = subprocess.Popen(command, stderr=log)
        wait_until(node.is_ready)


@contextmanager
def create_namespace(unshare_command: list[str]) -> Iterator[Namespace]:
    command = [*unshare_command, "--net", "sh", "-c", "echo ready; exec cat"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        if not holder.stdout.readline():
            pytest.skip("this kernel or account does not allow user and network namespaces")
        yield Namespace(holder.pid)


@pytest.fixture
def network() -> Iterator[tuple[Namespace, Namespace, Namespace]]:
    """Yields space (10.0.1.2, and the secondary address 10.0.1.3), the router, and the site (10.0.2.2)."""
    with ExitStack() as stack:
        router = stack.enter_context(create_namespace(["unshare", "--map-root-user"]))
        space, site = (stack.enter_context(create_namespace([*router.command_prefix, "unshare"])) for _ in range(2))
        for index, host in enumerate([space, site], start=1):
            router.run_script(f"""ip link add veth{index} type veth peer name eth0 netns {host.process_id}
                                  ip address add 10.0.{index}.1/24 dev veth{index}; ip link set veth{index} up""")
            host.run_script(f"""ip address add 10.0.{index}.2/24 dev eth0; ip link set eth0 up; ip link set lo up
                                ip route add default via 10.0.{index}.1""")
        space.run_script("ip address add 10.0.1.3/24 dev eth0")
        router.run_script("echo 1 > /proc/sys/net/ipv4/ip_forward")
        yield space, router, site


def make_ports(*peers: str) -> list[dict[str, object]]:
    return [{"peer": peer, "rate_mbps": 100} for peer in peers]


def start_chain(fleet: LocalFleet, space: Namespace, site: Namespace, listen_host: str) -> Node:
    source = fleet.add_node("source", "satellite", listen=f"{listen_host}:7000", ports=make_ports("10.0.2.2:7000"))
    station = fleet.add_node("station", "station", listen="10.0.2.2:7000",
                             ports=make_ports("10.0.1.3:7000", "10.0.2.2:7001"))
    site.start_node(fleet.add_node("ground", "ground", listen="10.0.2.2:7001", ports=make_ports("10.0.2.2:7000")))
    site.start_node(station)
    space.start_node(source)
    return source


def deliver_file(fleet: LocalFleet, source: Node, size: int) -> None:
    path = fleet.directory / f"scene-{size}.raw"
    path.write_bytes(os.urandom(size))
    transfer = source.send_files("--wait", path)[-1]
    assert fleet.get_release_path(transfer).read_bytes() == path.read_bytes()


@pytest.mark.parametrize("queue_ms, listen_host", [(50, "0.0.0.0"), (1, "[::]")])
def test_file_crosses_a_shaper_at_a_quarter_of_the_planned_rate(fleet, network, queue_ms, listen_host):
    space, router, site = network
    router.run_script(f"tc qdisc add dev veth2 root tbf rate 25mbit burst 3100 latency {queue_ms}ms")
    source = start_chain(fleet, space, site, listen_host)
    deliver_file(fleet, source, 8_000_000)
    assert source.get_report()["ports"][0]["capacity_bytes_per_second"] < 50e6 / 8


def test_station_avoids_the_ground_node_behind_an_mtu_black_hole(fleet, network):
    space, router, site = network
    router.run_script("tc qdisc add dev veth2 root tbf rate 100mbit burst 1400 latency 50ms")
    source = fleet.add_node("source", "satellite", listen="10.0.1.2:7000", ports=make_ports("10.0.1.2:7001"))
    station = fleet.add_node("station", "station", listen="10.0.1.2:7001",
                             ports=make_ports("10.0.1.2:7000", "10.0.1.2:7002", "10.0.2.2:7002"))
    space.start_node(fleet.add_node("near", "ground", listen="10.0.1.2:7002", ports=make_ports("10.0.1.2:7001")))
    site.start_node(fleet.add_node("far", "ground", listen="10.0.2.2:7002", ports=make_ports("10.0.1.2:7001")))
    space.start_node(station)
    space.start_node(source)
    wait_until(lambda: "port 2" in station.get_faults())
    for size in range(10_000, 10_012):
        deliver_file(fleet, source, size)


def test_mtu_black_hole_is_reported_until_the_path_is_repaired(fleet, network):
    space, router, site = network
    # This shaper silently drops every frame that exceeds its burst.
    router.run_script("tc qdisc add dev veth2 root tbf rate 100mbit burst 1400 latency 50ms")
    source = start_chain(fleet, space, site, "10.0.1.3")
    wait_until(lambda: any("1472-byte datagrams" in fault["message"] for fault in source.get_report()["faults"]))
    assert not source.get_report()["ports"][0]["is_usable"]
    router.run_script("tc qdisc del dev veth2 root")
    deliver_file(fleet, source, 100_000)
    assert source.get_report()["faults"] == []
