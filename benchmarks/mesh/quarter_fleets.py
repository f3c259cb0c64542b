"""Scenarios of 150 satellites that stress promise 4 as the full fleets do, for about a tenth of the CPU time."""

from collections.abc import Callable
from functools import partial
from pathlib import Path

import numpy as np
from fleet_profiles import Profile, write_csv, write_scenario
from run_figures import Row, read_rows

LinkEdit = Callable[[Row, np.random.Generator], list[Row]]

PLANE_SIZE = 15
REGION_SIZE = 3 * PLANE_SIZE
# Half as many hops poll half as often, so longer links restore the control latency of 600 satellites.
DELAY_FACTOR = 1.5
create_profile = partial(Profile, 10, PLANE_SIZE, 14, 12, drain_s=5, domain_size=2 * PLANE_SIZE)


def list_satellite_indices(link: Row) -> list[int]:
    return [int(link[column][4:]) for column in ("node_a", "node_b") if link[column].startswith("sat-")]


def keep_intervals(link: Row, intervals: list[tuple[float, float]]) -> list[Row]:
    parts = [(max(float(link["start_s"]), start), min(float(link["end_s"]), end)) for start, end in intervals]
    return [
        link | {"start_s": f"{start:.3f}", "end_s": f"{end:.3f}", "planned_end_s": "none"}
        for start, end in parts if end > start + 0.01
    ]


def is_region_exit(link: Row) -> bool:
    return sum(index < REGION_SIZE for index in list_satellite_indices(link)) == 1


def keep_link(link: Row, _: np.random.Generator) -> list[Row]:
    return [link]


def lengthen_fades(link: Row, _: np.random.Generator) -> list[Row]:
    return [link | {"burst_ms": "200"}]


def cut_off_region(link: Row, _: np.random.Generator) -> list[Row]:
    return keep_intervals(link, [(0, 40), (100, np.inf)]) if is_region_exit(link) else [link]


def throttle_region(link: Row, random: np.random.Generator) -> list[Row]:
    """The region's exits have a few percent of their planned rates, so the rest of the mesh is mostly idle."""
    return [link | {"rate_mbps": str(random.integers(15, 60))}] if is_region_exit(link) else [link]


def separate_planes(link: Row, random: np.random.Generator) -> list[Row]:
    """Neighboring planes are joined only now and then."""
    if len({index // PLANE_SIZE for index in list_satellite_indices(link)}) == 1:
        return [link]
    start_s = random.uniform(-30, 150)
    return keep_intervals(link, [(start_s, start_s + random.uniform(20, 60))]) if random.random() < 0.1 else []


QUARTER_FLEETS: dict[str, tuple[Profile, LinkEdit]] = {
    "quarter_steady": (create_profile(arrival_gbps=5), keep_link),
    "quarter_nominal": (create_profile(arrival_gbps=5, huge_file_count=2), keep_link),
    "quarter_saturated": (create_profile(onboard_file_count=500, arrival_gbps=10), keep_link),
    "quarter_narrow_mesh": (
        create_profile(crosslink_mbps=300, onboard_file_count=300, arrival_gbps=6, huge_file_count=2), keep_link
    ),
    "quarter_degraded": (create_profile(onboard_file_count=300, arrival_gbps=8, degraded_link_fraction=0.4), keep_link),
    "quarter_long_fades": (create_profile(onboard_file_count=500, arrival_gbps=10), lengthen_fades),
    "quarter_cut_off_region": (create_profile(onboard_file_count=500, arrival_gbps=10), cut_off_region),
    "quarter_throttled_region": (create_profile(onboard_file_count=100, arrival_gbps=6), throttle_region),
    "quarter_separate_planes": (create_profile(onboard_file_count=500, arrival_gbps=6), separate_planes),
}


def write_quarter_fleet(directory: Path, name: str, seed: int) -> None:
    profile, edit_link = QUARTER_FLEETS[name]
    write_scenario(directory, profile, seed)
    random = np.random.default_rng([seed, 1])
    links = [
        row | {"delay_ms": f"{DELAY_FACTOR * float(row['delay_ms']):.2f}"}
        for link in read_rows(directory / "links.csv") for row in edit_link(link, random)
    ]
    write_csv(directory / "links.csv", " ".join(links[0]), [list(link.values()) for link in links])
