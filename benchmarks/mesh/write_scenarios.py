"""Writes benchmark scenarios as OUTPUT/seedN/NAME: the fleet profiles, and variants of them with other shapes."""

import argparse
import csv
import math
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from fleet_profiles import PROFILES, write_csv, write_scenario

Row = dict[str, str]


@dataclass(frozen=True)
class Variant:
    profile: str
    table: str = "links.csv"
    replace_row: Callable[[Row], list[Row]] = lambda row: [row]
    settings: str = ""


def get_node_index(name: str) -> int:
    return int(name.split("-")[1])


def resize_domain(size: int, node: Row) -> list[Row]:
    return [node | {"domain": node["domain"] and f"domain-{get_node_index(node['node']) // size:02}"}]


def merge_stations(link: Row) -> list[Row]:
    """Turns each four stations into one station with four antennas."""
    if not link["node_b"].startswith("gs-"):
        return [link]
    station, antenna = divmod(get_node_index(link["node_b"]), 4)
    return [link | {"node_b": f"gs-{station:03}", "terminal_b": str(antenna)}]


def limit_stations(station_count: int, link: Row) -> list[Row]:
    is_excess = link["node_b"].startswith("gs-") and get_node_index(link["node_b"]) >= station_count
    return [] if is_excess else [link]


def cut_off_region(satellite_count: int, start_s: float, end_s: float, link: Row) -> list[Row]:
    """Interrupts, without notice, every link that leaves the first `satellite_count` satellites."""
    ends = [link["node_a"], link["node_b"]]
    if sum(name.startswith("sat-") and get_node_index(name) < satellite_count for name in ends) != 1:
        return [link]
    parts = [
        link | {"end_s": str(min(float(link["end_s"]), start_s))},
        link | {"start_s": str(max(float(link["start_s"]), end_s)), "planned_end_s": "none"},
    ]
    return [part for part in parts if float(part["start_s"]) < float(part["end_s"])]


def limit_uplink(link: Row) -> list[Row]:
    return [link | {"reverse_rate_mbps": link["reverse_rate_mbps"] and "0.256"}]


VARIANTS = {
    "domains_of_15": Variant("saturated", "nodes.csv", partial(resize_domain, 15)),
    "domains_of_200": Variant("saturated", "nodes.csv", partial(resize_domain, 200)),
    "four_antennas": Variant("saturated", replace_row=merge_stations),
    "four_stations": Variant("nominal", replace_row=partial(limit_stations, 4)),
    "long_fades": Variant("saturated", replace_row=lambda link: [link | {"burst_ms": "200"}]),
    "cut_off_region": Variant("saturated", replace_row=partial(cut_off_region, 120, 40, 100)),
    "isolated_domain": Variant("steady", replace_row=partial(cut_off_region, 60, 1, math.inf)),
    "narrow_uplinks": Variant("small", replace_row=limit_uplink),
    "small_buffers": Variant("small", settings="relay_buffer_bytes = 33_554_432\n"),
    "steady_mtu_9000": Variant("steady", settings="mtu = 9000\n"),
}


def write_variant(directory: Path, variant: Variant, seed: int) -> None:
    write_scenario(directory, PROFILES[variant.profile], seed)
    rows = list(csv.DictReader((directory / variant.table).read_text().splitlines()))
    replaced_rows = [list(replaced.values()) for row in rows for replaced in variant.replace_row(row)]
    write_csv(directory / variant.table, " ".join(rows[0]), replaced_rows)
    with (directory / "scenario.toml").open("a") as settings:
        settings.write(variant.settings)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output", type=Path)
    parser.add_argument("seed", type=int)
    parser.add_argument("names", nargs="+", choices=[*PROFILES, *VARIANTS])
    options = parser.parse_args()
    for name in options.names:
        write_variant(options.output / f"seed{options.seed}" / name, VARIANTS.get(name, Variant(name)), options.seed)


if __name__ == "__main__":
    main()
