"""Assembles a scenario directory."""

import argparse
import csv
from collections.abc import Iterable, Iterator, Sequence
from datetime import datetime
from pathlib import Path

import numpy as np

from .domains import assign_domains
from .elements import get_epoch, make_walker_constellation, read_constellation
from .geometry import Ephemeris, compute_ground_track, propagate_orbits
from .inputs import InputError
from .links import LinkOptions, LinkPlanner, LinkRow
from .stations import Station, collect_stations
from .workload import TransferRow, WorkloadOptions, draw_transfers

DEFAULT_WALKER_START = datetime(2027, 1, 1)
MAX_POSITION_SAMPLES = 300
# Independent random streams, so that changing one part of a scenario leaves the others as they were.
SITE_STREAM, CROSSLINK_STREAM, DOWNLINK_STREAM, TENANT_STREAM, WORKLOAD_STREAM = range(5)


def write_csv(path: Path, header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    with path.open("x", newline="", encoding="utf-8") as output:
        writer = csv.writer(output, lineterminator="\n")
        writer.writerow(header)
        writer.writerows(rows)


def compute_ephemeris(arguments: argparse.Namespace) -> Ephemeris:
    if arguments.orbits:
        constellation = read_constellation(arguments.orbits)
        start = arguments.start or max(map(get_epoch, constellation.values())).replace(microsecond=0)
    else:
        start = arguments.start or DEFAULT_WALKER_START
        constellation = make_walker_constellation(arguments.walker, arguments.altitude_km, arguments.star, start)
    return propagate_orbits(constellation, start, arguments.duration + arguments.drain)


def plan_links(ephemeris: Ephemeris, stations: list[Station], arguments: argparse.Namespace) -> list[LinkRow]:
    planner = LinkPlanner(ephemeris, LinkOptions(
        arguments.crosslink_mbps, arguments.downlink_mbps, arguments.uplink_mbps, arguments.max_range_km,
        arguments.min_elevation_deg, arguments.antennas, arguments.max_loss, arguments.failure_fraction,
        arguments.duration + arguments.drain,
    ))
    planner.plan_crosslinks(np.random.default_rng([arguments.seed, CROSSLINK_STREAM]))
    randoms = [np.random.default_rng([arguments.seed, DOWNLINK_STREAM, index]) for index in range(len(stations))]
    planner.plan_downlinks(stations, randoms)
    return sorted(planner.rows)


def list_positions(ephemeris: Ephemeris, stations: list[Station]) -> Iterator[tuple[float, str, float, float]]:
    for station in stations:
        yield 0, station.name, station.latitude_deg, station.longitude_deg
    steps = range(ephemeris.get_step(0), len(ephemeris.times_s))
    for step in steps[::len(steps) // MAX_POSITION_SAMPLES + 1]:
        for name, latitude, longitude in zip(ephemeris.names, *compute_ground_track(ephemeris.positions[step])):
            yield int(ephemeris.times_s[step]), name, round(float(latitude), 2), round(float(longitude), 2)


def generate_scenario(arguments: argparse.Namespace) -> str:
    """Writes the scenario, and returns a one-line summary of it."""
    output: Path = arguments.output
    if output.exists() and any(output.iterdir()):
        raise InputError(f"--output {output} is not empty; remove it or name another directory")
    site_random = np.random.default_rng([arguments.seed, SITE_STREAM])
    stations = collect_stations(arguments.stations, arguments.random_stations, site_random)
    ephemeris = compute_ephemeris(arguments)
    domains = assign_domains(ephemeris, arguments.domain_size)
    tenants = [f"tenant-{index:02}" for index in range(arguments.tenants)]
    weights = np.random.default_rng([arguments.seed, TENANT_STREAM]).choice([1, 1, 2, 4], size=len(tenants))
    arrival_gbps = 17 * len(ephemeris.names) / 600 if arguments.arrival_gbps is None else arguments.arrival_gbps
    workload = WorkloadOptions(tenants, arrival_gbps, arguments.onboard_files, arguments.duration)
    transfers = draw_transfers(ephemeris, workload, np.random.default_rng([arguments.seed, WORKLOAD_STREAM]))
    links = plan_links(ephemeris, stations, arguments)

    output.mkdir(parents=True, exist_ok=True)
    nodes = [(name, "satellite", domain) for name, domain in zip(ephemeris.names, domains)]
    nodes += [(station.name, "station", "") for station in stations]
    write_csv(output / "nodes.csv", ["node", "role", "domain"], nodes)
    write_csv(output / "links.csv", LinkRow._fields, links)
    write_csv(output / "tenants.csv", ["tenant", "weight"], zip(tenants, weights))
    write_csv(output / "transfers.csv", TransferRow._fields, transfers)
    position_header = ["time_s", "node", "latitude_deg", "longitude_deg"]
    write_csv(output / "positions.csv", position_header, list_positions(ephemeris, stations))
    with (output / "scenario.toml").open("x", encoding="utf-8") as file:
        file.write(
            f'name = "{len(ephemeris.names)}-satellites-{len(stations)}-stations"\nseed = {arguments.seed}\n'
            f"duration_s = {arguments.duration}\ndrain_s = {arguments.drain}\nmust_drain = false\n"
        )
    return (
        f"Wrote {output}: {len(ephemeris.names)} satellites in {len(set(domains))} domains, {len(stations)} stations,"
        f" {len(links)} links, {len(transfers)} files ({sum(row.size_bytes for row in transfers) / 1e9:.1f} GB)"
    )
