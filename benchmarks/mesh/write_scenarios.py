"""Writes benchmark scenarios as OUTPUT/seedN/NAME: the fleet profiles, and variants of them with other shapes."""

import argparse
import math
import zlib
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from itertools import cycle, islice
from pathlib import Path

from fleet_profiles import DOMAIN_SIZE, PROFILES, write_csv, write_scenario
from quarter_fleets import QUARTER_FLEETS, write_quarter_fleet
from run_figures import HUGE_FILE_NODE, MIXED_TENANT, Row, read_rows


@dataclass(frozen=True)
class Variant:
    profile: str
    table: str = "links.csv"
    replace_row: Callable[[Row], list[Row]] = lambda row: [row]
    settings: str = ""
    edit_directory: Callable[[Path], None] = lambda directory: None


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


def set_crosslink_rate(rate_mbps: int, link: Row) -> list[Row]:
    rates = {"rate_mbps": str(rate_mbps), "planned_rate_mbps": str(rate_mbps)}
    return [link if link["node_b"].startswith("gs-") else link | rates]


def mark_urgent(percentage: int, transfer: Row) -> list[Row]:
    """Selects among the files of up to 1 GB by a hash of the row, which the scenario's seed has made random."""
    is_selected = zlib.crc32(",".join(transfer.values()).encode()) % 100 < percentage
    return [transfer | {"priority": "urgent" if is_selected and int(transfer["size_bytes"]) <= 10**9 else ""}]


def add_deadline(transfer: Row) -> list[Row]:
    """Gives a twentieth of the new files of 50 MB to 1 GB a deadline of 5 s, plus their time at 400 Mbit/s."""
    size_bytes = int(transfer["size_bytes"])
    is_selected = zlib.crc32(",".join(transfer.values()).encode()) % 20 == 0 and 5e7 <= size_bytes <= 1e9
    is_new = float(transfer["start_s"]) > 0
    return [transfer | {"deadline_s": f"{5 + size_bytes / 50e6:.1f}" if is_selected and is_new else ""}]


def multiply_size(factor: float, transfer: Row) -> list[Row]:
    return [transfer | {"size_bytes": str(round(factor * int(transfer["size_bytes"])))}]


def multiply_rates(factor: int, link: Row) -> list[Row]:
    rates = {name: str(factor * float(rate)) for name, rate in link.items() if name.endswith("_mbps") and rate}
    return [link | rates]


def replace_rows(table: str, replace_row: Callable[[Row], list[Row]], directory: Path) -> None:
    rows = [replaced for row in read_rows(directory / table) for replaced in replace_row(row)]
    write_csv(directory / table, " ".join(rows[0]), [list(row.values()) for row in rows])


def add_competing_files(directory: Path) -> None:
    """Adds a tenant with one 200 GB file, and 50 MB files that arrive at 4 Gbit/s, which is several times its share.

    Every tenth of those is on the satellite of the large file.
    """
    with (directory / "tenants.csv").open("a") as tenants:
        tenants.write(f"{MIXED_TENANT},2,,\n")
    with (directory / "transfers.csv").open("a") as transfers:
        transfers.write(f"0,{HUGE_FILE_NODE},{MIXED_TENANT},{200 * 10**9}\n")
        for index in range(10 * PROFILES["saturated"].duration_s):
            transfers.write(f"{index / 10},sat-{index % 10 * 60:04},{MIXED_TENANT},{50 * 10**6}\n")


def add_backlog(directory: Path) -> None:
    """Adds 2,000 onboard files of 40 MB, on the satellites and for the tenants of the other files."""
    rows = read_rows(directory / "transfers.csv")
    with (directory / "transfers.csv").open("a") as transfers:
        transfers.writelines(f"0,{row['node']},{row['tenant']},{40 * 10**6}\n" for row in islice(cycle(rows), 2000))


def kill_coordinators(directory: Path) -> None:
    """Kills the satellite with the lowest ID, which is the coordinator, in the three domains with the most data."""
    domain_bytes = Counter[int]()
    for transfer in read_rows(directory / "transfers.csv"):
        domain_bytes[get_node_index(transfer["node"]) // DOMAIN_SIZE] += int(transfer["size_bytes"])
    faults = [
        [40 + 30 * index, f"sat-{domain * DOMAIN_SIZE:04}", "kill", 15]
        for index, (domain, _) in enumerate(domain_bytes.most_common(3))
    ]
    write_csv(directory / "faults.csv", "at_s node action duration_s", faults)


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
    "urgent": Variant("saturated", "transfers.csv", partial(mark_urgent, 2)),
    "deadlines": Variant("small", "transfers.csv", add_deadline),
    "degraded_small_buffers": Variant("degraded", settings="relay_buffer_bytes = 8_388_608\n"),
    "fast_crosslinks": Variant("saturated", replace_row=partial(set_crosslink_rate, 10_000)),
    "huge_beside_small": Variant("saturated", edit_directory=add_competing_files),
    "coordinator_loss": Variant("saturated", edit_directory=kill_coordinators),
    "steady_backlog": Variant("steady", edit_directory=add_backlog),
    "tenfold_bytes": Variant("saturated", "transfers.csv", partial(multiply_size, 10)),
    "steady_fiftieth_bytes": Variant("steady", "transfers.csv", partial(multiply_size, 0.02)),
}


def write_variant(directory: Path, variant: Variant, seed: int) -> None:
    write_scenario(directory, PROFILES[variant.profile], seed)
    replace_rows(variant.table, variant.replace_row, directory)
    with (directory / "scenario.toml").open("a") as settings:
        settings.write(variant.settings)
    variant.edit_directory(directory)


SCENARIO_NAMES = [*PROFILES, *VARIANTS, *QUARTER_FLEETS]


def write_named_scenario(output_directory: Path, name: str, seed: int) -> Path:
    directory = output_directory / f"seed{seed}" / name
    if name in QUARTER_FLEETS:
        write_quarter_fleet(directory, name, seed)
    else:
        write_variant(directory, VARIANTS.get(name, Variant(name)), seed)
    return directory


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output", type=Path)
    parser.add_argument("seed", type=int)
    parser.add_argument("names", nargs="+", choices=SCENARIO_NAMES)
    options = parser.parse_args()
    for name in options.names:
        write_named_scenario(options.output, name, options.seed)


if __name__ == "__main__":
    main()
