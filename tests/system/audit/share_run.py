"""Measures each backlogged tenant's released bytes behind one bottleneck, where the shares have a closed form."""

import os
import signal
import time
from functools import partial

from audit.client import Client, File
from audit.history import History, select_events
from audit.tenant import Tenant
from audit.threads import make_loop, run_loops
from local_fleet import LocalFleet, link_nodes

MIN_SHARE_RATIO = 0.8
WINDOW_S = 60
WARMUP_S = 5
DOWNLINK_MBPS = 16
LOSS = 0.05
WEIGHTS = {"large": 1, "small": 3, "reserved": 1}
MIN_RATES_MBPS = {"large": 0, "small": 0, "reserved": 4}
# Satellite, tenant and file size. A second satellite must not raise a tenant's share.
FLOWS = [("source-0", "large", 1_000_000), ("source-1", "large", 1_000_000), ("source-0", "small", 100_000),
         ("source-1", "reserved", 500_000)]


def compute_share_ratios(released_bytes: dict[str, int]) -> dict[str, float]:
    """Returns each tenant's rate over its share. Packet headers and the outages count against the product."""
    level_mbps = (DOWNLINK_MBPS * (1 - LOSS) - sum(MIN_RATES_MBPS.values())) / sum(WEIGHTS.values())
    return {
        tenant: released_bytes[tenant] * 8e-6 / WINDOW_S / (MIN_RATES_MBPS[tenant] + weight * level_mbps)
        for tenant, weight in WEIGHTS.items()
    }


def configure_fleet(fleet: LocalFleet) -> None:
    tenants = [{"name": name, "weight": WEIGHTS[name], "min_rate_mbps": MIN_RATES_MBPS[name]} for name in WEIGHTS]
    add_node = partial(fleet.add_node, tenants=tenants, poll_interval_ms=4, express_file_bytes=200_000)
    sources = [add_node(f"source-{index}", "satellite") for index in range(2)]
    gateway, station = add_node("gateway", "satellite"), add_node("station", "station")
    link_nodes(gateway, station, DOWNLINK_MBPS, loss=LOSS, delay_ms=5)
    for index in range(2):
        relay = add_node(f"relay-{index}", "satellite")
        for neighbor in *sources, gateway:
            link_nodes(relay, neighbor, 2 * DOWNLINK_MBPS, loss=LOSS, delay_ms=5)
        link_nodes(station, add_node(f"ground-{index}", "ground"), 2 * DOWNLINK_MBPS, delay_ms=5)


def maintain_backlog(client: Client, tenant: str, size: int) -> None:
    unsent_bytes = sum(flow["unsent_bytes"] for flow in client.node.get_report()["flows"] if flow["tenant"] == tenant)
    for _ in range((10_000_000 - unsent_bytes) // size):
        file_id = os.urandom(8).hex()
        assert client.submit_by_http(File(tenant, file_id, file_id, os.urandom(size))) == "accepted"


def run_window(fleet: LocalFleet) -> None:
    """A relay and a ground node are down for part of the window, but a path remains."""
    for name in "relay-0", "ground-0":
        time.sleep(WINDOW_S / 6)
        fleet.nodes[name].stop(signal.SIGKILL)
        time.sleep(WINDOW_S / 6)
        fleet.nodes[name].start()
    time.sleep(WINDOW_S / 3)


def measure_share_ratios(fleet: LocalFleet) -> dict[str, float]:
    """`fleet` must have no nodes."""
    configure_fleet(fleet)
    fleet.start_nodes()
    history: History = []
    consumer = Tenant([fleet.store_directory], history)
    loops = [make_loop(consumer.take_releases, 0.05)]
    for name, tenant, size in FLOWS:
        client = Client(name, fleet.nodes[name], consumer, history)
        loops.append(make_loop(partial(maintain_backlog, client, tenant, size), 0.5))
    with run_loops(loops):
        time.sleep(WARMUP_S)
        start = time.monotonic()
        run_window(fleet)
    released_bytes = dict.fromkeys(WEIGHTS, 0)
    for release in select_events(history, "release"):
        if start <= release.end < start + WINDOW_S:
            released_bytes[release.key.split("/")[0]] += release.size
    return compute_share_ratios(released_bytes)
