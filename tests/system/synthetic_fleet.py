"""The API responses of a ground node whose fleet is too large to run in a test."""

import random
from typing import Any

from browser import MARKUP

SPOOL_BYTES = 512_000_000_000
DOWNLINK_RATE = 125_000_000
SATELLITES_PER_STATION = 37


def make_node(name: str, node_id: int, role: str, used_fraction: float = 0) -> dict[str, Any]:
    return {
        "name": name, "id": node_id, "role": role, "version": "0.2.0", "domain": None, "age_s": 1.25, "is_stale": False,
        "uptime_s": 86400, "hop_distance": 3, "spool_capacity_bytes": SPOOL_BYTES, "seconds_until_full": None,
        "spool_used_bytes": int(used_fraction * SPOOL_BYTES), "open_transfers": int(100 * used_fraction),
        "port_count": 5, "session_count": 4, "policy_version": 1, "plan_version": 1, "revocation_count": 0,
        "journal_id": "0123456789abcdef", "faults": [], "full_quotas": [], "undeliverable_transfers": 0,
    }


def make_fleet_responses(plane_count: int, plane_size: int) -> dict[str, Any]:
    """The satellites form a torus. Number 3 has a fault, 5 is stale, 7 is nearly full, and 9 fills quickly."""
    generator, count = random.Random(1), plane_count * plane_size
    nodes = [make_node(f"sat-{index:04}", index, "satellite", 0.7 * generator.random() ** 8) for index in range(count)]
    nodes[3]["faults"] = [{"component": "watch", "message": MARKUP}]
    nodes[5] |= {"is_stale": True, "age_s": 1900}
    nodes[7]["spool_used_bytes"] = SPOOL_BYTES * 95 // 100
    nodes[9]["seconds_until_full"] = 900
    nodes.append(make_node("ground", count, "ground") | {"is_store_down": True})
    links = [
        [index, (index + step) % count, int(DOWNLINK_RATE * generator.random() ** 4), 2 * DOWNLINK_RATE]
        for index in range(count)
        for step in (1, -1, plane_size, -plane_size)
        if not nodes[index]["is_stale"]
    ]
    for index, satellite_id in enumerate(generator.sample(range(10, count), count // SATELLITES_PER_STATION)):
        rate = int(DOWNLINK_RATE * generator.uniform(0.8, 1))
        links += [[satellite_id, len(nodes), rate, DOWNLINK_RATE], [len(nodes), count, rate, 10 * DOWNLINK_RATE]]
        nodes.append(make_node(f"gs-{index:03}", len(nodes), "station"))
    tenants = [
        {
            "tenant": f"tenant-{rank:02}", "unsent_bytes": count * 10**10 // rank, "satellite_count": count // rank,
            "share_bytes_per_second": 10**8, "sent_bytes_per_second": int(10**8 * generator.uniform(0.9, 1)),
            "oldest_open_time": None,
        }
        for rank in range(1, 31)
    ]
    usage = [
        {
            "tenant": f"tenant-{rank:02}", "file_count": 10**5 // rank, "size_bytes": 96 * 10**11 // rank,
            "entitled_bytes": 10**13 // rank, "latency_p50_s": 3 / rank, "latency_p99_s": 90 / rank,
            "latency_max_s": 900 / rank,
        }
        for rank in range(1, 31)
    ]
    return {
        "/v1/node": {"name": "ground"},
        "/v1/fleet/nodes": {"nodes": nodes},
        "/v1/fleet/links": {"links": links},
        "/v1/fleet/tenants": {"tenants": tenants},
        "/v1/fleet/usage": {"tenants": usage},
        "/v1/fleet/transfers": {"transfers": [], "match_count": 0, "unlisted_count": 0},
        "/v1/fleet/commands": {"commands": []},
        "/v1/fleet/rollouts": {"rollouts": []},
    }
